package main

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/lab/clustertest"
	"github.com/paddockfs/paddock/internal/meta/arena"
)

func TestInitRefusesOrWarnsOfALayoutThatOneFailureWouldBreak(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		meta, block string
		refused     bool
		says        string
	}{
		{"m:1", "a:1,a:2", true, "failure domains"},
		{"m:1", "a:1@rack,b:1@rack", true, "failure domains"},
		{"m:1", "a:1", false, "only one copy"},
		{"m:1", "127.0.0.1:1,127.0.0.1:2", false, "share one failure domain"},
		{"m:1,m:2,n:1", "a:1,b:1", false, "meta1 and meta2 share"},
		{"m:1,n:1@rack,o:1@rack", "a:1,b:1", false, "meta2 and meta3 share"},
		{"m:1,m:2,n:1,n:2,o:1", "a:1,a:2,b:1", false, ""},
		{"m:1", "a:1@block1,a:2@block2", false, ""},
		{"m:1", "a:1@disk1,a:2@disk2", false, ""},
	} {
		result := clustertest.Run(t, "init", "--dir", filepath.Join(t.TempDir(), "new"), "--meta", test.meta, "--block", test.block)
		needless := test.says == "" && strings.Contains(result.Stderr, "Warning")
		if (result.Code != 0) != test.refused || !strings.Contains(result.Stderr, test.says) || needless {
			t.Errorf("%+v: exit status %d, and it said: %s", test, result.Code, result.Stderr)
		}
	}
}

func TestStatusNamesAFailureDomainThatIsReliedOn(t *testing.T) {
	server := func(domain, state string, up bool) arena.ServerStatus {
		return arena.ServerStatus{Domain: domain, State: state, Up: up, Writable: up && state == "active"}
	}
	a, b := server("a", "active", true), server("b", "active", true)
	for _, test := range []struct {
		blocks      []arena.ServerStatus
		hostsShared bool
		metaAddr    string
		says        string
	}{
		{[]arena.ServerStatus{a, b}, false, "o:1", ""},
		{[]arena.ServerStatus{a, a}, false, "o:1", "No file can be written"},
		{[]arena.ServerStatus{a, server("b", "draining", true), server("c", "active", false)}, false, "o:1", "No file can be written"},
		{[]arena.ServerStatus{a, b}, true, "o:1", "too few hosts"},
		{[]arena.ServerStatus{a, b}, false, "n:2", "lose their majority with the failure domain n"},
	} {
		s := &status{
			fleet:      &arena.Status{Copies: 2, Servers: test.blocks, HostsShared: test.hostsShared},
			Partitions: []partitionStatus{{Leader: "meta1", Replicas: []string{"meta1", "meta2", "meta3"}}},
			Servers: []serverStatus{
				{Name: "meta1", Addr: "m:1", Up: true}, {Name: "meta2", Addr: "n:1", Up: true}, {Name: "meta3", Addr: test.metaAddr, Up: true},
			},
		}
		c := &console{config: &cluster.Config{Path: filepath.Join(t.TempDir(), cluster.ConfigName)}}
		c.diagnose(s, nil)
		if said := strings.Join(s.Problems, " "); !strings.Contains(said, test.says) || test.says == "" && said != "" {
			t.Errorf("%+v: got %q", test, said)
		}
	}
}

func TestAClusterOnOneLoopbackAddressIsNotToldThatItHasOneHost(t *testing.T) {
	s := &status{
		fleet:      &arena.Status{HostsShared: true},
		Partitions: []partitionStatus{{Leader: "meta1", Replicas: []string{"meta1", "meta2", "meta3"}}},
		Servers: []serverStatus{
			{Name: "meta1", Addr: "127.0.0.2:1", Up: true}, {Name: "meta2", Addr: "127.0.0.2:2", Up: true}, {Name: "meta3", Addr: "127.0.0.2:3", Up: true},
		},
	}
	c := &console{config: &cluster.Config{Path: filepath.Join(t.TempDir(), cluster.ConfigName)}}
	if c.diagnose(s, nil); len(s.Problems) > 0 {
		t.Errorf("got %q", s.Problems)
	}
}
