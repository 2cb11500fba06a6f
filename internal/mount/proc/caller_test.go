package proc

import (
	"maps"
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

// fakeFiles gives each file's texts in turn, and repeats the last. A file with none is hidden.
type fakeFiles struct {
	texts map[string][]string
	reads map[string]int
}

func (f fakeFiles) Read(_ Thread, name string) ([]byte, error) {
	f.reads[name]++
	texts := f.texts[name]
	if len(texts) == 0 {
		return nil, os.ErrPermission
	}
	return []byte(texts[min(f.reads[name], len(texts))-1]), nil
}

func (fakeFiles) Leader(Thread) Thread { return 5 }

func fakeCaller(texts map[string][]string) (*Caller, map[string]int) {
	reads := map[string]int{}
	return &Caller{Thread: 7, Files: fakeFiles{texts, reads}}, reads
}

func TestACallersFilesAreReadOnce(t *testing.T) {
	c, reads := fakeCaller(map[string][]string{
		"syscall": {"running\n", "running\n", "437 0x3 0x0 0x0 0x0 0x0 0x0 0x1 0x1\n"},
		"stack":   {"[<0>] request_wait_answer+0x1/0x2\n[<0>] fuse_permission+0x1/0x2\n"},
		"status":  {"Name:\tsh\nTgid:\t5\nUid:\t8\t9\t9\t9\nGroups:\t20 30 \nVmExe:\t4 kB\n"},
	})
	for range 2 {
		if !c.IsIn(unix.SYS_OPENAT2) || c.MayBeIn(unix.SYS_CLOSE) || !c.Stack().ChecksPermission() {
			t.Errorf("the call is %v, with the stack %q", c.Call(), c.Stack())
		}
		if !slices.Equal(c.Groups(), []uint32{20, 30}) || !c.HasUser(8) || c.HasUser(7) || c.Process() != 5 || c.IsExecuting() {
			t.Errorf("the groups are %v, and the process is %d", c.Groups(), c.Process())
		}
	}
	if !maps.Equal(reads, map[string]int{"syscall": 3, "stack": 1, "status": 1}) {
		t.Errorf("the files were read %v times", reads)
	}
}

func TestACallThatCannotBeReadMayBeAny(t *testing.T) {
	hidden, _ := fakeCaller(nil)
	for _, c := range []*Caller{hidden, {}} {
		if c.IsIn(unix.SYS_CLOSE) || !c.MayBeIn(unix.SYS_CLOSE) || c.Groups() != nil || c.Program() != "" {
			t.Errorf("thread %d shows the call %v", c.Thread, c.Call())
		}
	}
}

func TestACallerThatDoesNotFallAsleepIsAskedAgain(t *testing.T) {
	texts := map[string][]string{"syscall": {"running\n"}}
	c, _ := fakeCaller(texts)
	if _, known := c.AwaitCall(0); known {
		t.Error("a running thread's call is known")
	}
	if texts["syscall"][0] = "437 0x3 0x0 0x0 0x0 0x0 0x0 0x1 0x1\n"; !c.IsIn(unix.SYS_OPENAT2) {
		t.Errorf("once it sleeps, its call is %v", c.Call())
	}
}
