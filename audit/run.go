package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

const (
	self     = "/proc/self/exe"
	isolated = "AUDIT_ISOLATED"
	thisHost = "local"
)

// run does a whole audit on this machine: load, faults, read-back, fsck and verdict.
func run(paddock, dir string, seed uint64, names []string) error {
	if os.Getenv(isolated) == "" {
		return isolate()
	}
	for _, name := range names {
		if faultCalled(name) == nil {
			return fmt.Errorf("there is no fault called %q", name)
		}
	}
	if err := os.Mkdir(dir, 0o755); err != nil {
		return err
	}
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	records := []string{dir + "/faults.jsonl", dir + "/load.jsonl", dir + "/readback.jsonl"}
	log, err := openRecord(records[0], thisHost)
	if err != nil {
		return err
	}
	c := &cluster{paddock: paddock, dir: dir + "/cluster"}
	if c.create(); c.err != nil {
		return c.err
	}
	injector := &injector{cluster: c, log: log, random: rand.New(rand.NewPCG(seed, 0))}
	if injector.underLoad(names, c.client("record", records[1])); c.err != nil {
		return errors.Join(c.err, judgeFiles(records[:2], 0))
	}
	injector.inject("blackout")
	c.check(c.client("readback", records[2]).Run())
	c.kill(c.role("mount")...)
	c.fsck("--repair")
	c.fsck()
	return errors.Join(c.err, judgeFiles(records, 0))
}

// isolate runs this program again with a network and mounts of its own, which end with it.
func isolate() error {
	cmd := child(self, os.Args[1:]...)
	cmd.Env = append(os.Environ(), isolated+"=1")
	cmd.SysProcAttr.Unshareflags = syscall.CLONE_NEWNET | syscall.CLONE_NEWNS
	return cmd.Run()
}

func child(program string, args ...string) *exec.Cmd {
	cmd := exec.Command(program, args...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// client is a process of its own, because one with files open on a paused mount cannot start others.
func (c *cluster) client(verb, out string) *exec.Cmd {
	var points []string
	for _, n := range c.role("mount") {
		points = append(points, n.Mountpoint)
	}
	return child(self, verb, "--host", thisHost, "--mounts", strings.Join(points, ","), "--out", out)
}

func (i *injector) underLoad(names []string, recorder *exec.Cmd) {
	if i.check(recorder.Start()); i.err != nil {
		return
	}
	rest(8)
	for _, next := range i.random.Perm(len(names)) {
		if i.err == nil {
			fmt.Println(time.Now().UTC().Format(time.TimeOnly), names[next])
			i.inject(names[next])
			rest(2)
		}
	}
	i.check(recorder.Process.Signal(syscall.SIGTERM))
	i.check(recorder.Wait())
}

// fsck must exit with 0 even when it may repair, since no crash is to leave it anything to do.
func (c *cluster) fsck(flags ...string) {
	if err := child(c.paddock, append([]string{"fsck", "--dir", c.dir, "--verify-data", "--json"}, flags...)...).Run(); err != nil {
		c.check(fmt.Errorf("fsck %v: %w", flags, err))
	}
}
