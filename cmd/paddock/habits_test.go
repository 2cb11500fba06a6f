package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
	"github.com/paddockfs/paddock/internal/mount/mountpoint"
)

func TestTheMountHelperLeavesAUsableMountThatEndsWhenUnmounted(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--mounts", "1")
	writeFile(t, c.Mount(1, "frame"), "pixels")
	dir, point := t.TempDir(), t.TempDir()
	t.Cleanup(func() { mountpoint.Detach(point) })
	helper := filepath.Join(dir, helperName)
	must(t, os.Symlink(clustertest.Program(t), helper))
	run := func(options string) (string, error) {
		output, err := exec.Command(helper, c.Dir(), point, "-n", "-o", "_netdev,x-systemd.automount,log="+filepath.Join(dir, "log")+","+options).CombinedOutput()
		return string(output), err
	}
	for options, advice := range map[string]string{"nfsvers=3": "unknown option", "credential=/nowhere": "no credential at"} {
		if output, err := run(options); err == nil || err.(*exec.ExitError).ExitCode() != mountFailure || !strings.Contains(output, advice) {
			t.Errorf("%s gave %v: %s", options, err, output)
		}
	}
	if output, err := run("ro,patience=1m,on_fence=resume"); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	wantFile(t, filepath.Join(point, "frame"), "pixels")
	if err := syscall.Mkdir(filepath.Join(point, "new"), 0o755); err != syscall.EROFS {
		t.Errorf("mkdir gave %v", err)
	}
	host, _ := os.Hostname()
	name := host + ":" + point
	first := c.Status().Live(name)
	c.Must("fence", host) // as a scheduler would
	clustertest.Eventually(t, "it has a new epoch", func() bool { return c.Status().Live(name) > first })
	must(t, mountpoint.Detach(point))
	clustertest.Eventually(t, "it has given that back", func() bool { return c.Status().Live(name) == 0 })
}

// autofs lets only its daemon's process group reach a mount point that is being mounted.
func TestTheMountHelpersProcessLeavesItsGroupOnlyOnceMounted(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--mounts", "0")
	dir, point := t.TempDir(), t.TempDir()
	t.Cleanup(func() { mountpoint.Detach(point) })
	helper, pipe := filepath.Join(dir, helperName), filepath.Join(c.Dir(), "pipe")
	must(t, os.Symlink(clustertest.Program(t), helper))
	must(t, syscall.Mkfifo(pipe, 0o600))
	config, err := os.ReadFile(c.Path)
	must(t, err)
	command := exec.Command(helper, pipe, point, "-o", "wait=0,log="+filepath.Join(dir, "log"))
	must(t, command.Start())

	feed, err := os.OpenFile(pipe, os.O_WRONLY, 0) // the mount now waits for its configuration
	must(t, err)
	pid := childOf(t, command.Process.Pid)
	if group, _ := syscall.Getpgid(pid); group != syscall.Getpgrp() {
		t.Error("it left the group before it had mounted")
	}
	_, err = feed.Write(config)
	must(t, errors.Join(err, feed.Close(), command.Wait()))
	if group, _ := syscall.Getpgid(pid); group != pid {
		t.Error("it stayed in the group")
	}
}

func childOf(t *testing.T, parent int) int {
	statuses, _ := filepath.Glob("/proc/[0-9]*/status")
	for _, path := range statuses {
		if status, _ := os.ReadFile(path); strings.Contains(string(status), fmt.Sprintf("\nPPid:\t%d\n", parent)) {
			pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
			return pid
		}
	}
	t.Fatalf("process %d has no child", parent)
	return 0
}

func TestTopNamesTheBusiestMountAndDirectory(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1")
	must(t, os.MkdirAll(c.Mount(1, "shots", "010"), 0o755))
	done, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for frame := c.Mount(2, "shots", "010", "frame"); !closed(done); os.Remove(frame) {
			os.WriteFile(frame, []byte("pixels"), 0o644)
		}
	}()
	var got sample
	c.JSON(&got, "top")
	close(done)
	<-stopped
	if len(got.Mounts) != 1 || got.Mounts[0].Name != "mount2" || got.Mounts[0].Changes == 0 || got.Mounts[0].WrittenBytes == 0 {
		t.Errorf("the mounts are %+v", got.Mounts)
	}
	changed := slices.DeleteFunc(got.Directories, func(d busyDirectory) bool { return d.Changes == 0 })
	if len(changed) != 1 || changed[0].Path != "/shots/010" {
		t.Errorf("the directories that changed are %+v", changed)
	}
}

func TestInfoNamesTheServersThatAFileNeeds(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--copies", "1")
	content := randomContent(100 << 10)
	must(t, os.Mkdir(c.Mount(1, "shots"), 0o755))
	writeFile(t, c.Mount(1, "shots", "frame"), content)
	if local, inside := c.Must("info", c.Mount(2, "shots", "frame")), c.Must("info", "/shots/frame"); local != inside {
		t.Errorf("through a mount it is\n%s\nand otherwise\n%s", local, inside)
	}
	wantOneLine(t, c.Run("info", "/shots/missing"), "no such file")
	var got fileInfo
	c.JSON(&got, "info", "/shots/frame")
	if got.Path != "/shots/frame" || len(got.Extents) != 1 || got.Extents[0].Length != 100<<10 {
		t.Fatalf("got %+v", got)
	}
	for _, server := range c.Block {
		if !slices.Contains(got.Extents[0].Servers, server.Name) {
			c.Kill(server.Name)
		}
	}
	wantFile(t, c.Mount(2, "shots", "frame"), content)
}

func TestShellsCanCompleteCommandsAndFlags(t *testing.T) {
	t.Parallel()
	if result := clustertest.Run(t, "__complete", "credential", "issue", "--sq"); !strings.Contains(result.Stdout, "--squash-root") {
		t.Errorf("got %+v", result)
	}
}

func TestAMountWaitsForTheDiskCacheOfOneThatIsEnding(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--mounts", "1")
	c.Stop("mount1")
	cache, err := os.Open(t.TempDir())
	must(t, err)
	must(t, syscall.Flock(int(cache.Fd()), syscall.LOCK_EX))
	process, err := c.Node("mount1").Start("--cache-dir", cache.Name(), "--cache-size", "64MiB")
	must(t, err)
	clustertest.Eventually(t, "it has begun", func() bool { return c.Node("mount1").Pid() != 0 || closed(process.Ended()) })
	time.Sleep(time.Second) // in which it finds the cache taken
	must(t, errors.Join(syscall.Flock(int(cache.Fd()), syscall.LOCK_UN), cache.Close(), process.Ready(t.Context())))
}
