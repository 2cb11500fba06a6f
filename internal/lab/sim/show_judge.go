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
)

// judge takes everything out of the trash, and then ends the show. Each save that was confirmed by a time must be in
// exactly one file, unless it was deleted and its time in the trash is up. No file may have any other bytes.
func (w *show) judge(confirmedBy time.Time) {
	time.Sleep(grant.Window(w.Shape.Lease)) // an impatient mount would not wait for what the dead had cached
	found := map[string]paddock.Inode{}
	w.gather(showDir, found)
	for label, v := range w.saves {
		mayBeGone := !v.endangered.IsZero() && time.Since(v.endangered) >= w.keep
		if found[label] == 0 && !v.confirmed.IsZero() && v.confirmed.Before(confirmedBy) && !mayBeGone {
			w.Errorf("%s, in %s, is lost", label, v.shot)
		}
	}
	w.log.Info("JUDGED THE SHOW", "saves", len(w.saves), "found", len(found))
	w.CheckTotals(showDir)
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
