package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/store/host"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// The first attempt stops commits for firstPause at most. Each of the others allows twice as long as the last.
	firstPause = time.Second
	attempts   = 4
	// A replica that has not begun to save its state replicaPatience after the others have finished is left out.
	replicaPatience = 2 * time.Second
	pollPause       = 50 * time.Millisecond
)

func (t *term) begin(ctx context.Context, request *BeginRequest) (*Status, error) {
	err := t.exclusively(ctx, func(ctx context.Context) error {
		switch r, err := t.read(ctx); {
		case err != nil || r.ID != 0 && r.Nonce == request.Nonce:
			return err
		case r.ID != 0:
			return fmt.Errorf("a backup is open already: %w", syscall.EEXIST)
		}
		return t.take(ctx, request.Nonce)
	})
	if err != nil {
		return nil, err
	}
	return t.status(ctx, nil)
}

func (t *term) take(ctx context.Context, nonce int64) (err error) {
	for i := range attempts {
		if err = t.attempt(ctx, nonce, firstPause<<i); err == nil {
			t.Log.Info("a backup has begun")
			return nil
		}
		t.Log.Warn("an attempt at a backup failed", "err", err)
		if i == attempts-1 || !wait.For(ctx, firstPause<<i) {
			break
		}
	}
	return errors.New("no backup was begun: " + err.Error()) // not wrapped, or the caller would go on trying
}

// attempt leaves the parts of a failure to collect.
//
// The disks are pinned while no partition commits. So they have all that the cut names, since a piece is synced before
// it is published, and none of that has been discarded or dropped, since those follow a commit that gives it up.
func (t *term) attempt(ctx context.Context, nonce int64, pause time.Duration) error {
	r := schema.Backup{ID: 1 + rand.Uint64N(1<<52), Nonce: nonce} // JSON has such numbers exactly
	before, err := t.prepare(ctx, r.ID)
	if err != nil {
		return err
	}
	r.Short = before.fleet.Short
	err = t.Store.Cut(ctx, r.ID, pause, func(ctx context.Context) error {
		r.Time = time.Now().UnixNano()
		if err := before.fleet.CheckUnchanged(); err != nil {
			return err
		}
		return each(before.blocks, func(b *blockServer) error { return b.pin(ctx, r.ID) })
	})
	if err != nil {
		return err
	}
	manifest := &host.Manifest{Backup: r.ID, Time: r.Time, Format: paddock.Format}
	after, err := t.awaitSaves(ctx, manifest)
	if err != nil {
		return err
	}
	if err := t.freeOthers(ctx, after); err != nil { // so that a restore has only one to choose
		return err
	}
	if err := after.seal(ctx, manifest); err != nil {
		return err
	}
	for _, m := range after.metas {
		r.Servers = append(r.Servers, m.name)
	}
	for _, b := range before.blocks {
		r.Servers = append(r.Servers, b.Name)
	}
	return t.write(r)
}

// prepare finds what would make the cut fail, before any commit has to wait for that.
func (t *term) prepare(ctx context.Context, backup uint64) (*survey, error) {
	s, err := t.survey(ctx, backup)
	if err != nil {
		return nil, err
	}
	if len(s.blocks) < len(s.fleet.Up) {
		return nil, errors.New("a block server has stopped answering")
	}
	if err := s.fleet.CheckHasAll(ctx); err != nil {
		return nil, err
	}
	return s, t.freeOthers(ctx, s)
}

// awaitSaves fills in the manifest's roster and holders. It fails unless most of each partition's replicas have saved it.
func (t *term) awaitSaves(ctx context.Context, manifest *host.Manifest) (*survey, error) {
	seen := progress{}
	for busyAt := time.Now(); wait.For(ctx, pollPause); {
		roster, err := t.Store.Roster(ctx)
		if err != nil {
			return nil, err
		}
		s := &survey{roster: roster, metas: t.askMetaServers(ctx, roster, manifest.Backup)}
		s.metas = slices.DeleteFunc(s.metas, seen.isStuck)
		if slices.ContainsFunc(s.metas, func(m metaServer) bool { return m.Saving }) {
			busyAt = time.Now()
			continue
		}
		manifest.Roster, manifest.Holders = *roster, s.holders()
		replicas := len(roster.Placement[0])
		fewest := len(slices.MinFunc(manifest.Holders, func(a, b []string) int { return len(a) - len(b) }))
		if fewest < replicas && time.Since(busyAt) < replicaPatience {
			continue
		}
		if 2*fewest <= replicas {
			return nil, s.whyUnsaved()
		}
		s.metas = slices.DeleteFunc(s.metas, func(m metaServer) bool { return len(m.Saved) == 0 })
		return s, nil
	}
	return nil, paddock.Interrupted(ctx)
}

// progress has, for each server, how much it has saved and since when.
type progress map[string]savedSince

type savedSince struct {
	bytes uint64
	time  time.Time
}

// isStuck reports whether the server says that it is saving, and has long written nothing.
func (p progress) isStuck(m metaServer) bool {
	if last, known := p[m.name]; !known || !m.Saving || last.bytes != m.Bytes {
		p[m.name] = savedSince{m.Bytes, time.Now()}
	}
	return time.Since(p[m.name].time) > writeTimeout
}

func (s *survey) holders() [][]string {
	holders := make([][]string, len(s.roster.Placement))
	for _, m := range s.metas {
		for _, p := range m.Saved {
			holders[p] = append(holders[p], m.name)
		}
	}
	return holders
}

func (s *survey) whyUnsaved() error {
	for _, m := range s.metas {
		if m.Failure != "" {
			return fmt.Errorf("%s could not save its partitions: %s", m.name, m.Failure)
		}
	}
	return errors.New("too few metadata servers are up and keeping up")
}

func (s *survey) seal(ctx context.Context, manifest *host.Manifest) error {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	return each(s.metas, func(m *metaServer) error {
		_, err := host.SealBackup.Call(ctx, m.client, manifest)
		return err
	})
}
