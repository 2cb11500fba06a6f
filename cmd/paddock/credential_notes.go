package main

import (
	"os"
	"path/filepath"

	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/credential"
)

// Each name's latest revocation is noted beside its credential, since the servers' own copies go back with their disks.
// A note is signed, so it may be copied to any server.

func noteRevocation(config *cluster.Config, revocation credential.Revocation) error {
	path := config.RevocationPath(revocation.Name)
	if readRevocation(path).Before >= revocation.Before {
		return nil
	}
	text, err := revocation.MarshalMsg(nil)
	if err != nil {
		return err
	}
	return cluster.WriteFile(path, text, 0o644)
}

// readRevocation returns one that ends nothing if there is no note that can be read.
func readRevocation(path string) (noted credential.Revocation) {
	if text, err := os.ReadFile(path); err == nil {
		if _, err := noted.UnmarshalMsg(text); err == nil {
			return noted
		}
	}
	return credential.Revocation{}
}

// learnNotedRevocations takes them one at a time, so that a bad note hides no other.
func (s *server) learnNotedRevocations() {
	paths, _ := filepath.Glob(s.config.RevocationPath("*"))
	for _, path := range paths {
		if err := s.network.Learn([]credential.Revocation{readRevocation(path)}); err != nil {
			s.log.Warn("could not take up a revocation for good", "file", path, "err", err)
		}
	}
}
