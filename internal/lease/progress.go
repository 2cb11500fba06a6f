package lease

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
)

var errUnanswered = errors.New("it has yet to finish")

// A progress says what a fence or a listing waits for, so that "paddock status" can. It is guarded by term.mu.
type progress struct {
	began time.Time
	// waitsFor has the last error of each partition whose part in the present step is not done.
	waitsFor map[paddock.Partition]error
}

func (t *term) inControl(work *progress, step func() error) error {
	return t.inPartition(work, paddock.Control, step)
}

func (t *term) inEachPartition(work *progress, step func(paddock.Partition) error) error {
	var group errgroup.Group
	for p := range paddock.Partition(t.DB.Partitions()) {
		group.Go(func() error { return t.inPartition(work, p, func() error { return step(p) }) })
	}
	return group.Wait()
}

func (t *term) inPartition(work *progress, p paddock.Partition, step func() error) error {
	t.mu.Lock()
	if work.waitsFor == nil {
		work.waitsFor = map[paddock.Partition]error{}
	}
	if work.waitsFor[p] == nil {
		work.waitsFor[p] = errUnanswered
	}
	t.mu.Unlock()
	err := step()
	t.mu.Lock()
	defer t.mu.Unlock()
	if work.waitsFor[p] = err; err == nil {
		delete(work.waitsFor, p)
	}
	return err
}

// stuck describes work that has taken longer than it should, and is otherwise empty.
func (p *progress) stuck(after time.Duration) string {
	if len(p.waitsFor) == 0 || time.Since(p.began) < after {
		return ""
	}
	partitions := slices.Sorted(maps.Keys(p.waitsFor))
	return fmt.Sprintf("after %v it waits for partitions %v (partition %d: %v)", time.Since(p.began).Round(time.Second), partitions, partitions[0], p.waitsFor[partitions[0]])
}

// stuck says why the epoch's fence, or the listing of its files, does not end. It is empty if nothing is wrong.
func (t *term) stuck(e paddock.Epoch) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	if tenant := t.tenants[e]; tenant != nil {
		return tenant.fencing.stuck(t.Length / 2)
	}
	switch l := t.listings[e]; {
	case l == nil:
		return ""
	case len(l.setAside) > 0:
		return fmt.Sprintf("%d of the files that it was writing cannot be listed as incomplete (inode %d: %v)", len(l.setAside), l.setAside[0].Item, l.setAside[0].Err)
	default:
		return l.stuck(t.Length)
	}
}
