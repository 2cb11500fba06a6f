package main

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/paddockfs/paddock/internal/cluster"
)

func TestANoteOfARevocationThatCannotBeReadIsReported(t *testing.T) {
	for _, dir := range []string{"farm", "farm[a]"} {
		var logged strings.Builder
		var s server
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
