package cluster

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"os/exec"
	"syscall"
)

// A Process is a node that this program started in the background, and that can outlive it.
// It says that it is ready as it would to systemd, through $NOTIFY_SOCKET.
type Process struct {
	command *exec.Cmd
	log     string
	ready   chan struct{}
	ended   chan struct{}
}

// Spawn starts argv apart from any terminal, and appends its output to the file log.
func Spawn(argv []string, log string) (*Process, error) {
	return spawn(argv, log, &syscall.SysProcAttr{Setsid: true})
}

// SpawnInGroup is Spawn for a program that starts in our process group, and leaves it by itself.
func SpawnInGroup(argv []string, log string) (*Process, error) { return spawn(argv, log, nil) }

func spawn(argv []string, log string, attr *syscall.SysProcAttr) (*Process, error) {
	output, err := os.OpenFile(log, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	defer output.Close()
	address := &net.UnixAddr{Net: "unixgram", Name: "@paddock-" + rand.Text()}
	notices, err := net.ListenUnixgram(address.Net, address)
	if err != nil {
		return nil, err
	}
	command := exec.Command(argv[0], argv[1:]...)
	command.Env = append(os.Environ(), "NOTIFY_SOCKET="+address.Name)
	command.Stdout, command.Stderr = output, output
	command.Dir = "/" // so that it keeps no filesystem busy
	command.SysProcAttr = attr
	if err := command.Start(); err != nil {
		notices.Close()
		return nil, err
	}
	p := &Process{command, log, make(chan struct{}), make(chan struct{})}
	go func() {
		defer notices.Close()
		if _, err := notices.Read(make([]byte, 64)); err == nil {
			close(p.ready)
		}
	}()
	go func() {
		command.Wait()
		notices.Close()
		close(p.ended)
	}()
	return p, nil
}

// Ready returns once a server is listening, or a mount is usable. If the process
// ends first, the error has the last line of its log. If ctx does, the process is killed.
func (p *Process) Ready(ctx context.Context) error {
	select {
	case <-p.ready:
		return nil
	case <-p.ended:
		return LastWords(p.log)
	case <-ctx.Done():
		p.command.Process.Kill()
		<-p.ended
		return fmt.Errorf("%w; see %s", context.Cause(ctx), p.log)
	}
}

// Ended is closed when the process has ended.
func (p *Process) Ended() <-chan struct{} { return p.ended }

// ExitCode returns the status of a process that has ended, or -1 if a signal ended it.
func (p *Process) ExitCode() int { return p.command.ProcessState.ExitCode() }

// LastWords returns the last line of a log, which is where a node says why it stopped.
func LastWords(log string) error {
	text, _ := os.ReadFile(log)
	text = bytes.TrimSpace(text)
	return fmt.Errorf("%s (from %s)", text[bytes.LastIndexByte(text, '\n')+1:], log)
}

// Signal signals the process, even one that has yet to claim its pidfile.
func (p *Process) Signal(signal syscall.Signal) { p.command.Process.Signal(signal) }

// Pid returns the process's id.
func (p *Process) Pid() int { return p.command.Process.Pid }
