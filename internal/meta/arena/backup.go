package arena

import (
	"context"
	"errors"
	"fmt"
	"slices"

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
	_, err := ask(ctx, t.client(t.member(name)), block.Revert, &block.Pinned{Backup: pinned})
	return errors.Join(errReverting, err)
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
	Up      []Running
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

// CheckComplete fails if a server that is down may have something that none of the others has.
func (f *Fleet) CheckComplete(ctx context.Context) error {
	if len(f.Up) == len(f.members) {
		return nil
	}
	var lacking error
	err := f.term.scan(ctx, schema.Arenas, func(k kv.Key, value []byte) {
		id, record := schema.Number[paddock.ArenaID](k, 0), schema.Decoded[schema.Arena](value)
		if record == nil {
			lacking = fmt.Errorf(`arena %d has a record that needs "paddock fsck --repair"`, id)
		} else if name := f.reliedOn(record); name != "" {
			lacking = fmt.Errorf("%s is down, and no other server is known to have all of arena %d", name, id)
		}
	})
	return errors.Join(err, lacking)
}

// reliedOn names a server that is down and that the arena cannot do without, if there is one.
func (f *Fleet) reliedOn(record *schema.Arena) string {
	for _, name := range filled(record) {
		if f.members[name].whole() && !slices.Contains(record.Unproved, name) {
			return ""
		}
	}
	for _, name := range slices.Concat(record.Copies, record.Missed) {
		if m, known := f.members[name]; known && !m.up && m.record.State != schema.Abandoned {
			return name
		}
	}
	return ""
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
