package cli

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/devcluster"
)

type devOptions struct {
	config          devcluster.Config
	hasNoEncryption bool
	poolCount       int
	shape           devcluster.PoolShape
	printJSON       bool
}

func newDevCommand() *cobra.Command {
	options := &devOptions{config: devcluster.Config{Detach: true, HasAuditLogs: true}, shape: devcluster.DefaultShape}
	command := &cobra.Command{Use: "dev", Short: "Run a local cluster, with one server process for each node"}
	command.PersistentFlags().StringVar(&options.config.Directory, "dir", "", "`directory` that holds the cluster (required)")
	command.PersistentFlags().BoolVar(&options.printJSON, "json", false, "print JSON")

	up := &cobra.Command{Use: "up", Short: "Create a cluster, or restart the one in --dir", Args: cobra.NoArgs, RunE: options.startCluster}
	up.Flags().IntVar(&options.poolCount, "pools", 2, "number of pools")
	up.Flags().IntVar(&options.config.BasePort, "base-port", 9000, "first loopback port; each node takes two; 0 picks free ports")
	up.Flags().BoolVar(&options.hasNoEncryption, "no-encryption", false, "create the cluster without a root key, so that it stores bodies and secrets as they are")
	addPool := &cobra.Command{Use: "add-pool", Short: "Start more nodes and add them as a pool", Args: cobra.NoArgs, RunE: options.bindCluster(options.addPool)}
	for _, subcommand := range []*cobra.Command{up, addPool} {
		flags, shape := subcommand.Flags(), &options.shape
		flags.IntVar(&shape.NodeCount, "nodes", shape.NodeCount, "nodes in each pool; 1 gives a single node without redundancy")
		flags.IntVar(&shape.DriveCount, "drives", shape.DriveCount, "drives in each node")
		flags.IntVar(&shape.SetSize, "set-size", shape.SetSize, "drives in each erasure set")
		flags.IntVar(&shape.Parity, "parity", shape.Parity, "drives that a set may lose")
		flags.StringSliceVar(&options.config.DriveDirectories, "drive-dirs", nil,
			"a `directory` for each new drive (default: subdirectories of --dir)")
		flags.StringVar(&options.config.CatalogDirectory, "catalog-dir", "",
			"`directory` on an SSD; each new node gets a subdirectory as its catalog-dir")
	}
	command.AddCommand(up, addPool,
		&cobra.Command{Use: "start-node NODE...", Short: "Restart stopped or killed nodes", Args: cobra.MinimumNArgs(1), RunE: options.bindCluster(options.startNodes)},
		&cobra.Command{Use: "stop-node NODE...", Short: "Stop nodes gracefully", Args: cobra.MinimumNArgs(1), RunE: options.bindCluster(options.stopNodes)},
		&cobra.Command{Use: "env", Short: "Print export lines for this CLI and for S3 clients", Args: cobra.NoArgs, RunE: options.bindCluster(options.printEnvironment)},
		&cobra.Command{Use: "down", Short: "Stop every node and keep the data", Args: cobra.NoArgs, RunE: options.bindCluster(options.stopCluster)},
	)
	for _, subcommand := range command.Commands() {
		subcommand.PreRunE = options.validateFlags
	}
	return command
}

func (o *devOptions) validateFlags(command *cobra.Command, _ []string) error {
	if flags := command.Flags(); o.shape.NodeCount == 1 {
		for name, value := range map[string]string{"set-size": "1", "parity": "0", "pools": "1"} {
			if flag := flags.Lookup(name); flag != nil && !flag.Changed {
				_ = flag.Value.Set(value) // a valid integer
			}
		}
	}
	switch {
	case o.shape.IsSingleNode() && (o.poolCount > 1 || command.Name() != "up"):
		return errors.New("--nodes 1 has no redundancy, so it is only for `dev up --pools 1`; other pools need at least 3 nodes")
	case o.config.Directory == "":
		return errors.New("--dir is required")
	case strings.ContainsAny(o.config.Directory, `,"`):
		return fmt.Errorf("--dir %q must not contain a comma or a quotation mark", o.config.Directory)
	case o.poolCount < 1:
		return fmt.Errorf("--pools %d must be at least 1", o.poolCount)
	case o.config.BasePort < 0 || o.config.BasePort > 65535:
		return fmt.Errorf("--base-port %d must be from 0 to 65535", o.config.BasePort)
	}
	return o.shape.Validate()
}

// bindCluster returns a RunE that loads the cluster and resolves the arguments as node names.
func (o *devOptions) bindCluster(run func(*cobra.Command, *devcluster.Cluster, []*devcluster.Node) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, names []string) error {
		cluster, err := devcluster.Load(o.config)
		if err != nil {
			return err
		}
		nodes := make([]*devcluster.Node, len(names))
		for index, name := range names {
			if nodes[index], err = cluster.GetNode(name); err != nil {
				return err
			}
		}
		return run(command, cluster, nodes)
	}
}

func (o *devOptions) printResult(command *cobra.Command, nodes []*devcluster.Node, format string, arguments ...any) error {
	if o.printJSON {
		return printIndentedJSON(command, map[string]any{"nodes": nodes})
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), format+"\n", arguments...)
	return err
}

func (o *devOptions) startCluster(command *cobra.Command, _ []string) error {
	o.config.HasRootKey = !o.hasNoEncryption
	cluster, err := devcluster.Up(command.Context(), o.config, o.poolCount, o.shape)
	if err != nil {
		return err
	}
	members := cluster.ListMembers(command.Context())
	if len(members) == 0 {
		return fmt.Errorf("no node in %s is serving", o.config.Directory)
	}
	summary := fmt.Sprintf("%d nodes are", len(members))
	if len(members) == 1 {
		summary = "1 node is"
	}
	if len(cluster.GetPoolNodes(members[0].Pool)) == 1 {
		command.PrintErrf("Warning: %s has no redundancy: one failed drive or damaged block loses data. Use it only for tests.\n", members[0].Pool)
	}
	return o.printResult(command, members,
		"%s serving.\n  S3:          %s\n  Console:     %[2]s/_poolstore/console/\n  Credentials: eval \"$(poolstore dev env --dir %[3]q)\"\n  Stop:        poolstore dev down --dir %[3]q",
		summary, members[0].GetURL(), o.config.Directory)
}

func (o *devOptions) addPool(command *cobra.Command, cluster *devcluster.Cluster, _ []*devcluster.Node) error {
	pool, err := cluster.AddPool(command.Context(), o.shape)
	if err != nil {
		return err
	}
	nodes := cluster.GetPoolNodes(pool)
	return o.printResult(command, nodes, "Added %s with %d nodes. Move data onto it with `poolstore rebalance start` or `poolstore decommission start POOL`.", pool, len(nodes))
}

func (o *devOptions) startNodes(command *cobra.Command, cluster *devcluster.Cluster, nodes []*devcluster.Node) error {
	if err := cluster.StartNodes(command.Context(), nodes...); err != nil {
		return err
	}
	return o.printResult(command, nodes, "Started %s.", strings.Join(command.Flags().Args(), ", "))
}

func (o *devOptions) stopNodes(command *cobra.Command, _ *devcluster.Cluster, nodes []*devcluster.Node) error {
	if err := devcluster.StopNodes(nodes...); err != nil {
		return err
	}
	return o.printResult(command, nodes, "Stopped %s.", strings.Join(command.Flags().Args(), ", "))
}

func (o *devOptions) stopCluster(command *cobra.Command, cluster *devcluster.Cluster, _ []*devcluster.Node) error {
	if err := cluster.Down(); err != nil {
		return err
	}
	return o.printResult(command, cluster.Nodes, "Stopped the cluster. Its data remains in %s.", o.config.Directory)
}

func (o *devOptions) printEnvironment(command *cobra.Command, cluster *devcluster.Cluster, _ []*devcluster.Node) error {
	if members := cluster.ListMembers(command.Context()); len(members) > 0 {
		cluster.Nodes = members // not saved
	}
	urls := cluster.GetURLs()
	variables := map[string]string{
		"POOLSTORE_ENDPOINT": strings.Join(urls, ","), "POOLSTORE_ACCESS_KEY": cluster.AccessKey, "POOLSTORE_SECRET_KEY": cluster.SecretKey,
		"POOLSTORE_CLUSTER_SECRET": cluster.ClusterSecret,
		"AWS_ENDPOINT_URL":         urls[0], "AWS_ACCESS_KEY_ID": cluster.AccessKey, "AWS_SECRET_ACCESS_KEY": cluster.SecretKey,
		"AWS_REGION": "us-east-1", "AWS_DEFAULT_REGION": "us-east-1", "AWS_EC2_METADATA_DISABLED": "true",
	}
	if o.printJSON {
		return printIndentedJSON(command, variables)
	}
	for _, name := range slices.Sorted(maps.Keys(variables)) {
		if _, err := fmt.Fprintf(command.OutOrStdout(), "export %s=%s\n", name, variables[name]); err != nil {
			return err
		}
	}
	return nil
}
