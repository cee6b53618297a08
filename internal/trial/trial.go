// Package trial alternates the numeric parameters of an experiment by the wall clock.
//
// The file that POOLSTORE_TRIAL_FILE names has one line for each period of 20 s, such as "budget=65 iops=150".
// The periods repeat.
package trial

import (
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var (
	values    atomic.Pointer[map[string]float64]
	mutex     sync.Mutex
	callbacks []func()
)

// Get returns the current value of a parameter, or zero.
func Get(name string) float64 { return (*values.Load())[name] }

// OnChange calls callback five times a second.
func OnChange(callback func()) {
	mutex.Lock()
	defer mutex.Unlock()
	callbacks = append(callbacks, callback)
}

func init() {
	values.Store(&map[string]float64{})
	path := os.Getenv("POOLSTORE_TRIAL_FILE")
	if path == "" {
		return
	}
	go func() {
		for ; ; time.Sleep(200 * time.Millisecond) {
			content, _ := os.ReadFile(path)
			lines, next := strings.Split(strings.TrimSpace(string(content)), "\n"), map[string]float64{}
			for _, field := range strings.Fields(lines[int(time.Now().Unix()/20)%len(lines)]) {
				name, text, _ := strings.Cut(field, "=")
				next[name], _ = strconv.ParseFloat(text, 64)
			}
			values.Store(&next)
			mutex.Lock()
			for _, callback := range callbacks {
				callback()
			}
			mutex.Unlock()
		}
	}()
}
