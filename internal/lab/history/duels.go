package history

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	duelRounds = 20
	// heldUp is how long a call must take before docs/races.md lets it give ESTALE for a link that was removed.
	heldUp = time.Second
)

// A duel is a short script for two mounts, in a directory that nobody else uses. Each aims at a place where Linux
// may answer from what it holds, and at a moment too brief for the other workloads to meet. The right answers
// need no model, so a duel judges them itself. It ends at the first call whose outcome is unknown.
type duel struct {
	here, there *visit
}

func duelsWorkload() *workload {
	return &workload{name: "duels", workers: 1, needsKernel: true, step: stepDuels,
		furnish: func(*visit) error { return nil }, audit: func(*visit) {}}
}

func stepDuels(v *visit) {
	v.linger(v.load.config.Hold / 4)
	mounts := len(v.load.config.Mounts)
	ground := &room{workload: v.room.workload, dir: v.path(fmt.Sprint(v.load.serial.Add(1)))}
	rival := v.load.newWorker(v.ctx, (v.place+1+v.random.IntN(mounts-1))%mounts)
	d := duel{&visit{v.worker, ground}, &visit{rival, ground}}
	if d.here.makeDirs(".") == nil {
		pick(v.worker, d.renameTwice, d.renameNothing, d.createBesideALink, d.statBesideATruncation)()
	}
}

func (d duel) goesOn() bool { return !d.here.troubled && !d.there.troubled && d.here.ctx.Err() == nil }

// try makes one call on the name.
func (v *visit) try(verb Verb, name string, call func(path string) error) error {
	return v.do(verb, v.path(name), func() error { return call(v.path(name)) })
}

// succeeds is try for a call that no POSIX rule has reason to refuse.
func (v *visit) succeeds(verb Verb, name string, call func(path string) error) bool {
	return v.must(v.path(name), v.try(verb, name, call)) == nil
}

func (v *visit) tryRename(name, toPath string) error {
	return v.try(verbRename, name, func(path string) error { return v.mount.FS.Rename(path, toPath, 0) })
}

func (v *visit) sizeOf(name string) (size int64, ok bool) {
	ok = v.succeeds(verbStat, name, func(path string) error {
		info, err := v.mount.FS.Stat(path)
		size = info.Size
		return err
	})
	return size, ok
}

// renameTwice has both mounts give a directory the same new name at once.
func (d duel) renameTwice() {
	if d.here.makeDirs("0") != nil {
		return
	}
	// On a plain path a mount may presume that the target is free, and so never meet the moved directory.
	dir := d.here.room.dir
	dir = pick(d.here.worker, dir, dir+"/../"+filepath.Base(dir))
	for round := 0; round < duelRounds && d.goesOn(); round++ {
		from, to := fmt.Sprint(round), fmt.Sprint(dir, "/", round+1)
		var theirs error
		var racing sync.WaitGroup
		racing.Go(func() { theirs = d.there.tryRename(from, to) })
		d.here.linger(time.Millisecond)
		ours := d.here.tryRename(from, to)
		if racing.Wait(); !d.goesOn() {
			return
		}
		if (ours == nil) == (theirs == nil) {
			d.here.broke(Linearizable, "%s: its rename gave %v here, and %v on %s", d.here.path(from), ours, theirs, d.there.mount.Name)
			return
		}
	}
}

// renameNothing renames what this mount last knew as two names of one file, when one is gone and the other is a directory.
func (d duel) renameNothing() {
	here, there := d.here, d.there
	if here.writeNew(here.path("a"), 0) != nil ||
		!here.succeeds(verbLink, "b", func(path string) error { return here.mount.FS.Link(here.path("a"), path) }) ||
		!there.succeeds(verbUnlink, "a", there.mount.FS.Unlink) ||
		!there.succeeds(verbUnlink, "b", there.mount.FS.Unlink) ||
		there.makeDirs("b") != nil {
		return
	}
	// Any other error is a complaint.
	if err := here.tryRename("a", here.path("b")); err == nil || refusal(err) != 0 && refusal(err) != syscall.ENOENT {
		here.broke(Linearizable, "%s is gone, but its rename gave %v", here.path("a"), err)
	}
}

// meanwhile has the visitor take one step after another, until stop or its first trouble.
func (v *visit) meanwhile(step func()) (stop func()) {
	var stopped atomic.Bool
	var stepping sync.WaitGroup
	stepping.Go(func() {
		for !stopped.Load() && !v.troubled {
			step()
		}
	})
	return func() { stopped.Store(true); stepping.Wait() }
}

// createBesideALink opens a name with O_CREAT, while the other mount makes it a symbolic link again and again.
func (d duel) createBesideALink() {
	here, there := d.here, d.there
	defer there.meanwhile(func() {
		there.try(verbUnlink, "latest", there.mount.FS.Unlink)
		there.try("symlink", "latest", func(path string) error { return there.mount.FS.(KernelFS).Symlink("log", path) })
	})()
	for round := 0; round < duelRounds && !here.troubled; round++ {
		f, err := here.open(here.path("latest"), os.O_WRONLY|os.O_CREATE)
		if err == nil {
			f.close()
		} else if refusal(err) != syscall.ESTALE || f.tied-f.opened < heldUp {
			here.must(f.path, err)
		}
	}
}

// statBesideATruncation has this mount keep truncating a file to small sizes, each greater than the last.
// Once the other has seen one and replaced it, no stat may show that size or an earlier one.
func (d duel) statBesideATruncation() {
	const name, great = "file", 1 << 20
	here, there := d.here, d.there
	if here.writeNew(here.path(name), 0) != nil {
		return
	}
	theirs, ok := there.openWriter(name, os.O_WRONLY)
	if !ok {
		return
	}
	defer theirs.close()
	neighbour := &visit{here.load.newWorker(here.ctx, here.place), here.room}
	ours, ok := neighbour.openWriter(name, os.O_WRONLY)
	if !ok {
		return
	}
	defer ours.close()
	var small int64
	defer neighbour.meanwhile(func() {
		small++
		ours.file.truncate(small)
		neighbour.linger(2 * time.Millisecond)
	})()
	for round := 0; round < duelRounds && d.goesOn(); round++ {
		before, ok := there.sizeOf(name)
		if !ok || theirs.file.truncate(great) != nil || theirs.file.sync() != nil {
			return
		}
		if after, ok := here.sizeOf(name); ok && after <= before && before < great {
			here.broke(Linearizable, "%s: stat shows the size %d, though %s had replaced %d", here.path(name), after, there.mount.Name, before)
			return
		}
	}
}
