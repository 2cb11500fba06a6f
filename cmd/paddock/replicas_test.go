package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/paddockfs/paddock/internal/cluster"
)

func TestTheDefaultShapeOutlastsAnyMinority(t *testing.T) {
	for servers := 1; servers <= 24; servers++ {
		var shape shapeFlags
		shape.addFlags(&cobra.Command{}, 16)
		config := &cluster.Config{Meta: make([]cluster.Server, servers)}
		shape.apply(config) // it refuses the nameless servers only afterwards
		if left := config.Replicas - (servers-1)/2; 2*left <= config.Replicas || config.Replicas > servers || lossLimit(servers, config.Replicas) != "" {
			t.Errorf("%d servers have %d replicas", servers, config.Replicas)
		}
	}
}

func TestStatusSaysHowManyLossesFewerReplicasOutlast(t *testing.T) {
	s := &status{Partitions: []partitionStatus{{Replicas: make([]string, 5)}}, GrowthHeldUp: "meta7 is down"}
	for range 7 {
		s.Servers = append(s.Servers, serverStatus{Role: cluster.RoleMeta})
	}
	if said := s.lossLimit(); !strings.Contains(said, "2 of its 7") || !strings.Contains(said, "meta7 is down") {
		t.Errorf("it says %q", said)
	}
}
