package main

import (
	"os"
	"path/filepath"

	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/net/credential"
)

// Revocations are kept so that they outlast a restart of every server. One server's copy may be missing or damaged,
// since it soon learns them again from the others. A metadata server has a second copy, which no restore takes back.
func (s *server) revocationsPath() string { return filepath.Join(s.data, "revocations") }

func (s *server) loadRevocations(role string) {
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
	s.saveRevocationsApart(s.network.Revocations())
}

func (s *server) saveRevocations(known *credential.Revocations) error {
	s.saveRevocationsApart(known)
	if info, err := os.Stat(s.data); err != nil || !info.IsDir() {
		return err // a raw device has no place for them
	}
	return writeRevocations(s.revocationsPath(), known)
}

func (s *server) saveRevocationsApart(known *credential.Revocations) {
	if s.revocationsApart == "" || len(known.List) == 0 {
		return
	}
	os.Mkdir(filepath.Dir(s.revocationsApart), 0o755) // the write reports a failure
	if err := writeRevocations(s.revocationsApart, known); err != nil {
		s.log.Warn("could not keep the revocations outside this server's data, so a restore may forget them", "err", err)
	}
}

func writeRevocations(path string, known *credential.Revocations) error {
	text, err := known.MarshalMsg(nil)
	if err != nil {
		return err
	}
	return cluster.WriteFile(path, text, 0o600)
}
