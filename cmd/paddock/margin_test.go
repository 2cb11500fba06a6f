package main

import (
	"slices"
	"strings"
	"testing"

	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/store"
	"github.com/paddockfs/paddock/internal/store/host"
)

// surveyed returns the status of servers of level 1, which do not name their witnesses. The first three hold the one partition.
func surveyed(metas, blocks, behind, down []string) *status {
	s, config := &status{Leader: "meta1", views: host.Views{}}, &cluster.Config{}
	view := store.Status{Partitions: []store.PartitionStatus{{Replicas: metas[:3]}}}
	for _, name := range slices.Concat(metas, blocks) {
		server := serverStatus{Name: name, Addr: name, Role: cluster.RoleBlock, Up: !slices.Contains(down, name)}
		if slices.Contains(blocks, name) {
			config.Block = append(config.Block, cluster.Server{Name: name, Addr: name, Domain: name})
		} else {
			server.Role = cluster.RoleMeta
			view.Members = append(view.Members, store.MemberStatus{Name: name, Addr: name, Up: server.Up, CatchingUp: slices.Contains(behind, name)})
		}
		s.Servers = append(s.Servers, server)
	}
	for _, m := range view.Members {
		if m.Up {
			s.views[m.Addr] = new(view)
		}
	}
	assumeSeats(s.views, config)
	return s
}

func TestTheMarginCountsOnlyServersThatHaveCaughtUpAndCanAttest(t *testing.T) {
	const two, five = "block1 block2", "block1 block2 block3 block4 block5"
	for _, row := range []struct {
		metas        int
		blocks       string
		behind, down string
		dataFailures int
		spareCopies  string
		want         string
	}{
		{4, two, "", "", 1, two, "1 more failure, and metadata 1; it is safe to stop any one server"},
		{4, two, "meta3", "", 0, "block2", "0 more failures, and metadata 0; it is safe to stop any one server but meta1, meta2, block1"},
		{4, two, "meta3", "meta2 meta4", 0, "", "0 more failures, and metadata 0; it is safe to stop no server"},
		{3, five, "", "block1 block2 block3", 1, five, "1 more failure, and metadata 0; it is safe to stop any one server but meta1, meta2, meta3"},
		{3, five, "", "meta3 block1", 1, five, "1 more failure, and metadata 0; it is safe to stop any one server but meta1, meta2"},
		{3, five, "", "meta3 block1 block2", 1, five, "0 more failures, and metadata 0; it is safe to stop no server"},
	} {
		metas := []string{"meta1", "meta2", "meta3", "meta4"}[:row.metas]
		s := surveyed(metas, strings.Fields(row.blocks), strings.Fields(row.behind), strings.Fields(row.down))
		var got strings.Builder
		s.marginWith(&arena.Margin{Failures: row.dataFailures, SafeToStop: strings.Fields(row.spareCopies)}).describe(&got)
		if got.String() != "Margin: file data survives "+row.want+"\n" {
			t.Errorf("with %+v, status says %q", row, got.String())
		}
	}
}

func TestNoWitnessIsSafeToStopBesideServersWhoseSeatsCanOnlyBeGuessed(t *testing.T) {
	blocks := []string{"block1", "block2", "block3"}
	s := surveyed(strings.Fields("meta1 meta2 meta3 meta4 meta5 meta6"), blocks, nil, strings.Fields("meta3 meta6 block3"))
	if m := s.marginWith(&arena.Margin{Failures: 1, SafeToStop: blocks}); len(m.SafeToStop) > 0 {
		t.Errorf("%v are called safe to stop", m.SafeToStop)
	}
}

func TestTheLastRouteToABlockServerIsNeededThoughNoWitnessIs(t *testing.T) {
	metas, blocks := strings.Fields("meta1 meta2 meta3 meta4 meta5"), []string{"block1", "block2", "block3"}
	s := surveyed(metas, blocks, nil, nil)
	for _, name := range metas[:4] {
		s.views[name].Detoured = blocks[:1]
	}
	if m := s.marginWith(&arena.Margin{Failures: 1, SafeToStop: blocks}); !slices.Equal(m.Needed, metas[4:]) {
		t.Errorf("%v are called needed", m.Needed)
	}
}

func TestTheMarginCountsAWitnessOnlyWhileSomeServerHasARouteToIt(t *testing.T) {
	metas, blocks := []string{"meta1", "meta2", "meta3"}, []string{"block1", "block2", "block3"}
	for cutOff, want := range map[string]string{
		"meta3":       "and metadata 1; it is safe to stop any one server\n",
		"meta2 meta3": "and metadata 0; it is safe to stop any one server but meta1\n",
	} {
		s := surveyed(metas, blocks, nil, nil)
		for _, name := range strings.Fields(cutOff) {
			s.views[name].Detoured = blocks
		}
		var got strings.Builder
		if s.marginWith(&arena.Margin{Failures: 1, SafeToStop: blocks}).describe(&got); !strings.HasSuffix(got.String(), want) {
			t.Errorf("with %s on detours, status says %q", cutOff, got.String())
		}
	}
}
