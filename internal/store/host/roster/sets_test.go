package roster

import (
	"slices"
	"strings"
	"testing"
)

func TestFixedSetsStayWholeAsServersComeAndGo(t *testing.T) {
	var servers []Server
	for _, name := range strings.Fields("a1 b1 c1 d1 e1 a2 b2 c2 d2 e2 c3") {
		servers = append(servers, Server{Name: name})
	}
	r := FoundOnSets(servers, 20, [][]string{strings.Fields("a1 b1 c1 d1 e1"), strings.Fields("a2 b2 c2 d2 e2")})
	if r.Describe() == Found(servers, 20, 5).Describe() {
		t.Error("servers that were not given the sets would pass for founders")
	}
	expect := func(want string) {
		t.Helper()
		var sets []string
		for _, set := range r.sets() {
			var names []string
			for _, id := range set {
				names = append(names, r.NameOf(id))
			}
			sets = append(sets, strings.Join(slices.Sorted(slices.Values(names)), " "))
		}
		if got := strings.Join(sets, ", "); got != want {
			t.Fatalf("the sets are %s, and not %s", got, want)
		}
	}
	change := func(server Server) {
		var err error
		if r, err = r.BySets(nil, func(sets *Roster, _ *Room) (*Roster, error) {
			return sets.Refilled(server, func(name, _ string) string { return name[:1] }, nil)
		}); err != nil {
			t.Fatal(err)
		}
	}
	expect("a1 b1 c1 d1 e1, a2 b2 c2 d2 e2")
	change(Server{Name: "c1", Lost: true})
	expect("a1 b1 c3 d1 e1, a2 b2 c2 d2 e2")
	change(Server{Name: "a1", Lost: true})
	expect("a2 b1 c3 d1 e1, a2 b2 c2 d2 e2")
	change(Server{Name: "c1"})
	expect("a2 b1 c3 d1 e1, a2 b2 c2 d2 e2")
	change(Server{Name: "a1"})
	expect("a1 b1 c3 d1 e1, a2 b2 c2 d2 e2")
	led := map[ServerID]int{}
	for _, place := range r.Placement {
		led[place[0]]++
	}
	for id, count := range led {
		if count != 2 {
			t.Errorf("%s leads %d partitions", r.NameOf(id), count)
		}
	}
}
