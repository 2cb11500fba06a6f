package main

import (
	"strings"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/net/speed"
)

func TestStatusNamesAServerThatIsSlowForItsKind(t *testing.T) {
	s := &status{}
	var readings []*speed.Reading
	for name, sync := range map[string]time.Duration{"meta1": 1, "meta2": 30, "meta3": 1, "block1": 30, "block2": 30} {
		s.Servers = append(s.Servers, serverStatus{Name: name, Role: name[:len(name)-1], Up: true})
		readings = append(readings, &speed.Reading{Sync: speed.Delay{Median: sync * time.Millisecond, Worst: sync * time.Millisecond}})
	}
	s.Servers = append(s.Servers, serverStatus{Name: "block3", Role: cluster.RoleBlock})
	s.noteSlowServers(append(readings, nil))
	var said strings.Builder
	if s.describe(&said, false); strings.Count(said.String(), "is slow") != 1 || !strings.Contains(said.String(), "meta2 is slow beside the others: its disk takes 30ms") {
		t.Errorf("it says %s", &said)
	}
}
