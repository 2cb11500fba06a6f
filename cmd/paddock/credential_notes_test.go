package main

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/net/credential"
	"github.com/paddockfs/paddock/internal/net/wire"
)

func TestANoteOfARevocationThatCannotBeReadIsReported(t *testing.T) {
	for _, dir := range []string{"farm", "farm[a]"} {
		var logged strings.Builder
		var s server
		s.network = loneNetwork(t)
		s.config = &cluster.Config{Path: filepath.Join(t.TempDir(), dir, cluster.ConfigName)}
		s.log = slog.New(slog.NewTextHandler(&logged, nil))
		if s.learnNotedRevocations(); logged.Len() > 0 {
			t.Errorf("with no notes, the server said %s", &logged)
		}
		note := s.config.RevocationPath("stolen")
		must(t, os.MkdirAll(filepath.Dir(note), 0o700))
		must(t, os.WriteFile(note, nil, 0o600))
		if s.learnNotedRevocations(); !strings.Contains(logged.String(), note) {
			t.Errorf("in %s, the server said %q", dir, &logged)
		}
	}
}

func loneNetwork(t *testing.T) *credential.Network {
	authority, err := credential.NewAuthority("farm")
	must(t, err)
	text, err := authority.Issue(wire.Peer{Name: "meta1", Role: paddock.RoleServer}, time.Hour)
	must(t, err)
	path := filepath.Join(t.TempDir(), "meta1.pem")
	must(t, os.WriteFile(path, text, 0o600))
	network, err := credential.NewNetwork(path)
	must(t, err)
	return network
}
