package witness

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/lab/simnet"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// Two of another set's three servers answer, and have the mark of the disk that is judged.
func TestOnlyAnOutsiderThatHeardAServerItselfRemembersIt(t *testing.T) {
	const mark = 7
	for _, heard := range []Recorded{nil, {"meta1": {Boot: 1, Count: mark}}} {
		synctest.Test(t, func(t *testing.T) {
			network := simnet.New()
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			outsiders := []string{"meta4", "meta5", "meta6"}
			for _, name := range outsiders[:2] {
				node := network.Node(name, paddock.RoleServer)
				server := wire.NewServer(node)
				outsider, _ := Serve(server, new(memoryLedger))
				if err := outsider.Overhear(ctx, 0, map[string]uint64{"meta1": mark}, heard); err != nil {
					t.Fatal(err)
				}
				listener, _ := node.Listen(name)
				go server.Serve(ctx, listener)
			}
			pool := wire.NewPool(network.Node("meta1", paddock.RoleServer))
			defer pool.Close()
			panel := NewPanel(pool, "meta1", nil)
			panel.Outsiders, panel.OtherSets = outsiders, []OtherSet{{Outsiders: outsiders, Needed: 2}}

			isOld, err := panel.Judge(ctx, nil, mark)
			if isBelieved := err == nil && !isOld; isBelieved != (heard != nil) {
				t.Errorf("the outsiders have heard %v from the server itself, and its disk is believed: %v (%v)", heard, isBelieved, err)
			}
		})
	}
}
