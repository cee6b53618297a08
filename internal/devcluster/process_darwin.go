package devcluster

import "syscall"

func getProcessAttributes(detach bool) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setsid: detach}
}
