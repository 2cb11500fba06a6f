package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/net/credential"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/net/witness"
	"github.com/paddockfs/paddock/internal/store"
	"github.com/paddockfs/paddock/internal/store/disk"
)

// Revocations are kept so that they outlast a restart of every server. One server's copy may be missing or damaged,
// since it soon learns them again from the others. A metadata server has a second copy, which no restore takes back.
func (s *server) revocationsPath() string { return filepath.Join(s.data, "revocations") }

// loadRevocations refuses a metadata server that cannot keep notes, since any copy of its disk would pass for the original. On a full disk the store waits for room.
func (s *server) loadRevocations(role string) error {
	if role == cluster.RoleMeta {
		s.revocationsApart = s.config.HeardRevocationsPath(s.name)
	}
	for _, path := range []string{s.revocationsPath(), s.revocationsApart} {
		var known credential.Revocations
		if text, err := os.ReadFile(path); err == nil {
			if _, err := known.UnmarshalMsg(text); err == nil {
				s.network.Learn(known.List)
			}
		}
	}
	if err := s.saveRevocationsApart(s.network.Revocations()); err != nil && !disk.IsFull(err) {
		return fmt.Errorf("a metadata server needs the directory %s for its notes; make that, and let the server write to it: %w", filepath.Dir(s.revocationsApart), err)
	}
	return nil
}

func (s *server) saveRevocations(known *credential.Revocations) error {
	if info, err := os.Stat(s.data); err != nil || !info.IsDir() {
		return errors.Join(s.saveRevocationsApart(known), err) // a raw device has no place for them
	}
	return errors.Join(s.saveRevocationsApart(known), writeRevocations(s.revocationsPath(), known))
}

func (s *server) saveRevocationsApart(known *credential.Revocations) error {
	if s.revocationsApart == "" {
		return nil
	}
	s.config.MakeNotesDir()
	return writeRevocations(s.revocationsApart, known)
}

func writeRevocations(path string, known *credential.Revocations) error {
	text, err := known.MarshalMsg(nil)
	if err != nil {
		return err
	}
	return cluster.WriteFile(path, text, 0o600)
}

// forgets removes the operator's file, so that it counts once, and is in no later backup.
func (s *server) forgets() bool {
	return os.Remove(filepath.Join(s.data, credential.ForgetFile)) == nil
}

// admit keeps callers out while the server may have forgotten a revocation. An administrator's credential can mount too, and begins by joining.
func (s *server) admit(peer wire.Peer, method uint16) error {
	// A block server is a witness for blank metadata servers, which can vouch for nothing. It has had two of their lists by then.
	if s.network.Wary && method == witness.ExchangeID {
		return nil
	}
	if err := s.network.CheckCleared(method); err != nil {
		return err
	}
	if peer.Role == paddock.RoleMount || peer.Role == paddock.RoleAdmin && method == api.Join.ID {
		return s.network.CheckComplete()
	}
	return nil
}

// A storeRegister takes a metadata server's revocations for complete unless its notes have a gap.
type storeRegister struct{ *store.Store }

// Completeness implements credential.Register.
func (r storeRegister) Completeness() credential.Completeness {
	gap := r.Gap()
	c := credential.Completeness{Known: gap.Judged, Complete: gap.Judged && !gap.Open, Incarnation: gap.Incarnation}
	switch {
	case !gap.Read:
		c.Footing = credential.Unread
	case !gap.Open:
		c.Footing = credential.Sound
	case !gap.Blank:
		c.Footing = credential.Doubtful
	case gap.Judged:
		c.Footing = credential.NoRecord
	default:
		c.Footing = credential.Blank
	}
	return c
}

// Complete implements credential.Register.
func (r storeRegister) Complete(incarnation uint64) { r.CloseGap(incarnation) }
