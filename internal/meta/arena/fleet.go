package arena

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/net/witness"
	"github.com/paddockfs/paddock/internal/wait"
)

// probePause is the time between two probes of a block server. The leader asks,
// and is not told, because what matters is whether its own calls get through.
const probePause = 500 * time.Millisecond

var (
	errForeign   = fmt.Errorf("its disk is from another founding of this filesystem: %w", syscall.EXDEV)
	errCrashLoop = errors.New("it keeps stopping before it has caught up")
)

func (t *term) member(name string) member {
	t.mu.Lock()
	defer t.mu.Unlock()
	if m := t.members[name]; m != nil {
		return *m
	}
	return stranger(name)
}

// fleet returns every member, in the order of their names.
func (t *term) fleet() []member {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.fleetLocked()
}

func (t *term) fleetLocked() (members []member) {
	for _, name := range slices.Sorted(maps.Keys(t.members)) {
		members = append(members, *t.members[name])
	}
	return members
}

// change applies fn to the named member, if there is one.
func (t *term) change(name string, fn func(*member)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if m := t.members[name]; m != nil {
		fn(m)
	}
}

func (t *term) client(m member) *wire.Client { return t.Pool.To(m.record.Addr) }

// reload makes the members match the stored records.
func (t *term) reload(ctx context.Context) error {
	select {
	case t.reloading <- struct{}{}:
		defer func() { <-t.reloading }()
	case <-ctx.Done():
		return ctx.Err()
	}
	records, err := t.readServers(ctx)
	if err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.hostsShared = t.resolveDomains(records)
	maps.DeleteFunc(t.members, func(name string, _ *member) bool { _, kept := records[name]; return !kept })
	for name, record := range records {
		m := t.members[name]
		if m == nil {
			m = &member{name: name, upAt: time.Now(), probeWanted: wait.NewBell()}
			t.members[name] = m
			t.spawn(func() { t.probeLoop(name, m.probeWanted) })
		}
		if record.Orders != m.record.Orders {
			m.empty, m.tidied = false, false
			t.healer.restart(name)
		}
		if m.record.Domain != "" && record.Domain != m.record.Domain {
			m.doubted = true // until the healer has judged its arenas by the new domain
			t.healer.restart(name)
		}
		wasBehind := m.behind()
		// A change whose outcome was unknown may have been stored after all. And the last plan counted all arenas of a server that was behind as at risk.
		if m.record = record; m.behind() != wasBehind {
			t.healer.wanted.Ring()
		}
	}
	return nil
}

// changeServer applies fn to a server's stored record, if there is one. It
// outlasts the pass that calls it, whose successor must begin by knowing the outcome.
func (t *term) changeServer(name string, fn func(*schema.BlockServer)) error {
	err := t.update(t.ctx, func(tx kv.Tx) error {
		if record := getServer(tx, name); record != nil {
			fn(record)
			schema.Put(tx, schema.BlockServerKey(name), record)
		}
		return nil
	})
	return errors.Join(err, t.reload(t.ctx))
}

func (t *term) register(ctx context.Context, request *block.RegisterRequest) (*wire.Empty, error) {
	if t.Store.Origin().Conflicts(witness.Founding(request.Origin)) {
		return nil, errForeign
	}
	if err := t.refuseNamesake(ctx, request); err != nil {
		return nil, err
	}
	err := t.update(ctx, func(tx kv.Tx) error {
		record := getServer(tx, request.Name)
		if record == nil {
			record = &schema.BlockServer{Disk: request.Disk, Owed: true}
		}
		record.Addr, record.Domain, record.DomainGiven = request.Addr, request.Domain, request.DomainGiven
		record.Level = request.Level
		schema.Put(tx, schema.BlockServerKey(request.Name), record)
		return schema.AdmitLevel(tx, request.Level)
	})
	if err == nil {
		err = t.reload(ctx)
	}
	t.change(request.Name, func(m *member) { m.probeWanted.Ring() })
	return nil, err
}

// refuseNamesake keeps a machine that was removed from taking its name back from another, which is running.
func (t *term) refuseNamesake(ctx context.Context, request *block.RegisterRequest) error {
	m := t.member(request.Name)
	if m.record.Addr == "" || m.record.Addr == request.Addr {
		return nil
	}
	if said, err := ask(ctx, t.client(m), block.Describe, &wire.Empty{}); err == nil && said.Name == m.name && said.Disk != request.Disk {
		return fmt.Errorf("another server of that name runs at %s: %w", m.record.Addr, syscall.EEXIST)
	}
	return nil
}

func (t *term) probeLoop(name string, wanted wait.Bell) {
	for t.ctx.Err() == nil && t.member(name).probeWanted == wanted {
		t.probe(t.ctx, name)
		select {
		case <-wanted:
		case <-time.After(probePause):
		case <-t.ctx.Done():
		}
	}
}

func (t *term) probeAll(ctx context.Context) {
	inParallel(t.fleet(), func(_ int, m member) error {
		t.probe(ctx, m.name)
		return nil
	})
}

// describe asks a block server how it is, and fails unless it is fit for use.
func (m *Manager) describe(ctx context.Context, name, addr string) (*block.Description, error) {
	said, err := ask(ctx, m.Pool.To(addr), block.Describe, &wire.Empty{})
	switch {
	case err != nil:
		return nil, err
	case said.Name != name:
		return nil, fmt.Errorf("%s answers at its address", said.Name)
	case m.Store.Origin().Conflicts(witness.Founding(said.Origin)):
		return nil, errForeign
	case said.Stalled:
		return nil, fmt.Errorf("its disk is stalled: %w", paddock.ErrBusy)
	}
	return said, nil
}

// probe asks the server how it is, and tells the healer of any news.
func (t *term) probe(ctx context.Context, name string) {
	askedAt := time.Now()
	said, err := t.describe(ctx, name, t.member(name).record.Addr)
	if err == nil && said.Backup != 0 {
		err = t.revertIfRestored(ctx, name, said.Backup)
	}
	if err == nil {
		err = t.noteRollback(ctx, said)
	}
	var check *endCheck
	if err == nil {
		check, err = t.checkLastWrites(ctx, t.member(name), said)
	}
	if ctx.Err() != nil {
		return
	}
	t.change(name, func(m *member) {
		if askedAt.Before(m.saidAt) {
			return
		}
		before := *m
		if err == nil {
			m.runs.note(said.Boot, said.Boot == m.record.Boot, askedAt, t.Grace)
		}
		if t.isReliedOn(m) {
			m.runs.pardon(askedAt)
		}
		looping := m.runs.looping(t.Grace)
		if looping && err == nil {
			err = errCrashLoop
		}
		if m.saidAt, m.up = askedAt, err == nil; m.up {
			if check != nil && said.Boot != m.said.Boot && !check.isJudged {
				m.uncheckedBoot = said.Boot
			}
			if m.said, m.upAt = *said, askedAt; said.Boot != before.said.Boot {
				m.noteRun(before.said)
			}
		}
		m.overdue = looping || !m.up && time.Since(m.upAt) > t.Grace
		t.notice(before, m, err)
	})
}

// isReliedOn reports whether m may have the only copy of something, since another server's are out of reach or gone.
// Such a server must stay a source however often it restarts. The caller holds the lock.
func (t *term) isReliedOn(m *member) bool {
	for _, other := range t.members {
		replaced := other.up && other.record.Disk != 0 && !other.sameDisk()
		if other != m && !m.empty && !other.empty && (other.lost() || replaced) {
			return true
		}
	}
	return false
}

func (t *term) notice(before member, m *member, whyDown error) {
	first := before.saidAt.IsZero()
	if m.up != before.up || first {
		m.empty, m.turns = false, m.turns+1
		t.healer.wanted.Ring()
	}
	if m.said.Boot != before.said.Boot {
		m.tidied, m.firstToken = !m.behind() && m.record.State == schema.Active, 0 // an earlier leader saw to that
	}
	if len(m.said.Damaged) > len(before.said.Damaged) {
		m.doubted = true
		t.healer.wanted.Ring()
	}
	if m.lost() != before.lost() || m.said.Boot != before.said.Boot {
		t.healer.restart(m.name)
	}
	switch {
	case before.up && !m.up:
		t.Log.Warn("block server is down", "server", m.name, "err", whyDown)
		t.reviewLanes()
	case m.overdue && !before.overdue:
		t.Log.Warn("block server is lost, so its copies will be rebuilt", "server", m.name, "after", t.Grace)
	case m.up && !before.up && before.said.Boot != 0:
		t.Log.Info("block server is back", "server", m.name, "restarted", m.said.Boot != before.said.Boot)
	}
}
