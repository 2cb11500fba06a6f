package mount

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// errWalkAgain has the kernel start a walk along a path again, and keep the name if it keepsFailedNames.
	// It does so only once, and not for the last name of a mkdir, a rename and the like, which it looks up under the parent's lock.
	errWalkAgain = syscall.ECHILD
	// walkLasts is how long a walk may be held up before its second try.
	walkLasts = time.Second
)

// vacancies spares the mounts that /proc does not show. Any directory may have some beneath it, if it is met by a caller whom /proc does not show.
//
// A check of a moved directory's old name would detach them. So the directory is first set aside (see moves), and the walk is started again.
// Most have no mounts, so unlike a bearer none may cost a call an error. Where it would, the true answer is given after all.
type vacancies struct {
	mu sync.Mutex
	// recent has those of the last walkLasts.
	recent []*vacancy
}

// A vacancy is a place that a directory is leaving. A check of that name that is under way would follow it.
type vacancy struct {
	at   place
	path string
	// over is closed once the stragglers have had their time. That was until ended, which is zero if the directory has stayed.
	over  chan struct{}
	ended time.Time
	// refilled says that something else has been found there, so a walk that was sent back may have gone on to anywhere.
	refilled atomic.Bool
}

// bringUnseen is setAside for a directory that an unseen caller has found in another place.
func (fs *filesystem) bringUnseen(dir alias, parent uint64) {
	if !dir.vacated {
		if v := fs.openVacancy(dir); v != nil {
			fs.leave(v, dir, parent)
			return
		}
	}
	fs.setAside(dir, parent, asideLooks)
}

// spareUnseen is for a look-up that has missed a directory. It reports whether that is being kept from the answer.
func (fs *filesystem) spareUnseen(r *request, dir alias) bool {
	if r.thread() != 0 || dir.roams || !keepsFailedNames() || !fs.exists(r.ctx, dir) {
		return false
	}
	if v := fs.openVacancy(dir); v != nil {
		return fs.leave(v, dir, dir.place.parent) == nil
	}
	v := fs.vacancies.at(dir.place)
	return v != nil && !v.isOver()
}

// openVacancy returns nil if a walk that another has sent back might meet this one too. They take turns, for so long as a step may wait.
func (fs *filesystem) openVacancy(dir alias) *vacancy {
	if !keepsFailedNames() {
		return nil
	}
	for late := time.After(stepPatience); ; {
		path, _ := fs.nodes.path(dir.id)
		v, ahead := fs.vacancies.add(&vacancy{at: dir.place, path: path + "/", over: make(chan struct{})})
		if ahead == nil {
			return v
		}
		select {
		case <-ahead.over:
		case <-late:
			return nil
		}
	}
}

// add returns the vacancy if it was added, or else the one, if any, that it may come after.
func (vs *vacancies) add(v *vacancy) (added, ahead *vacancy) {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	vs.recent = slices.DeleteFunc(vs.recent, func(old *vacancy) bool { return old.isOver() && time.Since(old.ended) > walkLasts })
	for _, old := range vs.recent {
		switch {
		case old.refilled.Load() || strings.HasPrefix(old.path, v.path) || strings.HasPrefix(v.path, old.path):
			return nil, nil
		case !old.isOver():
			return nil, old
		}
	}
	vs.recent = append(vs.recent, v)
	return v, nil
}

// leave sets a directory aside in the parent, and ends its vacancy in time.
func (fs *filesystem) leave(v *vacancy, dir alias, parent uint64) error {
	if err := fs.setAside(dir, parent, asideLooks); err != nil {
		close(v.over)
		return err
	}
	time.AfterFunc(stragglerPause, func() {
		v.ended = time.Now()
		fs.isLocked(v.at.parent) // for spareStraggler
		close(v.over)
	})
	return nil
}

// spareStraggler returns the failure of a look-up that may be the check of a name which a directory has left, if it can be given one.
func (fs *filesystem) spareStraggler(r *request, at place, found bool) error {
	v := fs.vacancies.at(at)
	if v == nil {
		return nil
	}
	if found {
		v.refilled.Store(true)
	}
	if <-v.over; r.ctx.began.Before(v.ended) && fs.unseen.wasClearSince(at.parent, r.ctx.began) {
		return errWalkAgain
	}
	return nil
}

func (vs *vacancies) at(at place) *vacancy {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	for _, v := range slices.Backward(vs.recent) {
		if v.at == at {
			return v
		}
	}
	return nil
}

func (v *vacancy) isOver() bool {
	select {
	case <-v.over:
		return true
	default:
		return false
	}
}
