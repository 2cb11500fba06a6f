package main

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/paddockfs/paddock/internal/cluster"
)

// inRacks returns a description whose metadata servers are listed rack by rack.
func inRacks(counts ...int) *cluster.Config {
	config := &cluster.Config{Block: []cluster.Server{{Name: "block", Addr: "b:1"}}}
	for rack, count := range counts {
		for i := range count {
			name := fmt.Sprintf("r%d-%d", rack, i)
			config.Meta = append(config.Meta, cluster.Server{Name: name, Addr: name + ":1", Domain: fmt.Sprint("r", rack)})
		}
	}
	return config
}

func applyFlags(config *cluster.Config, flags string) error {
	var shape shapeFlags
	command := &cobra.Command{}
	shape.addFlags(command, 16)
	if err := command.ParseFlags(strings.Fields(flags)); err != nil {
		return err
	}
	return shape.apply(config)
}

func TestEachFixedSetSpansFiveDomains(t *testing.T) {
	config := inRacks(3, 3, 3, 2, 2, 2, 1)
	if err := applyFlags(config, "--sets 3"); err != nil || len(config.Sets) != 3 || config.Partitions != 30 || config.ReplicasGrow {
		t.Fatalf("the description is %+v: %v", config, err)
	}
	for _, set := range config.Sets {
		racks := map[string]bool{}
		for _, name := range set {
			racks[name[:2]] = true
		}
		if len(racks) != 5 {
			t.Errorf("one set is %v", set)
		}
	}
	for _, flags := range []string{"--sets 0", "--sets 3", "--sets 2 --replicas 6", "--sets 2 --replicas 0", "--sets 2 --partitions 1"} {
		if applyFlags(inRacks(7, 2, 2, 2, 2), flags) == nil {
			t.Errorf("%s was accepted", flags)
		}
	}
}

func TestStatusSaysExactlyWhichLossesAreOutlasted(t *testing.T) {
	for _, sets := range [][]string{{"a1 b1 c1 d1 e1", "a2 b2 c2 d2 e2"}, {"a1 b1 c1 d1 e1", "a1 a2 c2 d2 e2"}, {"a1 a2 b1", "c1 d1 e1"}} {
		s := &status{}
		names := strings.Fields("a1 b1 c1 d1 e1 a2 b2 c2 d2 e2")
		for _, name := range names {
			s.Servers = append(s.Servers, serverStatus{Name: name})
		}
		for p := range 4 {
			s.Partitions = append(s.Partitions, partitionStatus{ID: p, Replicas: strings.Fields(sets[p%2])})
		}
		// fewestFatal tries every loss of so many things.
		fewestFatal := func(things int) int {
			fewest := things
			for lost := range uint(1 << things) {
				isLost := func(name string) bool { return lost>>(slices.Index(names, name)%things)&1 == 1 }
				for _, p := range s.Partitions {
					if left := slices.DeleteFunc(slices.Clone(p.Replicas), isLost); 2*len(left) <= len(p.Replicas) {
						fewest = min(fewest, bits.OnesCount(lost))
					}
				}
			}
			return fewest
		}
		said := toleranceOf(s, func(name, _ string) string { return name[:1] })
		if said.Servers != fewestFatal(10)-1 || said.Domains != fewestFatal(5)-1 || len(said.Sets) != 2 || !slices.Equal(said.Sets[1].Partitions, []int{1, 3}) {
			t.Errorf("of %v it says %+v", sets, said)
		}
	}
}
