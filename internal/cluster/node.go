package cluster

import (
	"fmt"
	"slices"
	"syscall"
	"time"
)

const (
	killTimeout = 20 * time.Second
	// A process drops its lock a moment before it is gone. Its parent may never collect it, though.
	reapTimeout = 500 * time.Millisecond
)

// The roles of nodes. Each is also the command that runs it.
const (
	RoleMeta  = "meta"
	RoleBlock = "block"
	RoleMount = "mount"
)

// A Node is one process of a cluster on one machine. Scripts rely on these fields.
type Node struct {
	Name string `json:"name"`
	Role string `json:"role"`
	// Argv runs the node in the foreground.
	Argv    []string `json:"argv"`
	Pidfile string   `json:"pidfile"`
	// Log is where Start sends the node's output.
	Log        string `json:"log"`
	Data       string `json:"data,omitempty"`
	Addr       string `json:"addr,omitempty"`
	Metrics    string `json:"metrics,omitempty"`
	Mountpoint string `json:"mountpoint,omitempty"`
}

// Pid returns the node's process, whoever started it, or 0 if it is not running.
func (n Node) Pid() int { return holder(n.Pidfile) }

// Signal signals the node's process, if there is one.
func (n Node) Signal(signal syscall.Signal) {
	if pid := n.Pid(); pid > 0 {
		syscall.Kill(pid, signal)
	}
}

// Start runs the node in the background, with any further flags.
func (n Node) Start(flags ...string) (*Process, error) {
	return Spawn(slices.Concat(n.Argv, flags), n.Log)
}

// Stop asks the node to end, even if it is paused, and kills it if it has not after grace.
func (n Node) Stop(grace time.Duration) error {
	if n.end(grace, syscall.SIGTERM, syscall.SIGCONT) {
		return nil
	}
	return n.Kill()
}

// Kill ends the node as a crash would, and waits until it has.
func (n Node) Kill() error {
	if !n.end(killTimeout, syscall.SIGKILL) {
		return fmt.Errorf("%s (pid %d) outlived SIGKILL; it may be stuck on a disk", n.Name, n.Pid())
	}
	return nil
}

// end sends the signals, and reports whether the process ended within limit.
func (n Node) end(limit time.Duration, signals ...syscall.Signal) bool {
	pid := n.Pid()
	if pid <= 0 {
		return true
	}
	for _, signal := range signals {
		syscall.Kill(pid, signal)
	}
	began := time.Now()
	if !poll(limit, func() bool {
		ended := n.Pid() != pid
		if !ended && time.Since(began) > time.Second {
			release(pid, n.Mountpoint)
		}
		return ended
	}) {
		return false
	}
	poll(reapTimeout, func() bool { return syscall.Kill(pid, 0) != nil })
	return true
}

// poll reports whether done came true within limit.
func poll(limit time.Duration, done func() bool) bool {
	deadline := time.Now().Add(limit)
	for pause := time.Millisecond; !done(); pause = min(2*pause, 50*time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
		time.Sleep(pause)
	}
	return true
}
