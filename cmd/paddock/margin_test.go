package main

import (
	"strings"
	"testing"

	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/meta/arena"
)

func TestTheMarginCountsOnlyServersThatHaveCaughtUp(t *testing.T) {
	s := &status{Leader: "meta1", Partitions: []partitionStatus{{Replicas: []string{"meta1", "meta2", "meta3"}}}}
	for _, name := range []string{"meta1", "meta2", "meta3", "meta4"} {
		s.Servers = append(s.Servers, serverStatus{Name: name, Role: cluster.RoleMeta, Up: true})
	}
	s.Servers = append(s.Servers, serverStatus{Name: "block1", Role: cluster.RoleBlock, Up: true}, serverStatus{Name: "block2", Role: cluster.RoleBlock, Up: true})
	expect := func(data arena.Margin, want string) {
		t.Helper()
		var got strings.Builder
		if s.marginWith(&data).describe(&got); got.String() != "Margin: file data survives "+want+"\n" {
			t.Errorf("status says %q, and not %q", got.String(), want)
		}
	}
	expect(arena.Margin{Failures: 1, SafeToStop: []string{"block1", "block2"}}, "1 more failure, and metadata 1; it is safe to stop any one server")
	s.Servers[2].CatchingUp = true
	expect(arena.Margin{SafeToStop: []string{"block2"}}, "0 more failures, and metadata 0; it is safe to stop any one server but meta1, meta2, block1")
	s.Servers[1].Up, s.Servers[3].Up = false, false
	expect(arena.Margin{}, "0 more failures, and metadata 0; it is safe to stop no server")
}
