package roster

import (
	"fmt"
	"slices"
	"testing"
)

func servers(n int) (list []Server) {
	for i := range n {
		list = append(list, Server{Name: fmt.Sprint("meta", i+1)})
	}
	return list
}

func checkEven(t *testing.T, r *Roster, replicas int) {
	t.Helper()
	held, led := make([]int, len(r.active())), make([]int, len(r.active()))
	for _, place := range r.Placement {
		if distinct := slices.Compact(slices.Sorted(slices.Values(place))); len(distinct) != replicas {
			t.Fatalf("a partition is placed on %v", place)
		}
		for _, id := range place {
			held[slices.Index(r.active(), id)]++
		}
		led[slices.Index(r.active(), place[0])]++
	}
	if slices.Max(held)-slices.Min(held) > 1 || slices.Max(led)-slices.Min(led) > 1 {
		t.Errorf("%d partitions of %d replicas: servers hold %v and lead %v", len(r.Placement), replicas, held, led)
	}
}

func moves(from, to *Roster) (count int) {
	for p, place := range to.Placement {
		for _, id := range place {
			if !slices.Contains(from.Placement[p], id) {
				count++
			}
		}
	}
	return count
}

func TestReplicasAndLeadsStayEvenAsServersComeAndGo(t *testing.T) {
	for _, replicas := range []int{1, 3, 5} {
		for _, partitions := range []int{1, 4, 16, 64, 250} {
			for n := replicas; n <= 30; n++ {
				founded := Found(servers(n), partitions, replicas)
				checkEven(t, founded, replicas)
				grown, _ := founded.With(Server{Name: "new"}, nil)
				checkEven(t, grown, replicas)
				if share := partitions*replicas/(n+1) + 1; moves(founded, grown) > share {
					t.Errorf("a server's share is %d replicas, and adding it moved %d", share, moves(founded, grown))
				}
				drained, _ := grown.With(Server{Name: "meta1", Draining: true}, nil)
				checkEven(t, drained, replicas)
			}
		}
	}
}

func TestARosterWithTooFewServersIsRefused(t *testing.T) {
	if _, err := Found(servers(3), 4, 3).With(Server{Name: "meta1", Draining: true}, nil); err == nil {
		t.Error("three replicas were placed on two servers")
	}
}
