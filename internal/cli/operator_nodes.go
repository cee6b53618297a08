package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/display"
	"github.com/poolstore/poolstore/internal/wait"
)

func newNodeCommand() *cobra.Command {
	replace := newOperatorCommand("replace NODE [SERVER]",
		"Give a dead node's positions in its sets to a waiting server", replaceNode)
	replace.Long = `Evict NODE and give its position in each erasure set to a drive of SERVER.

SERVER is the name or address of a server that was started with --join and with at least as many
empty drives. It may be left out if exactly one server is waiting. Its drives are rebuilt automatically.
A machine that returns with the same name, address and drive paths needs no command, even with empty drives.`
	replace.Flags().Bool("force", false, "also replace a working node whose sets already lack shards, or use drives that are too small")
	check := newOperatorCommand("check [NODE...]",
		"Exit 0 if these nodes can be stopped now without interrupting service", checkNodes)
	check.Flags().StringSlice("rack", nil, "also check every node of these `racks`")
	check.Flags().Bool("self", false, "also check the node that $POOLSTORE_NAME names, or else the host name")
	check.Flags().Bool("wait", false, "repeat the check until it passes, or the cluster does not answer")
	evict := newOperatorCommand("evict NODE...", "Remove dead nodes permanently, so that runs can start and stop", evictNodes)
	evict.Flags().Bool("force", false, "also evict nodes that are up and have working drives")
	return newParentCommand("node", "List, check, evict, replace and readdress nodes",
		newOperatorCommand("list", "List the nodes, and the servers that are waiting to join", listNodes),
		check,
		addConfirmationFlag(evict),
		addConfirmationFlag(replace),
		newReaddressCommand())
}

func listNodes(s *operatorSession) error {
	status, err := s.client.GetStatus(s.ctx)
	if err != nil {
		return err
	}
	nodes := status.Nodes
	for _, server := range status.WaitingServers {
		nodes = append(nodes, control.NodeStatus{Name: server.Name, Address: server.Address, Rack: server.Rack,
			State: "waiting"})
	}
	return s.printResult(nodes, func() {
		printTable(s.printer, "NODE\tPOOL\tSTATE\tRACK\tADDRESS\tENDPOINT\tCONTROL\tVERSION\tFORMATS\tPROBLEM", nodes,
			func(node control.NodeStatus) []any {
				role := ""
				if node.ControlVoter {
					role = "voter"
				}
				if node.Name == status.ControlLeader && node.State == control.HealthUp {
					role = "leader"
				}
				return []any{node.Name, node.Pool, node.State, node.Rack, node.Address, node.Endpoint, role, node.Release,
					node.Formats, node.Problem}
			})
	})
}

// nodeCheckInterval limits the load of a waiting check, each attempt of which polls every node.
const nodeCheckInterval = 2 * time.Second

func checkNodes(s *operatorSession) error {
	racks, err := s.command.Flags().GetStringSlice("rack")
	query := admin.NodeQuery{Nodes: splitNames(s.arguments), Racks: splitNames(racks)}
	if includesSelf, _ := s.command.Flags().GetBool("self"); includesSelf && err == nil {
		var hostname string
		hostname, err = os.Hostname()
		query.Nodes = append(query.Nodes, cmp.Or(readTrimmedVariable("POOLSTORE_NAME"), hostname))
	}
	if err != nil || len(query.Nodes)+len(query.Racks) == 0 {
		return operatorUsageError{cmp.Or(err, errors.New("missing argument NODE..., or --rack"))}
	}
	check, err := s.client.CheckNodes(s.ctx, query)
	shouldWait, _ := s.command.Flags().GetBool("wait")
	for printedReasons := ""; shouldWait && err == nil && !check.Safe && wait.Sleep(s.ctx, nodeCheckInterval) == nil; {
		if reasons := strings.Join(check.Reasons, "; "); reasons != printedReasons {
			s.command.PrintErrln("Waiting:", reasons)
			printedReasons = reasons
		}
		check, err = s.client.CheckNodes(s.ctx, query)
	}
	if err != nil {
		return err
	}
	names := strings.Join(check.Nodes, ", ")
	err = s.printResult(check, func() {
		if check.Safe {
			s.printLine("%s can be stopped: every set keeps its quorum and its data.", names)
		}
	})
	if err == nil && !check.Safe {
		return fmt.Errorf("do not stop %s now:\n  %s", names, strings.Join(check.Reasons, "\n  "))
	}
	return err
}

// executeIrreversibleCommand asks for confirmation with warning, and adds --force to request.
func (s *operatorSession) executeIrreversibleCommand(request control.Request, warning, successText string) (err error) {
	if request.Force, err = s.command.Flags().GetBool("force"); err != nil {
		return err
	}
	if err := s.askConfirmation(warning); err != nil {
		return err
	}
	return s.executeCommand(request, successText)
}

func evictNodes(s *operatorSession) error {
	return s.executeIrreversibleCommand(control.Request{Kind: control.KindNodeEvict, Nodes: splitNames(s.arguments)},
		"An evicted node can never rejoin with its data.",
		"Evicted {subject}. The affected sets have less redundancy.\nNext: `poolstore node replace`, or `poolstore "+
			"decommission start` for the pool.")
}

func replaceNode(s *operatorSession) error {
	return s.executeIrreversibleCommand(
		control.Request{Kind: control.KindNodeReplace, Name: s.getArgument(0), Replacement: s.getArgument(1)},
		"The replaced node can never rejoin with its data.",
		"Replaced {subject}. Its drives are being rebuilt; `poolstore scrub status` shows the progress.\n"+
			"If the old server still works, keep it running until that has ended.")
}

func newDriveCommand() *cobra.Command {
	replace := newOperatorCommand("replace DRIVE [SPARE]", "Give a drive's position in its set to a spare drive",
		replaceDrive)
	replace.Long = `Give a drive's position in its erasure set to a spare drive, which is then rebuilt.

DRIVE is an ID or NODE:PATH from "poolstore drive list". SPARE is a PATH on the same node, or a
NODE:PATH in the same pool; the default is any spare of the same node. A spare is an empty drive
that was added to a member's configuration.

An empty drive that is mounted at the failed drive's path needs no command and no restart.`
	replace.Flags().Bool("force", false,
		"also replace a working drive whose set already lacks shards, or a failed one that its set cannot rebuild, or use a spare that is too small")
	return newParentCommand("drive", "List and replace drives",
		newOperatorCommand("list", "List the drives", func(s *operatorSession) error {
			status, err := s.client.GetStatus(s.ctx)
			if err != nil {
				return err
			}
			return s.printResult(status.Drives, func() { s.printDisplayTable(display.TabulateDrives(status.Drives)) })
		}),
		addConfirmationFlag(replace))
}

func replaceDrive(s *operatorSession) error {
	return s.executeIrreversibleCommand(
		control.Request{Kind: control.KindDriveReplace, Name: s.getArgument(0), Replacement: s.getArgument(1)},
		"The replaced drive leaves its set, and takes no further writes.",
		"Replaced {subject}. It is being rebuilt; `poolstore scrub status` shows the progress.\n"+
			"If the old drive still works, keep it mounted until that has ended.")
}
