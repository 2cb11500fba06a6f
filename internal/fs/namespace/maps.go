package namespace

import (
	"fmt"
	"slices"
	"syscall"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// Programs that share a map take it that a store outlasts its process, as on one machine. SQLite keeps the index of its log so, and
// rebuilds that only if nobody has a lock on it. But a node takes its unpublished stores with it. So the file's record notes
// that they may be lost, and no lock is granted until all who had one then have let go, and the next user starts afresh.

var errTorn = fmt.Errorf("stores to a map of the file were lost, and it still has locks from before that: %w", syscall.EIO)

// NoteMap records that the caller's exclusive delegation may guard stores from now on. If a fenced epoch has that instead, its stores are lost.
// A new user has yet to show that it takes turns. Once stores are lost, HandedOver tells of those, and stays.
func (c *Call) NoteMap(r *api.DelegateRequest) (*api.Attr, error) {
	file, err := loadFile(c.Tx, r.Inode)
	if err != nil {
		return nil, err
	}
	if file.forfeitIfVoid(c.Tx); file.Writer == r.ID.Epoch && (!file.guardsStores() || file.HandedOver && !file.Torn) {
		file.Mapped, file.WriterUnmapped, file.HandedOver = true, false, file.HandedOver && file.Torn
		file.save(c.Tx)
	}
	return file.attr(), nil
}

// forfeit ends an exclusive delegation whose holder may not have published everything.
func (n node) forfeit(tx kv.Tx) {
	if n.guardsStores() {
		n.tear()
	}
	n.clearWriter(tx)
}

func (n node) guardsStores() bool { return n.Mapped && n.Writer != 0 && !n.WriterUnmapped }

func (n node) tear() { n.LostStores, n.Torn = n.LostStores+1, true }

// noteHandover comes with the change of a lock, so that its next holder cannot miss it, and before the locks are saved.
func noteHandover(tx kv.Tx, r *api.SetLockRequest) {
	if r.Handover == api.NoHandover {
		return
	}
	file, err := loadFile(tx, r.Inode)
	if err != nil {
		return
	}
	handedBack := r.Handover == api.StoresPublished && file.Mapped && file.Writer == 0
	turns := file.Turns
	for _, held := range locksOn(tx, r.Inode) {
		if sameOwner(held, r.Lock) && overlap(held, r.Lock) {
			held.First = max(held.First, r.Lock.First)
			turns = turns.With(held)
		}
	}
	switch {
	case !handedBack && (file.Writer != r.ID.Epoch || !file.guardsStores()):
		return
	case r.Handover == api.StoresLost:
		file.tear()
	case r.Handover == api.StoresWithheld && !file.Withheld:
		file.HandedOver, file.Withheld = false, true
	case r.Handover == api.StoresPublished && (!file.HandedOver || turns != file.Turns) && !file.Torn:
		file.HandedOver, file.Withheld, file.Turns = true, false, turns
	default:
		return
	}
	file.save(tx)
}

func (n node) forfeitIfVoid(tx kv.Tx) {
	if n.guardsStores() && StandingOf(tx, n.id.Partition(), n.Writer).Fenced {
		n.forfeit(tx)
	}
}

// admitLock is for a lock that no other is in the way of.
func (n node) admitLock(tx kv.Tx, joins bool) error {
	if n.forfeitIfVoid(tx); !n.Torn {
		return nil
	}
	isLive := func(lock schema.Lock) bool { return !StandingOf(tx, n.id.Partition(), lock.Epoch).Fenced }
	if joins || slices.ContainsFunc(locksOn(tx, n.id), isLive) {
		return errTorn
	}
	n.Torn, n.Withheld = false, n.Withheld && n.Writer != 0
	n.save(tx)
	return nil
}
