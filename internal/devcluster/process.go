package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/node"
)

const (
	livenessPath        = node.LivenessPath
	readinessPath       = node.ServingPath // a full cluster must restart too
	startTimeout        = 2 * time.Minute
	partialStartTimeout = 5 * time.Second
	membershipTimeout   = time.Second
	stopTimeout         = 10 * time.Second
	pollInterval        = 25 * time.Millisecond
)

// errNotMember is the probe result of a retired or evicted node, which will never be ready.
var errNotMember = errors.New("node is not a member of the cluster")

// GetURL returns the node's S3 and admin URL.
func (n *Node) GetURL() string { return "http://" + n.Endpoint }

// GetAuditLogPath returns the file of the audit log, if the cluster has Config.HasAuditLogs.
func (n *Node) GetAuditLogPath() string {
	return strings.TrimSuffix(n.LogPath, ".log") + ".audit.jsonl"
}

// IsRunning reports whether the node's process exists. The process holds a lock on
// its log through its standard output, so a reused PID is never mistaken for it.
func (n *Node) IsRunning() bool {
	log, err := os.Open(n.LogPath)
	if err != nil {
		return false
	}
	defer func() { _ = log.Close() }()
	if err := syscall.Flock(int(log.Fd()), syscall.LOCK_SH|syscall.LOCK_NB); err != nil {
		return errors.Is(err, syscall.EWOULDBLOCK)
	}
	return false
}

// SendSignal signals the node's process if it is running.
func (n *Node) SendSignal(signal syscall.Signal) error {
	if n.PID <= 0 || !n.IsRunning() {
		return nil
	}
	if err := syscall.Kill(n.PID, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
		return fmt.Errorf("signal %s (PID %d): %w", n.Name, n.PID, err)
	}
	return nil
}

// Pause freezes the process.
func (n *Node) Pause() error { return n.SendSignal(syscall.SIGSTOP) }

// Resume reverses Pause.
func (n *Node) Resume() error { return n.SendSignal(syscall.SIGCONT) }

// Kill ends the process with SIGKILL and waits for it.
func (n *Node) Kill() error { return n.endProcess(syscall.SIGKILL) }

func (n *Node) endProcess(signal syscall.Signal) error {
	if err := errors.Join(n.SendSignal(signal), n.Resume()); err != nil {
		return err
	}
	for start := time.Now(); n.IsRunning(); time.Sleep(pollInterval) {
		if time.Since(start) > stopTimeout {
			return fmt.Errorf("%s (PID %d) is still running %s after signal %d", n.Name, n.PID, stopTimeout, signal)
		}
	}
	return nil
}

// StopNodes stops nodes gracefully, and kills those that take longer than 10 seconds.
func StopNodes(nodes ...*Node) error {
	var group errgroup.Group
	for _, n := range nodes {
		group.Go(func() error {
			if n.endProcess(syscall.SIGTERM) == nil {
				return nil
			}
			return n.Kill()
		})
	}
	return group.Wait()
}

// KillNodes kills nodes at the same time and waits for them.
func KillNodes(nodes ...*Node) error {
	var group errgroup.Group
	for _, n := range nodes {
		group.Go(n.Kill)
	}
	return group.Wait()
}

// ReadLogTail returns the last lines of the node's log.
func (n *Node) ReadLogTail(lineCount int) string {
	content, err := os.ReadFile(n.LogPath)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	return strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}

// LaunchNodes starts the stopped ones of nodes and waits until all of them listen.
func (c *Cluster) LaunchNodes(ctx context.Context, nodes []*Node) error {
	// The lock keeps concurrent `dev start-node` commands from losing each other's PIDs.
	directory, err := openLocked(c.config.Directory, os.O_RDONLY)
	if err != nil {
		return err
	}
	if saved, err := Load(c.config); err == nil {
		for index := range min(len(saved.Nodes), len(c.Nodes)) {
			c.Nodes[index].PID = saved.Nodes[index].PID
		}
	}
	for _, n := range nodes {
		if err == nil && !n.IsRunning() {
			err = c.launchProcess(n)
		}
	}
	if err := errors.Join(err, c.saveState(), directory.Close()); err != nil {
		return err
	}
	return waitForNodes(ctx, nodes, livenessPath)
}

func openLocked(path string, flags int) (*os.File, error) {
	file, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), file.Close())
	}
	return file, nil
}

func (c *Cluster) launchProcess(n *Node) error {
	log, err := openLocked(n.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	if err != nil {
		return err
	}
	defer func() { _ = log.Close() }()
	command := exec.Command(c.config.Executable, c.GetServerArguments(n)...)
	// Later entries win, so the caller's GOMAXPROCS overrides this one.
	command.Env = append(
		[]string{fmt.Sprint("GOMAXPROCS=", c.chooseThreadCount())},
		append(os.Environ(), c.config.Environment...)...)
	if c.config.HasAuditLogs {
		command.Env = append(command.Env, "POOLSTORE_AUDIT_LOG="+n.GetAuditLogPath())
	}
	command.Stdout, command.Stderr, command.SysProcAttr = log, log, getProcessAttributes(c.config.Detach)
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	n.PID = command.Process.Pid
	go reapProcess(command.Process)
	return nil
}

// reapProcess ignores the exit status, because the log says why the process ended. Process.Wait would stay
// in a system call, for which the governor would give the load generator a processor that it does not need.
func reapProcess(process *os.Process) {
	childEvents := make(chan os.Signal, 1)
	signal.Notify(childEvents, syscall.SIGCHLD)
	defer signal.Stop(childEvents)
	for {
		if reapedPID, err := syscall.Wait4(process.Pid, nil, syscall.WNOHANG, nil); reapedPID != 0 || err != nil {
			_ = process.Release() // fails only on Windows
			return
		}
		<-childEvents
	}
}

// GetServerArguments returns the command line of a node, without the executable.
func (c *Cluster) GetServerArguments(n *Node) []string {
	var join []string // the first node of each pool
	for index, peer := range c.Nodes {
		if index == 0 || peer.Pool != c.Nodes[index-1].Pool {
			join = append(join, peer.Address)
		}
	}
	arguments := []string{
		"server",
		"--name",
		n.Name,
		"--listen",
		n.Endpoint,
		"--peer-listen",
		n.Address,
		"--drives",
		strings.Join(n.Drives, ","),
		"--join",
		strings.Join(join, ","),
		"--cluster-secret-file",
		c.GetSecretPath(),
		"--cache-size", // The nodes share one machine, on which none holds over 80 million records.
		"192MiB",
	}
	if n.Rack != "" {
		arguments = append(arguments, "--rack", n.Rack)
	}
	if n.CatalogDirectory != "" {
		arguments = append(arguments, "--catalog-dir", n.CatalogDirectory)
	}
	return append(arguments, c.listRootKeyFlags()...)
}

// processorCount is read at start-up, because the governor changes GOMAXPROCS later.
var processorCount = runtime.GOMAXPROCS(0)

// chooseThreadCount gives a node a few times its share of the cores: a leader needs
// more than its share, but idle scheduler threads in many processes waste CPU.
func (c *Cluster) chooseThreadCount() int {
	return max(2, min(8, processorCount, 4*processorCount/len(c.Nodes)))
}

func waitForNodes(ctx context.Context, nodes []*Node, path string) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(32)
	for _, n := range nodes {
		group.Go(func() error { return n.waitForProbe(ctx, path) })
	}
	return group.Wait()
}

func (n *Node) waitForProbe(ctx context.Context, path string) error {
	var lastErr error
	for ; ; time.Sleep(pollInterval) {
		err := n.sendProbe(ctx, path)
		switch {
		case !n.IsRunning():
			return fmt.Errorf("%s has exited; %s ends with:\n%s", n.Name, n.LogPath, n.ReadLogTail(5))
		case err == nil || errors.Is(err, errNotMember):
			return nil
		case ctx.Err() != nil:
			return fmt.Errorf("%s is not ready (see %s): %w", n.Name, n.LogPath, errors.Join(lastErr, ctx.Err()))
		}
		lastErr = err
	}
}

func (n *Node) sendProbe(ctx context.Context, path string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.GetURL()+path, nil)
	if err != nil {
		return err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode == http.StatusGone {
		return errNotMember
	} else if response.StatusCode == http.StatusNotFound && path == node.ServingPath {
		return n.sendProbe(ctx, node.ReadinessPath) // The early builds that poolbench compares with have only this probe.
	} else if response.StatusCode != http.StatusOK {
		return errors.New(strings.TrimSpace(string(body)))
	}
	return err
}
