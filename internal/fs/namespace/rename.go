package namespace

import (
	"fmt"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// Rename is renameat2(2).
func (c *Call) Rename(r *api.RenameRequest) (*api.Affected, error) {
	if r.Flags != 0 && r.Flags != unix.RENAME_NOREPLACE && r.Flags != unix.RENAME_EXCHANGE {
		return nil, syscall.EINVAL
	}
	from, to, err := c.findBoth(r)
	if err != nil {
		return nil, err
	}
	source, err := c.occupant(from)
	if err != nil {
		return nil, err
	}
	if r.Source != 0 && r.Source != source.id {
		return nil, syscall.ESTALE
	}
	if to.entry == nil && r.Flags != unix.RENAME_EXCHANGE {
		return c.move(from, to, source, r)
	}
	target, err := c.occupant(to)
	switch {
	case err != nil:
		return nil, err
	case r.Flags == unix.RENAME_NOREPLACE:
		return nil, syscall.EEXIST
	case target.id == source.id && r.AsReplacement:
		return affected(), c.checkReplacement(source)
	case target.id == source.id:
		if err := c.checkBelief(to, r.Believed); err != nil {
			return nil, err
		}
		return affected(), nil
	case r.Flags == unix.RENAME_EXCHANGE:
		return c.exchange(from, to, source, target)
	}
	return c.replace(from, to, source, target, r)
}

func (c *Call) findBoth(r *api.RenameRequest) (from, to place, err error) {
	if from, err = c.find(r.FromDir, r.FromName); err != nil {
		return from, to, err
	}
	if r.ToDir == r.FromDir {
		to, err = c.findIn(from.dir, r.ToName)
	} else {
		to, err = c.find(r.ToDir, r.ToName)
	}
	return from, to, err
}

func (c *Call) move(from, to place, source node, r *api.RenameRequest) (*api.Affected, error) {
	if err := firstOf(
		c.checkNoLoop(from, to, source),
		c.mayVacate(from, source, source.IsDir()),
		c.mayFill(to),
		c.mayReparent(from, to, source),
	); err != nil {
		return nil, err
	}
	if err := firstOf(c.checkComplete(false, source), c.mayEnter(from, to, source), c.checkBelief(to, r.Believed)); err != nil {
		return nil, err
	}
	c.relink(from, to, source)
	return c.finishRename(from, to, source), nil
}

func (c *Call) replace(from, to place, source, target node, r *api.RenameRequest) (*api.Affected, error) {
	if err := firstOf(
		c.checkNoLoop(from, to, source),
		c.mayVacate(from, source, source.IsDir()),
		c.mayVacate(to, target, source.IsDir()),
		c.mayReparent(from, to, source),
		c.checkEmpty(target),
	); err != nil {
		return nil, err
	}
	if err := firstOf(c.checkComplete(true, source), c.mayEnter(from, to, source), c.checkBelief(to, r.Believed)); err != nil {
		return nil, err
	}
	c.discard(to, target, schema.Replaced)
	c.relink(from, to, source)
	return c.finishRename(from, to, source, target), nil
}

func (c *Call) exchange(from, to place, source, target node) (*api.Affected, error) {
	if err := firstOf(
		c.checkNoLoop(from, to, source),
		c.checkNoLoop(to, from, target),
		c.mayVacate(from, source, source.IsDir()),
		c.mayVacate(to, target, target.IsDir()),
		c.mayReparent(from, to, source),
		c.mayReparent(to, from, target),
	); err != nil {
		return nil, err
	}
	if err := firstOf(c.checkComplete(true, source, target), c.mayEnter(from, to, source), c.mayEnter(to, from, target)); err != nil {
		return nil, err
	}
	c.deleteEntry(to, target)
	c.relink(from, to, source)
	target.RenameLink(to.link(), from.link())
	c.moveEntry(to, from, target)
	c.carryGuards(to.dir, from.dir, target)
	return c.finishRename(from, to, source, target), nil
}

// finishRename is given the source first.
func (c *Call) finishRename(from, to place, nodes ...node) *api.Affected {
	c.carryGuards(from.dir, to.dir, nodes[0])
	for _, n := range nodes {
		c.saveNames(n)
	}
	c.stamp(from.dir)
	if to.dir.id != from.dir.id {
		c.stamp(to.dir)
	}
	return affected(nodes...)
}

// mayReparent says whether the caller may change n's "..", if the move would.
func (c *Call) mayReparent(from, to place, n node) error {
	if !n.IsDir() || from.dir.id == to.dir.id {
		return nil
	}
	return access.Check(n.attr(), &c.Caller, access.Write)
}

// mayEnter has the refusals at which a program copies n instead. So they must follow checkComplete.
func (c *Call) mayEnter(from, to place, n node) error {
	if from.dir.id == to.dir.id {
		return c.Headroom.admit(1)
	}
	return firstOf(n.mayLeaveScratch(c.Tx, to.dir), c.Headroom.admit(1))
}

// checkNoLoop refuses to move a directory beneath itself. It reads every
// ancestor of the destination, and moving a directory writes its record, so of
// two moves that would make a loop together, the first to commit spoils the other.
func (c *Call) checkNoLoop(from, to place, n node) error {
	if !n.IsDir() {
		return nil
	}
	seen := map[paddock.Inode]bool{}
	// The source's own directory is not beneath the source, so the walk can stop there.
	for above := to.dir; above.id != paddock.Root && above.id != from.dir.id; {
		if above.id == n.id {
			return syscall.EINVAL
		}
		seen[above.id] = true
		var err error
		if above, err = load(c.Tx, above.parent()); err != nil || seen[above.id] {
			return fmt.Errorf("directory %d is cut off from the root: %w", to.dir.id, paddock.ErrCorrupt)
		}
	}
	return nil
}

// firstOf returns the first refusal. Their order is the order in which Linux checks.
func firstOf(refusals ...error) error {
	for _, err := range refusals {
		if err != nil {
			return err
		}
	}
	return nil
}
