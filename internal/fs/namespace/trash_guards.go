package namespace

import (
	"iter"
	"slices"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// Who could have deleted an entry depends on every directory above it, and a delete reads none of those. So a directory
// that is moved, or given other permissions, remembers what has guarded it so far. That goes on guarding what was deleted meanwhile.

// maxGuards bounds the Inode record. Beyond it, two become one, which also guards the time between them.
const maxGuards = 16

func (n node) guard(until int64) schema.Guard {
	return schema.Guard{From: n.TrashState().GuardedSince, Until: until, Mode: n.Mode, UID: n.UID, GID: n.GID, ACL: n.ACL}
}

// retireGuard comes before a change of n's owners, mode or ACL. The caller saves n.
func (c *Call) retireGuard(n node) {
	if n.IsDir() {
		n.addGuard(n.guard(c.Now))
		n.trashState().GuardedSince = c.Now
	}
}

// carryGuards follows a move of n. The caller saves n.
func (c *Call) carryGuards(from, to, n node) {
	if !n.IsDir() {
		return
	}
	// Any directory below may have a policy of its own.
	mayHaveTrash := n.TrashState().Keep > 0 || c.keptUntil(n) > c.Now || kv.Counter(c.Tx.Get(schema.SubdirectoriesKey(n.id))) > 0
	since := n.TrashState().MovedAt
	for dir := range c.upwardsFrom(from) {
		if dir.id == to.id {
			if since > n.TrashState().MovedAt { // n came below it with a directory that it now leaves
				n.trashState().MovedAt = since
			}
			return
		}
		if dir.id == paddock.Root {
			if mayHaveTrash {
				n.trashState().MovedAt = c.Now
			}
			return
		}
		for _, g := range append(slices.Clip(dir.TrashState().Guards), dir.guard(c.Now)) {
			if g.From = max(g.From, since); g.From <= g.Until {
				n.addGuard(g)
			}
		}
		since = max(since, dir.TrashState().MovedAt)
		if !mayHaveTrash { // it is not worth reading other partitions
			return
		}
	}
}

func (n node) addGuard(g schema.Guard) {
	if g.Mode&0o111 == 0o111 && g.ACL == "" {
		return
	}
	state := n.trashState()
	state.Guards = slices.DeleteFunc(state.Guards, func(old schema.Guard) bool {
		joins := areAlike(old, g) && old.From <= g.Until && g.From <= old.Until
		if joins {
			g = joined(old, g)
		}
		return joins
	})
	if state.Guards = append(state.Guards, g); len(state.Guards) > maxGuards {
		i, j := cheapestToJoin(state.Guards)
		state.Guards[i] = joined(state.Guards[i], state.Guards[j])
		state.Guards = slices.Delete(state.Guards, j, j+1)
	}
}

// upwardsFrom yields dir and the directories above it, deleted or not. Each is read only when it is wanted.
func (c *Call) upwardsFrom(dir node) iter.Seq[node] {
	return func(yield func(node) bool) {
		var err error
		for at, seen := dir, map[paddock.Inode]bool{}; err == nil && !seen[at.id] && yield(at); {
			above := at.parent()
			if seen[at.id] = true; at.unlinked() && at.InTrash() {
				above = at.LastTrashLink().Dir
			}
			at, err = loadDir(c.Tx, above)
		}
	}
}

// A lookIn is one call's view of a directory's trash.
type lookIn struct {
	*Call
	dir    node
	guards []schema.Guard
	isRead bool
}

// maySee fails with ENOENT for an entry that is not the caller's to restore.
func (l *lookIn) maySee(e *schema.TrashEntry, deleted int64) error {
	then, victim := &api.Attr{Mode: e.DirMode, UID: e.DirUID, GID: e.DirGID, ACL: e.DirACL}, &api.Attr{Mode: e.Mode, UID: e.UID, GID: e.GID}
	err := firstOf(access.RemoveEntry(l.dir.attr(), victim, &l.Caller), access.RemoveEntry(then, victim, &l.Caller))
	if err == nil && !access.Owns(victim, &l.Caller) {
		err = l.couldReach(deleted)
	}
	if err != nil && err != paddock.ErrNeedGroups {
		return syscall.ENOENT
	}
	return err
}

func (l *lookIn) couldReach(at int64) error {
	if !l.isRead {
		var since int64
		for dir := range l.upwardsFrom(l.dir) {
			for _, g := range dir.TrashState().Guards {
				if dir.id != paddock.Root {
					g.From = max(g.From, since)
				}
				l.guards = append(l.guards, g)
			}
			since, l.isRead = max(since, dir.TrashState().MovedAt), true
		}
	}
	for _, g := range l.guards {
		if g.From <= at && at <= g.Until {
			if err := mayPass(g, &l.Caller); err != nil {
				return err
			}
		}
	}
	return nil
}

func mayPass(g schema.Guard, caller *api.Caller) error {
	return access.Check(&api.Attr{Mode: g.Mode, UID: g.UID, GID: g.GID, ACL: g.ACL}, caller, access.Search)
}
