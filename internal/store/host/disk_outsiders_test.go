package host

import (
	"fmt"
	"strings"
	"testing"

	"github.com/paddockfs/paddock/internal/net/witness"
	"github.com/paddockfs/paddock/internal/store/host/roster"
)

func TestAStartWaitsForNoMoreOfAnotherSetThanItsMajorityNeeds(t *testing.T) {
	var servers []roster.Server
	for _, name := range strings.Fields("a b c d e f g h i j") {
		servers = append(servers, roster.Server{Name: name, Addr: name})
	}
	r := roster.FoundOnSets(servers, 2, [][]string{strings.Fields("a b c d e"), strings.Fields("f g h i j")})
	for seats, want := range map[string]string{"b c d e": "[{[f g h i j] 3}]", "b c d f": "[{[g h i j] 2}]", "b f g h": "[]"} {
		n := &node{Host: &Host{Config: Config{Name: "a", Founding: r}, panel: &witness.Panel{Peers: strings.Fields(seats)}}}
		n.seated.Store(r)
		if _, sets := n.outsiders(); fmt.Sprint(sets) != want {
			t.Errorf("with the seats %s it waits for %v, not %s", seats, sets, want)
		}
	}
}
