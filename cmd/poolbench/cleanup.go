package main

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
)

// cleanupScript deletes its arguments when its standard input ends. It retries while the disk emulator unmounts.
const cleanupScript = `read -r line; for attempt in $(seq 120); do sleep 1; rm -rf -- "$@" && break; done`

// startCleanup starts a process that deletes directories if this one is killed. The servers
// and the disk emulator end by themselves then. The result stops that process and deletes them now.
func startCleanup(directories []string) (cleanUp func() error, err error) {
	command := exec.Command("sh", append([]string{"-c", cleanupScript, "poolbench-cleanup"}, directories...)...)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // A signal to this process's group must not reach it.
	input, err := command.StdinPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return nil, errors.Join(err, removeDirectories(directories))
	}
	return func() error {
		err := errors.Join(removeDirectories(directories), command.Process.Kill(), input.Close())
		_ = command.Wait() // It reports the signal that was just sent.
		return err
	}, nil
}

func removeDirectories(directories []string) (err error) {
	for _, directory := range directories {
		err = errors.Join(err, os.RemoveAll(directory))
	}
	return err
}
