package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/paddockfs/paddock/internal/mount"
	"github.com/paddockfs/paddock/internal/wait"
)

const longestPause = 30 * time.Second

// strike kills or pauses one victim after another, in the middle of each FaultEvery.
func (r *run) strike(ctx context.Context) {
	if r.FaultEvery == 0 {
		return
	}
	r.Crew.exempt()
	for round := 0; ; round++ {
		if !wait.Until(ctx, r.book.start.Add(r.FaultEvery/2+time.Duration(round)*r.FaultEvery)) {
			return
		}
		victim := r.Mounts[r.Victims[round%len(r.Victims)]].Name()
		d, err := findDaemon(victim)
		switch {
		case err != nil:
		case (round+r.Copy)%2 == 0:
			r.book.event("pause " + victim)
			err = d.pause(ctx, min(longestPause, r.FaultEvery/2))
			err = cmp.Or(err, rejoin(victim))
		default:
			r.book.event("kill " + victim)
			err = d.killAndRestart()
		}
		if err != nil {
			r.book.aside(r.survivors[0], func() error { return fmt.Errorf("fault on %s: %w", victim, err) })
		}
	}
}

// rejoin does for a mount of Paddock what a scheduler would, once it has given up on the node's tasks.
func rejoin(mountpoint string) error {
	if err := mount.Rejoin(mountpoint); !errors.Is(err, mount.ErrNotMounted) {
		return err
	}
	return nil
}

// A daemon is the process that serves a FUSE mount.
type daemon struct {
	pid  int
	argv []string
}

// findDaemon looks for the process that has /dev/fuse open and the mount point among its arguments.
func findDaemon(mountpoint string) (*daemon, error) {
	mountpoint, err := filepath.Abs(mountpoint)
	if err != nil {
		return nil, err
	}
	processes, _ := filepath.Glob("/proc/[0-9]*")
	for _, proc := range processes {
		cmdline, _ := os.ReadFile(proc + "/cmdline")
		argv := strings.Split(strings.TrimSuffix(string(cmdline), "\x00"), "\x00")
		if !slices.Contains(argv, mountpoint) {
			continue
		}
		descriptors, _ := filepath.Glob(proc + "/fd/*")
		for _, fd := range descriptors {
			if target, _ := os.Readlink(fd); target == "/dev/fuse" {
				pid, err := strconv.Atoi(filepath.Base(proc))
				return &daemon{pid, argv}, err
			}
		}
	}
	return nil, fmt.Errorf("no FUSE process has %s among its arguments", mountpoint)
}

func (d *daemon) pause(ctx context.Context, length time.Duration) error {
	if err := syscall.Kill(d.pid, syscall.SIGSTOP); err != nil {
		return err
	}
	wait.For(ctx, length)
	return syscall.Kill(d.pid, syscall.SIGCONT)
}

// killAndRestart runs the same command again, as a scheduler would, with the same log if that is a file.
func (d *daemon) killAndRestart() error {
	proc := fmt.Sprintf("/proc/%d/", d.pid)
	program, err := os.Readlink(proc + "exe")
	if err != nil {
		return err
	}
	successor := &exec.Cmd{Path: program, Args: d.argv, SysProcAttr: &syscall.SysProcAttr{Setsid: true}}
	successor.Dir, _ = os.Readlink(proc + "cwd")
	if info, err := os.Stat(proc + "fd/2"); err == nil && info.Mode().IsRegular() {
		if log, err := os.OpenFile(proc+"fd/2", os.O_WRONLY|os.O_APPEND, 0); err == nil {
			defer log.Close()
			successor.Stderr = log
		}
	}
	if err := syscall.Kill(d.pid, syscall.SIGKILL); err != nil {
		return err
	}
	time.Sleep(time.Second)
	if err := successor.Start(); err != nil {
		return err
	}
	go successor.Wait()
	return nil
}
