package torture_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
	"github.com/paddockfs/paddock/internal/lab/torture"
)

func report(t *testing.T, result clustertest.Result) (r torture.Report) {
	t.Helper()
	if err := json.Unmarshal([]byte(result.Stdout), &r); err != nil {
		t.Fatalf("%v\n%s", err, result.Stderr)
	}
	return r
}

// "make torture" is the longer run, on a new directory, with every kind of fault.
func TestARunningClusterIsTorturedAndHandedBackWithItsFiles(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t)
	if err := os.WriteFile(c.Mount(1, "mine"), []byte("mine"), 0o644); err != nil {
		t.Fatal(err)
	}
	result := c.Run("torture", "--duration", "5s", "--json")
	if r := report(t, result); result.Code != 0 || !r.Passed || r.Calls == 0 || len(r.Faults) == 0 || r.Upkeep.CompactedBytes == 0 {
		t.Fatalf("%+v\n%s", r, result.Stderr)
	}
	if got, err := os.ReadFile(c.Mount(2, "mine")); string(got) != "mine" {
		t.Fatalf("afterwards the file holds %q: %v", got, err)
	}
}

func TestANodeThatEndsUnaskedFailsTheRunAndLeavesEvidence(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1")
	done := make(chan clustertest.Result)
	go func() { done <- c.Run("torture", "--seed", "7", "--faults", "delay", "--json") }()
	clustertest.Eventually(t, "the first fault has begun", func() bool {
		logs, _ := filepath.Glob(filepath.Join(c.Dir(), "logs", "torture-7-*", "faults.log"))
		if len(logs) == 0 {
			return false
		}
		text, _ := os.ReadFile(logs[0])
		return strings.Contains(string(text), "delay")
	})
	c.Node("block1").Signal(syscall.SIGKILL)

	result := <-done
	r := report(t, result)
	if result.Code != 1 || r.Passed || len(r.Violations) == 0 || !strings.Contains(r.Violations[0].Text, "block1") {
		t.Fatalf("exit status %d: %+v", result.Code, r)
	}
	if _, err := os.Stat(filepath.Join(r.Evidence, "faults.log")); err != nil {
		t.Fatal(err)
	}
}

func TestDamageThatNoFaultDidFailsTheRun(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t)
	c.Kill("meta2")
	manifests, _ := filepath.Glob(filepath.Join(c.Node("meta2").Data, "store", "state", "MANIFEST-*"))
	for _, path := range manifests {
		os.Remove(path)
	}
	result := c.Run("torture", "--faults", "delay", "--json")
	if r := report(t, result); r.Passed || !strings.Contains(result.Stdout, "no fault damaged meta2") {
		t.Fatalf("%+v\n%s", r, result.Stderr)
	}
}

// The fault reads the store's logs as they are written, so a change to their format would silently disarm it.
func TestALeaderIsCaughtInTheMiddleOfACommit(t *testing.T) {
	t.Parallel()
	result := clustertest.Start(t).Run("torture", "--duration", "5s", "--faults", "mid-commit", "--json")
	if r := report(t, result); !r.Passed || r.Faults["mid-commit"] == 0 {
		t.Fatalf("%+v\n%s", r, result.Stderr)
	}
}

// The same goes for this fault and the block servers' journals.
func TestABlockServersJournalIsCutShort(t *testing.T) {
	t.Parallel()
	result := clustertest.Start(t).Run("torture", "--duration", "1s", "--faults", "rot-journal", "--json")
	if r := report(t, result); !r.Passed || !strings.Contains(result.Stderr, "frames of its journal") {
		t.Fatalf("%+v\n%s", r, result.Stderr)
	}
}
