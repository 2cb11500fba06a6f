package disk

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func hot(files vfs.FS) *HotFile { return &HotFile{File: File{files, "/f"}} }

// version varies in length, and some span several pages.
func version(n int) string { return strings.Repeat(fmt.Sprint(n, " "), n*n*997%3000) }

func loadOf(t *testing.T, files vfs.FS) string {
	t.Helper()
	got, err := hot(files).Load()
	if err != nil {
		t.Fatal(err)
	}
	return string(got)
}

func TestAHotFileLosesNoSaveToAPowerCutAtAnyStep(t *testing.T) {
	memory, random, saved := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1)), 0
	cut := func(errorfs.Op) error {
		for _, percent := range []int{0, 50, 100} {
			got := loadOf(t, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
			if got != version(saved) && got != version(saved+1) {
				t.Fatalf("after save %d it holds %.20q", saved, got)
			}
		}
		return nil
	}
	for range 3 { // processes
		f := hot(errorfs.Wrap(memory, errorfs.InjectorFunc(cut)))
		for range 5 {
			if err := f.Save([]byte(version(saved + 1))); err != nil {
				t.Fatal(err)
			}
			saved++
			cut(errorfs.Op{})
		}
		f.Close()
	}
}

func TestAHotFileIsSavedWithOneWriteAndOneSync(t *testing.T) {
	steps := 0
	f := hot(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error { steps++; return nil })))
	f.Save([]byte("first"))
	steps = 0
	if err := f.Save([]byte("second")); err != nil || steps > 2 {
		t.Fatalf("%d steps: %v", steps, err)
	}
}

func TestAHotFileForgetsASaveWhoseSyncFailed(t *testing.T) {
	memory, failing := vfs.NewMem(), false
	f := hot(errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing && op.Kind == errorfs.OpFileSyncData {
			return errorfs.ErrInjected
		}
		return nil
	})))
	f.Save([]byte("first"))
	f.Save([]byte("second"))
	failing = true
	if err := f.Save([]byte("third")); !errors.Is(err, errorfs.ErrInjected) || loadOf(t, memory) != "second" {
		t.Fatalf("it holds %q: %v", loadOf(t, memory), err)
	}
}

func TestANewerFileOverrulesTheSlots(t *testing.T) {
	memory := vfs.NewMem()
	f := hot(memory)
	f.Save([]byte("first"))
	f.Save([]byte("second"))
	if f.File.Save([]byte("third")); loadOf(t, memory) != "third" {
		t.Fatalf("it holds %q", loadOf(t, memory))
	}
}
