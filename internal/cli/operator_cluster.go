package cli

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/display"
)

func newStatusCommand() *cobra.Command {
	return newOperatorCommand("status", "Show the cluster's health, pools and current run",
		func(s *operatorSession) error {
			status, err := s.client.GetStatus(s.ctx)
			if err != nil {
				return err
			}
			return s.printResult(status, func() {
				s.printLine("Cluster %s is %s.", status.ClusterID, status.Health)
				s.printProblems(status.ProblemDetails)
				s.printLine("%s\n", display.DescribeCluster(status))
				s.printDisplayTable(display.TabulatePools(status))
				if text := display.DescribeRecoveryPoints(status); text != "" {
					s.printLine("\n%s", text)
				}
				if status.Run != nil {
					s.printLine("")
					s.printRun(*status.Run)
				}
				if len(status.WaitingServers) > 0 {
					s.printLine("\n%s", display.DescribeWaitingServers(status))
				}
			})
		})
}

func (p *printer) printProblems(problems []control.Problem) {
	for _, problem := range problems {
		p.printLine("\n  %s: %s.", problem.Severity, quoteIfUnprintable(problem.Cause))
		p.printLine("    %s\n    Next: %s.", problem.Impact, quoteIfUnprintable(problem.Remedy))
	}
	if len(problems) > 0 {
		p.printLine("")
	}
}

func addPoolFlags(command *cobra.Command, pool *admin.PoolRequest) {
	flags := command.Flags()
	flags.StringVar(&pool.Name, "name", "", "pool `name` (default pool-N)")
	flags.IntVar(&pool.NodeCount, "nodes", 0, "wait for exactly this `number` of servers, and refuse any other")
	flags.IntVar(&pool.SetSize, "set-size", 0, "`drives` per erasure set (default: the largest that fits, up to 16)")
	flags.IntVar(&pool.Parity, "parity", 0, "parity `drives` per set (default: a quarter of the set, at least 2 "+
		"where the set allows)")
}

func completePoolRequest(s *operatorSession, pool *admin.PoolRequest) error {
	pool.Nodes = splitNames(s.arguments)
	for name, value := range map[string]int{"nodes": pool.NodeCount, "set-size": pool.SetSize, "parity": pool.Parity} {
		if s.command.Flags().Changed(name) && value < 1 {
			return operatorUsageError{fmt.Errorf("--%s must be at least 1, not %d", name, value)}
		}
	}
	return nil
}

func newClusterInitCommand() *cobra.Command {
	var pool admin.PoolRequest
	var secretFile string
	command := newUnconnectedCommand("init [SERVER...]", "Create a cluster whose first pool is the waiting servers",
		func(s *operatorSession) error {
			secret, err := readSecretInput(secretFile, "cluster-secret-file", "POOLSTORE_CLUSTER_SECRET")
			if err = errors.Join(err, completePoolRequest(s, &pool)); err != nil {
				return err
			}
			return initCluster(s, secret, pool)
		})
	command.Long = `Create a cluster whose first pool is the waiting servers: all of them, or those named.

The command proves itself with the cluster secret. POOLSTORE_ACCESS_KEY and POOLSTORE_SECRET_KEY
become the first admin key. If they are unset, a key is generated and printed once.

Repeating the command changes nothing. It fails only if the cluster differs from its arguments.`
	addPoolFlags(command, &pool)
	addSecretFlag(command, &secretFile)
	return command
}

func initCluster(s *operatorSession, clusterSecret string, pool admin.PoolRequest) error {
	var result struct {
		control.Operation
		SecretKey string `json:"secret_key,omitempty"` // only if it was generated
	}
	accessKey, secretKey := readCredentials()
	if accessKey == "" && secretKey == "" {
		accessKey, secretKey = admin.GenerateCredentials()
		result.SecretKey = secretKey
	}
	if accessKey == "" || secretKey == "" {
		return operatorUsageError{errors.New("set both POOLSTORE_ACCESS_KEY and POOLSTORE_SECRET_KEY, or neither")}
	}
	err := s.createClient(accessKey, secretKey)
	if err != nil {
		return err
	}
	exports := formatExports(accessKey, secretKey)
	result.Operation, err = s.client.InitCluster(s.ctx, clusterSecret, pool)
	if failure, ok := errors.AsType[*admin.Error](err); ok && result.SecretKey != "" {
		switch failure.Code {
		case admin.CodeOutcomeUnknown:
			s.printWarning("if the cluster was created, this is its only admin key:\n" + exports)
		case admin.CodeRefused: // An earlier run has generated another key.
			if operation, confirmErr := s.client.ConfirmClusterInit(s.ctx, clusterSecret, pool); confirmErr == nil {
				result.Operation, result.SecretKey, err = operation, "", nil
				s.printWarning("no key was created; if the admin key is lost, run `poolstore cluster create-key`")
			}
		}
	}
	if err != nil {
		return err
	}
	s.printWarning(result.Message)
	return s.printResult(result, func() {
		if result.State == control.OperationUnchanged && result.SecretKey == "" {
			s.printLine("Cluster %s already exists with %s. Nothing was changed.", result.ID, result.Subject)
			return
		}
		s.printLine("Created cluster %s with %s.", result.ID, result.Subject)
		s.printNewPool(result.Subject)
		if result.SecretKey != "" {
			s.printLine("This is its admin key. Store it now; the secret is not shown again.\n\n%s\n", exports)
		}
		s.printLine("Next: `poolstore status`, then `poolstore key create` for each S3 client.")
	})
}

func newClusterCreateKeyCommand() *cobra.Command {
	var secretFile string
	command := newUnconnectedCommand("create-key [ACCESS_KEY]", "Create an admin key with the cluster secret",
		func(s *operatorSession) error {
			secret, err := readSecretInput(secretFile, "cluster-secret-file", "POOLSTORE_CLUSTER_SECRET")
			if err != nil {
				return err
			}
			accessKey, secretKey := admin.GenerateCredentials()
			accessKey = cmp.Or(s.getArgument(0), accessKey)
			if err := s.createClient(accessKey, secretKey); err != nil {
				return err
			}
			if _, err := s.client.CreateAdminKey(s.ctx, secret); err != nil {
				return err
			}
			return s.printResult(map[string]string{"access_key": accessKey, "secret_key": secretKey}, func() {
				s.printLine("Created an admin key. Store it now; the secret is not shown again.\n\n%s\n",
					formatExports(accessKey, secretKey))
				s.printLine("Next: `poolstore key list`, and `poolstore key revoke` for the key that was lost.")
			})
		})
	command.Long = "Create an admin key when every other one is lost. The command proves itself with the cluster " +
		"secret."
	addSecretFlag(command, &secretFile)
	return command
}

func addSecretFlag(command *cobra.Command, file *string) {
	command.Flags().StringVar(file, "cluster-secret-file", "",
		"`file` that holds the cluster secret (default: the value of $POOLSTORE_CLUSTER_SECRET)")
}

func formatExports(accessKey, secretKey string) string {
	return fmt.Sprintf("export POOLSTORE_ACCESS_KEY=%s\nexport POOLSTORE_SECRET_KEY=%s", accessKey, secretKey)
}

// printNewPool shows the layout that the cluster chose. The pool exists even if that fails.
func (s *operatorSession) printNewPool(name string) {
	status, err := s.client.GetStatus(s.ctx)
	if err != nil {
		s.printWarning("cannot show the new pool: " + err.Error())
	}
	for _, pool := range status.Pools {
		if pool.Name == name {
			s.printPoolLayout(pool.NodeCount, pool.SetCount, pool.DataShards, pool.ParityShards, pool.CapacityBytes)
		}
	}
}

func newPoolListCommand() *cobra.Command {
	return newOperatorCommand("list", "List the pools", func(s *operatorSession) error {
		status, err := s.client.GetStatus(s.ctx)
		if err != nil {
			return err
		}
		return s.printResult(status.Pools, func() { s.printDisplayTable(display.TabulatePools(status)) })
	})
}

func newPoolAddCommand() *cobra.Command {
	var pool admin.PoolRequest
	var isDryRun bool
	command := newOperatorCommand("add [SERVER...]",
		"Create a pool from the waiting servers: all of them, or those named", func(s *operatorSession) error {
			if err := completePoolRequest(s, &pool); err != nil {
				return err
			}
			if isDryRun {
				return s.showPoolPlan(pool)
			}
			operation, err := s.client.AddPool(s.ctx, pool)
			if err != nil {
				if operation.State == control.OperationRefused && pool.Name == "" && len(pool.Nodes) == 0 {
					s.printWarning("the command can be repeated only with --name or the servers' names, which identify the pool")
				}
				return err
			}
			s.printWarning(operation.Message)
			return s.printResult(operation, func() {
				if operation.State == control.OperationUnchanged {
					s.printLine("%s already exists as requested. Nothing was changed.", operation.Subject)
					return
				}
				s.printLine("Added %s.", operation.Subject)
				s.printNewPool(operation.Subject)
				s.printLine(`It receives no data until you run one of these:
  poolstore rebalance start --wait           # spread data and new writes over all pools
  poolstore decommission start POOL --wait   # replace an old pool; moves less than rebalancing first
Add --dry-run to see the plan.`)
			})
		})
	addPoolFlags(command, &pool)
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "show the servers, the erasure code and any warning, and change nothing")
	return command
}

func (s *operatorSession) showPoolPlan(pool admin.PoolRequest) error {
	plan, err := s.client.PlanPool(s.ctx, pool)
	if err != nil {
		return err
	}
	s.printWarning(plan.Warning)
	return s.printResult(plan, func() {
		s.printLine("%s would be added.", plan.Name)
		s.printPoolLayout(len(plan.Servers), plan.SetCount, plan.DataShards, plan.ParityShards, plan.CapacityBytes)
		s.printLine("")
		printTable(s.printer, "SERVER\tRACK\tADDRESS\tDRIVES", plan.Servers, func(server control.WaitingServer) []any {
			return []any{server.Name, server.Rack, server.Address, server.DriveCount}
		})
		s.printLine("\nThis was a dry run: nothing was changed. With --nodes %d, the command refuses any other number of servers.", len(plan.Servers))
	})
}

func (p *printer) printPoolLayout(nodeCount, setCount, dataShards, parityShards int, capacityBytes int64) {
	p.printLine("Nodes: %d. Erasure sets: %d, each %d+%d. Usable capacity: %s.", nodeCount, setCount,
		dataShards, parityShards, display.FormatBytes(capacityBytes))
}

func newPoolRemoveCommand() *cobra.Command {
	return newOperatorCommand("remove POOL", "Delete a retired pool and its nodes from the cluster map",
		func(s *operatorSession) error {
			return s.executeCommand(control.Request{Kind: control.KindPoolRemove, Name: s.getArgument(0)},
				"Removed {subject}. Erase its drives before you reuse them.")
		})
}

func newOperationCommand() *cobra.Command {
	return newParentCommand("operation", "Look up the outcome of a command",
		newOperatorCommand("status ID", "Show the outcome of a command whose reply was lost",
			func(s *operatorSession) error {
				operation, err := s.client.ResolveOperation(s.ctx, s.getArgument(0))
				if err != nil {
					return err
				}
				if err := s.printResult(operation, func() { s.printOperations([]control.Operation{operation}) }); err != nil {
					return err
				}
				switch operation.State {
				case control.OperationRefused:
					return errors.New("the operation was refused and changed nothing")
				case control.OperationPending:
					return &admin.Error{Code: admin.CodeOutcomeUnknown,
						Message: "the operation is not decided; unless its outcome was lost, ask again in a few seconds"}
				}
				return nil
			}))
}
