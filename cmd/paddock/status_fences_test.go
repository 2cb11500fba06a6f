package main

import (
	"strings"
	"testing"

	"github.com/paddockfs/paddock/internal/cluster"
)

func TestStatusNamesAStuckFenceAndItsError(t *testing.T) {
	for _, state := range []string{stateFencing, stateFenced} {
		s := &status{Leader: "meta1", Mounts: []mountStatus{{Name: "sound", State: state}, {Name: "render7", State: state, Stuck: "inode 9: damaged data"}}}
		(&console{config: &cluster.Config{}}).diagnose(s, nil)
		var said strings.Builder
		s.describe(&said, false)
		if first, _, _ := strings.Cut(said.String(), "\n"); !strings.Contains(first, "The fence of render7 is") || !strings.Contains(first, "inode 9: damaged data") {
			t.Errorf("status says %q", said.String())
		}
	}
}
