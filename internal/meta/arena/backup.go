package arena

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/store"
)

var errReverting = errors.New("its disk is going back to the backup that was restored")

// revertIfRestored fails if the server's disk is from the backup that the metadata was restored from, and has that
// disk go back to the same moment. What it says of later times cannot be trusted, since it was copied as it changed.
func (t *term) revertIfRestored(ctx context.Context, name string, pinned uint64) error {
	if pinned != t.restored {
		return nil
	}
	if !t.Store.IsLed(ctx) { // the pin is needed if the restore was cut short
		return errReverting
	}
	err := t.update(ctx, func(tx kv.Tx) error {
		schema.MetSinceRestore(name).Set(tx, paddock.Control, int64(pinned))
		return nil
	})
	if err == nil {
		_, err = ask(ctx, t.client(t.member(name)), block.Revert, &block.Pinned{Backup: pinned})
	}
	return errors.Join(errReverting, err)
}

// missedRestore reports, once, whether the server holds data and did not go back with the metadata to a backup.
// Its disk is then of some other moment, though it may be no witness, and so have nothing to show for that.
func missedRestore(tx kv.Tx, said *block.Description) bool {
	restored, met := int64(store.RestoredBackup(tx)), schema.MetSinceRestore(said.Name)
	if restored == 0 || met.Read(tx, paddock.Control) == restored {
		return false
	}
	met.Set(tx, paddock.Control, restored)
	record := getServer(tx, said.Name)
	return said.UsedBytes > 0 && (record == nil || record.Boot == 0) // one that has caught up since was judged then
}

func (t *term) readRestored(tx kv.Tx) error {
	t.restored = store.RestoredBackup(tx)
	return nil
}

// A Running is one run of a block server.
type Running struct {
	Name, Addr string
	Boot       uint64
}

// A Fleet is the block servers as the leader saw them at one moment.
type Fleet struct {
	Up []Running
	// Short is the most whole copies that any arena lacks. CheckHasAll sets it.
	Short   int
	term    *term
	members map[string]member
}

// Fleet asks every block server how it is. Only the control partition's leader can.
func (m *Manager) Fleet(ctx context.Context) (*Fleet, error) {
	t := m.term.Load()
	if t == nil {
		return nil, paddock.ErrNotLeader
	}
	t.probeAll(ctx)
	f := &Fleet{term: t, members: map[string]member{}}
	for _, m := range t.fleet() {
		f.members[m.name] = m
		if m.up {
			f.Up = append(f.Up, Running{m.name, m.record.Addr, m.said.Boot})
		}
	}
	return f, nil
}

// CheckHasAll fails if some data may be only on a disk that no running server has.
func (f *Fleet) CheckHasAll(ctx context.Context) error {
	var lacking error
	err := f.term.scan(ctx, schema.Arenas, func(k kv.Key, value []byte) {
		id, record := schema.Number[paddock.ArenaID](k, 0), schema.Decoded[schema.Arena](value)
		if record == nil {
			lacking = fmt.Errorf(`arena %d has a record that needs "paddock fsck --repair"`, id)
			return
		}
		if len(record.In(schema.Unproved)) > 0 && len(record.In(schema.Whole, schema.Behind, schema.Suspect)) == 0 {
			lacking = fmt.Errorf(`no copy of arena %d, on %s, has been found whole; mount the right disks, or do as "paddock status" says`, id, strings.Join(record.Listed(), " or "))
		}
		f.Short = max(f.Short, f.term.Copies-len(f.wholeCopies(record)))
		for _, name := range f.reliedOn(record) {
			if m := f.members[name]; !m.up {
				lacking = fmt.Errorf("%s is down, and no other server is known to have all of arena %d", m.name, id)
			} else if !m.sameDisk() {
				lacking = fmt.Errorf("%s is not on the disk that it had, and no other server is known to have all of arena %d", m.name, id)
			} else if m.behind() { // it may be on an older copy of its disk
				lacking = fmt.Errorf("%s is still catching up, and no other server is known to have all of arena %d", m.name, id)
			}
		}
	})
	return errors.Join(err, lacking)
}

func (f *Fleet) wholeCopies(record *schema.Arena) []string {
	return slices.DeleteFunc(slices.Sorted(slices.Values(record.In(schema.Whole))), func(name string) bool { return !f.members[name].whole() })
}

// reliedOn returns the servers that the arena needs. Any copy that is known to be whole will do. If none is, each may have what the others lack.
func (f *Fleet) reliedOn(record *schema.Arena) (names []string) {
	if whole := f.wholeCopies(record); len(whole) > 0 {
		return whole[:1]
	}
	for _, name := range record.Servers() {
		if m, known := f.members[name]; known && m.record.State != schema.Abandoned {
			names = append(names, name)
		}
	}
	return names
}

// MayNeed reports whether some arena may have had a copy on one of the missing servers, and none on those that are present.
// Short is what the Fleet had when the backup began.
func (f *Fleet) MayNeed(missing []string, present map[string]bool, short int) bool {
	leftOut := 0
	for name, m := range f.members {
		if !slices.Contains(missing, name) && !present[name] && m.record.State != schema.Abandoned {
			leftOut++
		}
	}
	return len(missing) > 0 && len(missing)+max(leftOut, short) >= f.term.Copies
}

// CheckUnchanged fails if a server that is not among Up may have been given data since.
func (f *Fleet) CheckUnchanged() error {
	for _, m := range f.term.fleet() {
		if then, known := f.members[m.name]; !known || !then.up && m.turns != then.turns {
			return fmt.Errorf("%s has just come up", m.name)
		}
	}
	return nil
}
