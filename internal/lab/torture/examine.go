package torture

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"time"

	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/lab/torture/drive"
	"github.com/paddockfs/paddock/internal/meta/check"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// healTimeout is how long a cluster may stay degraded, or keep dead bytes, with no fault left.
	healTimeout  = 2 * time.Minute
	checkTimeout = 10 * time.Minute
	// emptyBytes is what a block server's own records may take up when it holds no data.
	emptyBytes = 8 << 20
)

// tool runs one of the program's commands on the cluster, as an operator would, and decodes its report.
func (t *torture) tool(ctx context.Context, limit time.Duration, report any, args ...string) (status int, err error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	args = append(args, "--config", t.Cluster.Path)
	if report != nil {
		args = append(args, "--json")
	}
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(ctx, t.Program, args...)
	command.Stdout, command.Stderr = &stdout, &stderr
	err = command.Run()
	if report != nil {
		if decodeErr := json.Unmarshal(stdout.Bytes(), report); decodeErr == nil || err == nil {
			err = decodeErr
		}
	}
	if err != nil {
		err = fmt.Errorf("paddock %s: %w: %s", args[0], err, bytes.TrimSpace(stderr.Bytes()))
	}
	return command.ProcessState.ExitCode(), err
}

type serverStatus struct {
	Name, Slow string
	Unsteady   bool
}

// A status is the part of "paddock status" that the torture reads.
type status struct {
	Partitions []struct {
		ID       int
		Leader   string
		Replicas []string
	}
	Mounts []struct {
		Name, State string
		Epoch       uint64
	}
	Servers    []serverStatus
	Problems   []string
	CatchingUp []string `json:"catching_up"`
}

func (t *torture) status(ctx context.Context) (s status, err error) {
	_, err = t.tool(ctx, 10*time.Second, &s, "status")
	return s, err
}

// leaderOr returns the leader of the partition if it can be found quickly.
func (f *fault) leaderOr(partition int, otherwise *node) *node {
	ctx, cancel := context.WithTimeout(f.ctx, time.Second)
	defer cancel()
	if s, _ := f.status(ctx); partition < len(s.Partitions) {
		for _, n := range f.nodes {
			if n.Name == s.Partitions[partition].Leader {
				return n
			}
		}
	}
	return otherwise
}

// await retries check until it passes, and otherwise returns its last complaint.
func await(ctx context.Context, check func() error) error {
	deadline := time.Now().Add(healTimeout)
	for {
		err := check()
		if err == nil || ctx.Err() != nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("after %v with no fault, %w", healTimeout, err)
		}
		wait.For(ctx, 200*time.Millisecond)
	}
}

// awaitWhole waits until every node is up, and every replica and copy is in place.
func (t *torture) awaitWhole(ctx context.Context) {
	began := time.Now()
	err := awaitReady(ctx, t.nodes)
	if err == nil {
		err = await(ctx, func() error { return t.checkWhole(ctx) })
	}
	if err != nil && ctx.Err() == nil {
		t.broke(ruleHeals, "%v", err)
	} else if took := time.Since(began); took > 2*time.Second {
		t.say("whole after %.1f s", took.Seconds())
	}
}

func (t *torture) checkWhole(ctx context.Context) error {
	s, err := t.status(ctx)
	if err != nil {
		return err
	}
	if len(s.CatchingUp) > 0 {
		return fmt.Errorf("%v are catching up", s.CatchingUp)
	}
	for _, p := range s.Partitions {
		if p.Leader == "" || len(p.Replicas) != t.Cluster.Replicas {
			return fmt.Errorf("partition %d has the leader %q and the replicas %v", p.ID, p.Leader, p.Replicas)
		}
	}
	for _, m := range s.Mounts {
		if m.State == "fencing" {
			return fmt.Errorf("%s is being fenced", m.Name)
		}
	}
	return nil
}

// keepScrubbing runs one pass after another. Faults may break a pass off, but none may find
// a problem, except for a copy that was rotted on purpose.
func (t *torture) keepScrubbing(ctx context.Context) {
	for wait.For(ctx, 200*time.Millisecond) {
		var found check.Report
		began := time.Now()
		if _, err := t.tool(ctx, healTimeout, &found, "scrub", "--once"); err != nil {
			continue
		}
		if found.Problems > 0 && !(t.rotten.since(began) && onlyBadCopies(&found)) {
			t.broke(ruleRepairable, "the scrubber found %s", describe(&found))
		}
		t.mu.Lock()
		t.report.Scrubs++
		t.mu.Unlock()
	}
}

// examine ends the run: it crashes the mounts, checks the filesystem and any backup of it, and empties it.
func (t *torture) examine(ctx context.Context) error {
	steps := []func(context.Context) error{t.crashAndCheck}
	if t.backup != nil {
		steps = append(steps, t.restoreBackup, t.crashAndCheck)
	}
	for _, step := range append(steps, t.checkTotals, t.checkReclaimed) {
		if err := step(ctx); err != nil || ctx.Err() != nil {
			return err
		}
	}
	return nil
}

func (t *torture) crashAndCheck(ctx context.Context) error {
	for _, n := range t.mounts() {
		n.kill()
		if _, err := t.tool(ctx, healTimeout, nil, "fence", n.Name); err != nil {
			t.broke(ruleHeals, "%v", err)
			return nil
		}
	}
	if err := t.checkOffline(ctx); err != nil {
		if ctx.Err() == nil {
			t.broke(ruleRepairable, "%v", err)
		}
		return nil
	}
	return t.startAll(ctx, t.mounts()...)
}

// checkOffline wants both passes clean. What a crash leaves behind is reclaimed in the ordinary way, and needs no repair.
func (t *torture) checkOffline(ctx context.Context) error {
	for _, command := range [][]string{{"fsck", "--repair", "--verify-data"}, {"fsck", "--verify-data"}} {
		var found check.Report
		exit, err := t.tool(ctx, checkTimeout, &found, command...)
		if err != nil {
			return err
		}
		if exit != 0 || found.Problems > 0 {
			return fmt.Errorf("%s exited with %d: %s", strings.Join(command, " "), exit, describe(&found))
		}
		t.say("%s: %d files, clean", strings.Join(command, " "), found.Files)
	}
	return nil
}

func describe(found *check.Report) string {
	return fmt.Sprintf("%d problems, such as %+v", found.Problems, found.Findings[:min(len(found.Findings), 5)])
}

func (t *torture) checkReclaimed(ctx context.Context) error {
	load, err := t.spawnLoad()
	if err != nil {
		return err
	}
	defer load.close()
	var empty bool
	if err := load.watched(ctx, "Empty", t.order(), &empty); err != nil {
		t.blameLoad(ctx, fmt.Errorf("deleting every file: %w", err))
		return nil
	}
	hasNoSnapshot, err := t.deleteSnapshots(ctx)
	if err != nil {
		t.blameLoad(ctx, err)
		return nil
	}
	if !empty || !hasNoSnapshot {
		t.omit("the check that the disks empty needs a filesystem with no other files or snapshots")
		return nil
	}
	err = await(ctx, func() (err error) {
		for _, n := range t.withRole(cluster.RoleBlock) {
			if used := drive.Used(n.Data); used > emptyBytes {
				err = errors.Join(err, fmt.Errorf("%s still takes up %d bytes", n.Name, used))
			}
		}
		return err
	})
	if err != nil {
		t.broke(ruleReclaims, "every file is deleted, but %v", err)
	} else {
		t.say("every file is deleted, and the block servers' disks are empty")
	}
	return nil
}
