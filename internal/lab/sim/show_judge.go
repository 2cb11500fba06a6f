package sim

import (
	"bytes"
	"errors"
	"fmt"
	"path"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/meta/grant"
	"github.com/paddockfs/paddock/internal/meta/reclaim"
)

// judge takes everything out of the trash, and then ends the show. Each save that was confirmed by a time must be in
// exactly one file, unless it was deleted and the trash had a reason not to keep it. No file may have any other bytes.
func (w *show) judge(confirmedBy time.Time) {
	time.Sleep(grant.Window(w.Shape.Lease)) // an impatient mount would not wait for what the dead had cached
	found := map[string]paddock.Inode{}
	w.gather(showDir, found)
	var sum *reclaim.TrashSummary
	time.Sleep(2 * time.Second) // for the pass that was under way
	w.Await("the trash is summed up", time.Minute, func() bool {
		var err error
		sum, err = reclaim.SumTrash(w.ctx, w.router, w.Shape.Partitions)
		return err == nil
	})
	if sum.EvictedAt != 0 && w.Shape.DeviceBytes == 0 && !w.filled.Load() {
		w.Errorf("the trash gave way at %v, though no disk was full", time.Unix(0, sum.EvictedAt).Sub(w.began))
	}
	for label, v := range w.saves {
		mayBeGone := !v.endangered.IsZero() && (time.Since(v.endangered) >= w.keep || v.endangered.UnixNano() <= sum.EvictedThrough)
		if found[label] == 0 && !v.confirmed.IsZero() && v.confirmed.Before(confirmedBy) && !mayBeGone {
			w.Errorf("%s, in %s, is lost", label, v.shot)
		}
	}
	w.log.Info("JUDGED THE SHOW", "saves", len(w.saves), "found", len(found), "evicted", sum.EvictedAt != 0)
	w.close()
}

func (w *show) gather(dir string, found map[string]paddock.Inode) {
	m := w.Mounts[0]
	w.restoreEveryVersion(dir)
	names, err := m.List(dir)
	w.Must(err)
	for _, name := range names {
		name = path.Join(dir, name)
		attr, err := trashOn{m}.attr(name)
		if w.Must(err); attr.IsDir() {
			w.gather(name, found)
			continue
		}
		if crew, stranger := m.mayRead(crewUID, name), m.mayRead(strangerUID, name); w.hasACL && (crew != nil || !errors.Is(stranger, syscall.EACCES)) {
			w.Errorf("%s gives the crew %v, and a stranger %v", name, crew, stranger)
		}
		content, err := m.ReadFile(name)
		if w.Must(err); len(content) == 0 {
			continue
		}
		label, _, _ := bytes.Cut(content, []byte("\n"))
		if v := w.saves[string(label)]; v == nil || !bytes.Equal(content, v.bytes()) {
			w.Errorf("%s has %d bytes that nobody saved: %.20q", name, len(content), content)
		} else if other := found[v.label]; other != 0 && other != attr.Inode {
			w.Errorf("%s is in two files, %d and %d", label, other, attr.Inode)
		}
		found[string(label)] = attr.Inode
	}
}

func (w *show) restoreEveryVersion(dir string) {
	on := trashOn{w.Mounts[0]}
	for request := (api.ListTrashRequest{}); ; {
		page, err := on.List(dir, request)
		w.Must(err)
		for _, e := range page.Entries {
			if err := on.Restore(dir, api.RestoreRequest{Entry: e.TrashName, As: fmt.Sprint(e.Name, "@", e.Deleted)}); !errors.Is(err, syscall.ENOENT) {
				w.Must(err) // or else it has just expired
			}
		}
		if request.After = page.Last; page.Last.Name == "" {
			return
		}
	}
}
