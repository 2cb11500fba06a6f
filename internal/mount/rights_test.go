package mount_test

import (
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"
)

func TestChecksBindBesideOtherCalls(t *testing.T) {
	runScenarios(t, map[string]scenario{
		"a changed mode, beside a writer":   aChangedModeBindsBesideAWriter,
		"a create's, beside a name's birth": aRefusedCreateTruncatesNothing,
	})
}

// meanwhile repeats a call until the function that it returns is called.
func meanwhile(call func()) (stop func()) {
	var over atomic.Bool
	var caller sync.WaitGroup
	caller.Go(func() {
		for !over.Load() {
			call()
		}
	})
	return func() {
		over.Store(true)
		caller.Wait()
	}
}

// The end of each write has the kernel ignore the attributes that are on their way.
func aChangedModeBindsBesideAWriter(t *testing.T, here, there string) {
	log := open(t, here, "log", os.O_CREATE|os.O_WRONLY)
	defer meanwhile(func() { log.WriteAt([]byte("line\n"), 0) })()
	for range 5 {
		for _, want := range []error{unix.EACCES, nil} {
			mode := os.FileMode(0o600)
			if want == nil {
				mode = 0o644
			}
			must(t, os.Chmod(filepath.Join(there, "log"), mode))
			err := asStranger(func() error { return unix.Faccessat2(int(log.Fd()), "", unix.R_OK, unix.AT_EACCESS|unix.AT_EMPTY_PATH) })
			if err != want {
				t.Fatalf("under mode %o, access gave %v", mode, err)
			}
		}
	}
}

// Only the kernel refuses O_NOATIME for another user's file.
func aRefusedCreateTruncatesNothing(t *testing.T, here, there string) {
	content, scene, name := []byte("scene"), filepath.Join(there, "scene"), filepath.Join(there, "name")
	put(t, there, "scene", content)
	must(t, os.Chmod(scene, 0o666))
	must(t, os.Chmod(there, 0o777))
	dir := int(open(t, here, ".", os.O_RDONLY).Fd())
	defer meanwhile(func() {
		os.Link(scene, name)
		os.Remove(name)
	})()
	asStranger(func() error {
		for range 300 {
			if fd, err := unix.Openat(dir, "name", unix.O_CREAT|unix.O_TRUNC|unix.O_WRONLY|unix.O_NOATIME|unix.O_CLOEXEC, 0o644); err == nil {
				unix.Close(fd)
			}
		}
		return nil
	})
	expectContent(t, there, "scene", content)
}
