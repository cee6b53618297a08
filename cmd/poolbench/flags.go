package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/wait"
)

const progressInterval = 10 * time.Second

// clientFlags describe the clients of any command.
type clientFlags struct {
	config          bench.Config
	workload        string
	mix             map[string]string
	partConcurrency int
}

func (c *clientFlags) registerFlags(flags *pflag.FlagSet, connections int, timeout time.Duration) {
	flags.Uint64Var(&c.config.Seed, "seed", 0, "seed of all random choices (default: a fresh one, which is printed)")
	flags.IntVar(&c.config.Connections, "connections", connections,
		"number of connections, each with one request at a time")
	flags.DurationVar(&c.config.Timeout, "timeout", timeout, "a request fails after making no progress for this long")
}

func (c *clientFlags) registerWorkload(flags *pflag.FlagSet, name string) {
	flags.StringVar(&c.workload, "workload", name,
		"small, archive, archive-full (traffic with the stored sizes), mixed (every kind of version), "+
			"bodiless (markers and tiered versions) or deep (100,000 versions per key)")
	flags.StringToStringVar(&c.mix, "mix", nil, "replace the workload's traffic, for example put=8,get=2,list=0.01")
}

func (c *clientFlags) buildConfig(progress *log.Logger) (config bench.Config, err error) {
	config = c.config
	config.BacksOffOnSlowDown = true
	config.Workload, err = bench.FindWorkload(cmp.Or(c.workload, "small"))
	if err != nil {
		return config, err
	}
	config.Workload.Upload.PartConcurrency = c.partConcurrency
	if c.mix != nil {
		config.Workload.Mix = bench.Mix{}
	}
	for name, weight := range c.mix {
		operation := bench.Operation(strings.ToLower(strings.TrimSpace(name)))
		config.Workload.Mix[operation], err = strconv.ParseFloat(strings.TrimSpace(weight), 64)
		if err != nil {
			return config, fmt.Errorf("--mix: weight of %s: %w", name, err)
		}
	}
	if config.Seed == 0 {
		config.Seed = uint64(rand.Uint32()) + 1
		progress.Printf("seed %d", config.Seed)
	}
	return config, config.Workload.Mix.Validate()
}

// remoteFlags describe a session with a store that is already running.
type remoteFlags struct {
	clientFlags
	endpoints, endpointFile string
}

const endpointPollInterval = 500 * time.Millisecond

const remoteHelp = `

Credentials come from POOLSTORE_ACCESS_KEY and POOLSTORE_SECRET_KEY. Several
machines can share a bucket: give each its own --shard and --record.`

func (r *remoteFlags) registerFlags(command *cobra.Command) {
	flags := command.Flags()
	r.clientFlags.registerFlags(flags, 256, 30*time.Second)
	flags.StringVar(&r.endpoints, "endpoint", "",
		"S3 endpoints, separated by commas or white space (default $POOLSTORE_ENDPOINT)")
	flags.StringVar(&r.endpointFile, "endpoint-file", "",
		"`file` with the S3 endpoints; changes take effect within a second")
	command.MarkFlagsMutuallyExclusive("endpoint", "endpoint-file")
	flags.StringVar(&r.config.Credentials.Region, "region", "us-east-1", "region of the signature")
	flags.StringVar(&r.config.Bucket, "bucket", "poolbench", "bucket name")
	flags.StringVar(&r.config.Directory, "record", "", "`directory` of this client's record (required)")
	flags.IntVar(&r.config.Shard, "shard", 0, "number of this client's key prefix")
	cobra.CheckErr(command.MarkFlagRequired("record"))
	command.Long = cmp.Or(command.Long, command.Short+".") + remoteHelp
}

// bindSession returns a RunE that opens the session and passes it to run.
func (r *remoteFlags) bindSession(run func(*cobra.Command, *bench.Session) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, _ []string) error {
		session, err := r.openSession(command)
		if err != nil {
			return err
		}
		return run(command, session)
	}
}

func (r *remoteFlags) openSession(command *cobra.Command) (*bench.Session, error) {
	progress := newProgressLog(command)
	config, err := r.buildConfig(progress)
	if err != nil {
		return nil, err
	}
	if r.endpointFile != "" {
		content, err := os.ReadFile(r.endpointFile)
		if err != nil {
			return nil, fmt.Errorf("--endpoint-file: %w", err)
		}
		r.endpoints = string(content)
		if len(splitEndpoints(r.endpoints)) == 0 {
			return nil, fmt.Errorf("--endpoint-file %s lists no endpoint", r.endpointFile)
		}
	}
	config.Endpoints = splitEndpoints(cmp.Or(r.endpoints, os.Getenv("POOLSTORE_ENDPOINT")))
	config.Credentials.AccessKey, config.Credentials.SecretKey = os.Getenv("POOLSTORE_ACCESS_KEY"), os.Getenv(
		"POOLSTORE_SECRET_KEY",
	)
	if len(config.Endpoints) == 0 {
		return nil, errors.New("no endpoint: pass --endpoint or set POOLSTORE_ENDPOINT")
	}
	if config.Credentials.AccessKey == "" || config.Credentials.SecretKey == "" {
		return nil, errors.New("no credentials: set POOLSTORE_ACCESS_KEY and POOLSTORE_SECRET_KEY")
	}
	session, err := openLoggedSession(command.Context(), config, progress)
	if err == nil && r.endpointFile != "" {
		go r.followEndpointFile(command.Context(), session, progress)
	}
	return session, err
}

func splitEndpoints(list string) []string {
	return strings.FieldsFunc(list, func(c rune) bool { return c == ',' || unicode.IsSpace(c) })
}

// followEndpointFile gives session each new list of endpoints that appears in the file, until ctx ends.
func (r *remoteFlags) followEndpointFile(ctx context.Context, session *bench.Session, progress *log.Logger) {
	for current := r.endpoints; wait.Sleep(ctx, endpointPollInterval) == nil; {
		content, err := os.ReadFile(r.endpointFile)
		if err == nil && string(content) != current {
			current = string(content)
			err = session.SetEndpoints(splitEndpoints(current))
		}
		if err != nil {
			progress.Printf("--endpoint-file %s: %v; the previous endpoints stay in use", r.endpointFile, err)
		}
	}
}

// openLoggedSession opens a session whose progress is logged until ctx ends.
func openLoggedSession(ctx context.Context, config bench.Config, progress *log.Logger) (*bench.Session, error) {
	session, err := bench.Open(config)
	if err != nil {
		return nil, err
	}
	go func() {
		for previous := int64(0); wait.Sleep(ctx, progressInterval) == nil; {
			if current := session.GetProgress(); current != previous {
				progress.Printf("  %d versions and requests so far, %.0f per second", current,
					float64(current-previous)/progressInterval.Seconds())
				previous = current
			}
		}
	}()
	return session, nil
}

func registerAuditFlags(flags *pflag.FlagSet, options *bench.AuditOptions, sampleShare float64) {
	flags.Float64Var(&options.SampleShare, "sample", sampleShare,
		"share, above 0, of the loaded versions whose metadata and body are read back; all are listed, and "+
			"all written by traffic are read back")
	flags.BoolVar(&options.Linearizability, "linearizability", false,
		"also search exhaustively for a valid order of each key's operations")
	flags.DurationVar(&options.ClockTolerance, "clock-tolerance", 2*time.Second,
		"largest difference between this machine's clock and the servers'")
}
