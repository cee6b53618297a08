// Command independent records what S3 clients and an operator send to a cluster
// and get back, and checks that history against the guarantees in docs/guarantees.md.
//
// It knows poolstore only through S3 and the CLI, and shares no code with the
// server or with poolbench. Only `stress` injects faults itself: see also node.sh and run-local.sh.
package main

import (
	"errors"
	"os"
	"time"

	"github.com/spf13/cobra"
)

// options holds the flags of all subcommands.
type options struct {
	outputDirectory string
	endpoints       []string
	executable      string
	pools           []string
	spares          []string
	tierEndpoint    string
	sourceEndpoint  string
	sourceDrives    []string
	changeCount     int
	shouldChange    bool
	requiredFaults  []string
	duration        time.Duration
	rate            int
	preloadCount    int
	prefixCount     int

	requiresAvailableSets bool
	isEncrypted           bool
}

func main() {
	var o options
	root := &cobra.Command{Use: "independent", Short: "Check poolstore's guarantees from outside", SilenceUsage: true}
	root.PersistentFlags().StringVar(&o.outputDirectory, "output", ".", "directory of the history and the outage logs")

	record := &cobra.Command{
		Use: "record", Args: cobra.NoArgs,
		Short: "Create a cluster from waiting servers, then rebalance and decommission it under load",
		RunE:  func(*cobra.Command, []string) error { return runRecorded(o, runScenario) },
	}
	record.Flags().StringArrayVar(&o.pools, "pool", nil, "comma-separated server names of one pool; give three")
	record.Flags().StringSliceVar(&o.spares, "spares", nil, "names of waiting servers that replace destroyed nodes")
	record.Flags().StringVar(&o.tierEndpoint, "tier", "", "URL of another S3 store with the same credentials, to use as a tier")
	record.Flags().DurationVar(&o.duration, "duration", 6*time.Minute, "total duration of the three phases; a file end-phase-N in the output directory ends phase N early")
	record.Flags().IntVar(&o.rate, "rate", 1500, "operations per second")
	record.Flags().IntVar(&o.preloadCount, "preload", 120000, "writes before the first phase")
	record.Flags().IntVar(&o.prefixCount, "prefixes", 1500, "prefixes per bucket, of 8 keys each")

	audit := &cobra.Command{
		Use: "audit", Args: cobra.NoArgs, Short: "List and read every version, and add the replies to the history",
		RunE: func(*cobra.Command, []string) error { return runRecorded(o, runAudit) },
	}
	scrub := &cobra.Command{
		Use: "scrub", Args: cobra.NoArgs, Short: "Wait for all rebuilds, scrub every set, and add the results to the history",
		RunE: func(*cobra.Command, []string) error { return runRecorded(o, runScrub) },
	}
	auditTier := &cobra.Command{
		Use: "audit-tier", Args: cobra.NoArgs, Short: "Compare the tier's objects with the tiered versions; exit with 1 if one stays missing or unreferenced",
		RunE: func(*cobra.Command, []string) error { return runRecorded(o, runTierAudit) },
	}
	auditTier.Flags().StringVar(&o.tierEndpoint, "tier", "", "URL of the S3 store that the recorder has used as the tier")
	wait := &cobra.Command{
		Use: "wait", Args: cobra.NoArgs, Short: "Return when versions are moving; no stop follows until you remove the file hold-run from the output directory",
		RunE: func(*cobra.Command, []string) error { return runRecorded(o, waitForMove) },
	}
	pause := &cobra.Command{
		Use: "pause", Args: cobra.NoArgs, Short: "Pause and resume the run, then close and open its window; call it while a node is down",
		RunE: func(*cobra.Command, []string) error { return runRecorded(o, runPause) },
	}
	fill := &cobra.Command{
		Use: "fill", Args: cobra.NoArgs, Short: "Write buckets with every kind of version to the source of an import",
		RunE: func(*cobra.Command, []string) error { return runFill(o) },
	}
	importAll := &cobra.Command{
		Use: "import", Args: cobra.NoArgs, Short: "Import those buckets while changing them; finish once the file end-import is in the output directory",
		RunE: func(*cobra.Command, []string) error { return runRecorded(o, runImport) },
	}
	compare := &cobra.Command{
		Use: "compare", Args: cobra.NoArgs, Short: "Compare the imported buckets with their source; exit with 1 on any difference",
		RunE: func(*cobra.Command, []string) error { return runRecorded(o, runCompare) },
	}
	compare.Flags().BoolVar(&o.shouldChange, "change", false, "then change versions by their old IDs in both stores, and compare again")
	compare.Flags().StringVar(&o.tierEndpoint, "tier", "", "first transition some imported versions to the S3 store at this URL")
	for _, command := range []*cobra.Command{fill, importAll, compare} {
		command.Flags().StringVar(&o.sourceEndpoint, "source", "", "URL of the store that is imported")
		command.Flags().StringSliceVar(&o.sourceDrives, "source-drives", nil, "that store's drives, if it is MinIO")
	}
	for _, command := range []*cobra.Command{fill, importAll} {
		command.Flags().IntVar(&o.changeCount, "changes", 4000, "changes that fill each bucket, on a quarter as many keys")
	}
	for _, command := range []*cobra.Command{record, audit, auditTier, scrub, wait, pause, importAll, compare} {
		command.Flags().StringVar(&o.executable, "poolstore", "poolstore", "the poolstore executable")
		command.Flags().StringSliceVar(&o.endpoints, "endpoints", nil, "comma-separated URLs of the nodes")
	}
	check := &cobra.Command{
		Use: "check", Args: cobra.NoArgs, Short: "Check the history; exit with 1 on any violation",
		RunE: func(*cobra.Command, []string) error {
			return runCheck(o.outputDirectory, o.requiredFaults, o.requiresAvailableSets)
		},
	}
	check.Flags().StringSliceVar(&o.requiredFaults, "faults", nil, "faults that must have begun while versions were moving, in every phase")
	check.Flags().BoolVar(&o.requiresAvailableSets, "require-available-sets", false, "excuse a failed request only by a fault of its own node")
	root.AddCommand(record, wait, pause, audit, auditTier, scrub, check, fill, importAll, compare, newStressCommand(&o.outputDirectory))
	if root.Execute() != nil {
		os.Exit(1)
	}
}

// runRecorded calls run with a client that writes to a new history file.
func runRecorded(o options, run func(options, *client) error) error {
	accessKey, secretKey := os.Getenv("POOLSTORE_ACCESS_KEY"), os.Getenv("POOLSTORE_SECRET_KEY")
	if len(o.endpoints) == 0 || accessKey == "" || secretKey == "" {
		return errors.New("--endpoints, POOLSTORE_ACCESS_KEY and POOLSTORE_SECRET_KEY are required")
	}
	recorder, err := newRecorder(o.outputDirectory)
	if err != nil {
		return err
	}
	return errors.Join(run(o, newClient(o.endpoints, accessKey, secretKey, recorder)), recorder.close())
}
