package cli

import (
	"fmt"
	"math"
	"os"
	"runtime"
	"strings"
	"syscall"
	"time"
	"unsafe"

	"github.com/poolstore/poolstore/internal/knob"
)

var schedulerParameter int32

func startExperiment() {
	if p := knob.Get("P", 0); p > 0 {
		runtime.GOMAXPROCS(p)
	}
	if knob.Get("BATCH", 0) == 1 {
		syscall.AllThreadsSyscall(syscall.SYS_SCHED_SETSCHEDULER, 0, 3, uintptr(unsafe.Pointer(&schedulerParameter)))
	}
	if factor := float64(knob.Get("ADAPT", 0)) / 100; factor > 0 {
		go func() {
			last, mean := int64(0), 0.0
			for range time.Tick(100 * time.Millisecond) {
				var u syscall.Rusage
				syscall.Getrusage(0, &u)
				now := u.Utime.Nano() + u.Stime.Nano()
				mean += (float64(now-last)/1e8 - mean) / 3
				last = now
				current := runtime.GOMAXPROCS(0)
				if needed := int(math.Ceil(mean * factor)); needed > current {
					runtime.GOMAXPROCS(min(needed, 8))
				} else if int(math.Ceil(mean*factor*1.1)) < current && current > 1 {
					runtime.GOMAXPROCS(current - 1)
				}
			}
		}()
	}
	if knob.Get("THP", 0) > 0 {
		go func() {
			for ; ; time.Sleep(time.Second) {
				maps, _ := os.ReadFile("/proc/self/maps")
				for _, line := range strings.Split(string(maps), "\n") {
					var a, b uintptr
					f := strings.Fields(line)
					if len(f) == 5 && f[1] == "rw-p" || len(f) == 6 && f[1][1] == '-' && knob.Get("THP", 0) == 2 {
						fmt.Sscanf(f[0], "%x-%x", &a, &b)
						if b-a >= 4<<20 {
							syscall.Syscall(syscall.SYS_MADVISE, a, b-a, 14)
							for a = (a + 2<<20 - 1) &^ (2<<20 - 1); a+2<<20 <= b; a += 2 << 20 {
								syscall.Syscall(syscall.SYS_MADVISE, a, 2<<20, 25)
							}
						}
					}
				}
			}
		}()
	}
}
