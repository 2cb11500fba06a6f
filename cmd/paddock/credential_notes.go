package main

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/net/credential"
)

// Each name's latest revocation is noted beside its credential, since the servers' own copies go back with their disks.
// A note is signed, so it may be copied to any server.

func noteRevocation(config *cluster.Config, revocation credential.Revocation) error {
	path := config.RevocationPath(revocation.Name)
	if noted, _ := readRevocation(path); noted.Before >= revocation.Before {
		return nil
	}
	text, err := revocation.MarshalMsg(nil)
	if err != nil {
		return err
	}
	return cluster.WriteFile(path, text, 0o644)
}

// lastDate returns the latest that is noted of a name's credentials and revocations. The clock may have been ahead then.
func lastDate(config *cluster.Config, name string) (last time.Time, isIssueNoted bool) {
	revocation, _ := readRevocation(config.RevocationPath(name))
	text, _ := os.ReadFile(config.IssuePath(name))
	issued, err := strconv.ParseInt(string(text), 10, 64)
	if err != nil {
		issued = 0
	}
	return time.Unix(0, max(issued, revocation.Before)), err == nil
}

// noteIssue outlasts the credential's file, which may be moved to its holder.
func noteIssue(config *cluster.Config, name string) error {
	issued, err := credential.Load(config.CredentialPath(name))
	if err != nil {
		return err
	}
	return cluster.WriteFile(config.IssuePath(name), strconv.AppendInt(nil, issued.Issued.UnixNano(), 10), 0o600)
}

func isNotedAsRevoked(config *cluster.Config, kept credentialStatus) bool {
	noted, _ := readRevocation(config.RevocationPath(kept.Name))
	return kept.issued.UnixNano() < noted.Before
}

// readRevocation returns one that ends nothing if it fails.
func readRevocation(path string) (noted credential.Revocation, _ error) {
	text, err := os.ReadFile(path)
	if err == nil {
		_, err = noted.UnmarshalMsg(text)
	}
	if err != nil {
		return credential.Revocation{}, err
	}
	return noted, nil
}

// notedRevocationPaths returns none if there is no directory of credentials.
func notedRevocationPaths(config *cluster.Config) ([]string, error) {
	paths, err := pathsOf(config.RevocationPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return paths, err
}

func revokedName(path string) string {
	return strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
}

func verifiedRevocation(network *credential.Network, path string) (credential.Revocation, error) {
	noted, err := readRevocation(path)
	return noted, cmp.Or(err, network.Verify(noted))
}

// learnNotedRevocations takes them one at a time, so that a bad note hides no other.
func (s *server) learnNotedRevocations() {
	paths, err := notedRevocationPaths(s.config)
	if err != nil {
		s.log.Warn("could not look for notes of revocations", "err", err)
	}
	for _, path := range paths {
		s.learnNotedRevocation(path)
	}
}

// learnNotedRevocation fails closed. A damaged note may have revoked any credential that its name has had until now.
func (s *server) learnNotedRevocation(path string) {
	noted, err := verifiedRevocation(s.network, path)
	if err != nil {
		s.network.Bar(revokedName(path), time.Now())
		s.log.Error("the note of a revocation is damaged, so this server refuses the name; remove the note, and revoke it again", "file", path, "err", err)
		return
	}
	if err := s.network.Learn([]credential.Revocation{noted}); err != nil {
		s.log.Warn("could not take up a revocation for good", "file", path, "err", err)
	}
}
