package cluster

import (
	"fmt"
	"slices"
	"syscall"
	"time"
)

const killTimeout = 20 * time.Second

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
	n.Signal(syscall.SIGTERM)
	n.Signal(syscall.SIGCONT)
	if n.awaitEnd(grace) {
		return nil
	}
	return n.Kill()
}

// Kill ends the node as a crash would, and waits until it has.
func (n Node) Kill() error {
	n.Signal(syscall.SIGKILL)
	if !n.awaitEnd(killTimeout) {
		return fmt.Errorf("%s (pid %d) outlived SIGKILL; it may be stuck on a disk", n.Name, n.Pid())
	}
	return nil
}

func (n Node) awaitEnd(limit time.Duration) bool {
	return poll(limit, func() bool { return n.Pid() == 0 })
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
