package sabotage

import (
	"flag"
	"testing"
)

var sickness = flag.Bool("sickness", false, "also take out each remedy for a sick server, which takes a quarter of an hour")

func TestSchedulesMissEachRemedyForASickServer(t *testing.T) {
	if !*sickness {
		t.Skip("needs -sickness")
	}
	const host = "store/host/"
	for name, remedy := range map[string]struct {
		complaint string
		patches   []patch
	}{
		"the check of a port": {"sick: ", []patch{{host + "peers.go", "p.isCallable = p.client.Answers()", "p.isCallable = true"}}},
		"the wait for a pong": {"sick: a save took .* closed port", []patch{{"net/wire/client.go", "quiet = 0\n", "quiet = 0\nconn.silent.Store(false)\n"}}},
		"giving way first": {"sick: a save .* hung disk", []patch{{host + "steer.go",
			"g.yieldLead() || g.log.Progress.Applied.Index < g.members().Index", "g.log.Progress.Applied.Index < g.members().Index || g.enlist() || g.yieldLead()"}}},
		"giving way to a slow server": {"sick: a save .* hung disk", []patch{{host + "health.go", "if c.ailment < best.ailment ||", "if c.ailment == sound && c.ailment < best.ailment ||"}}},
		"patience with a follower":    {"sick: a follower", []patch{{host + "health.go", "if own <= missesFollower {", "if own == sound {"}}},
		"the way round a cut":         {"sick: replicas .* closed to one", []patch{{host + "steer.go", "!g.goRoundCut(fit) && ", ""}}},
		"the log for a slow server":   {"sick: replicas .* slow disk", []patch{{host + "health.go", "return a < stalled", "return a == sound"}}},
		"the loss of a deaf server":   {"sick: replicas .* a closed port", []patch{{host + "status.go", " && !m.Deaf", ""}}},
		"places for each peer": {"sick: replicas .* hung disk", []patch{
			{host + "snapshot.go", "peer == nil || peer.report.Hung", "peer == nil"},
			{host + "snapshot.go", "select {\n\tcase peer.sending <- struct{}{}:\n\t\tdefer func() { <-peer.sending }()",
				"first := n.peer(1)\nif first == nil { first = n.peer(2) }\nselect {\ncase first.sending <- struct{}{}:\ndefer func() { <-first.sending }()"},
		}},
	} {
		t.Run(name, func(t *testing.T) {
			expectInSchedules(t, remedy.complaint, buildWith(t, "lab/sim", remedy.patches...), "-sim.mix=sickness", "-sim.count=500")
		})
	}
	t.Run("the margin's witnesses", func(t *testing.T) {
		sim := buildWith(t, "lab/sim", patch{host + "margin.go", "most >= losses || !needAttesting(len(voters))", "most == most"})
		expectInSchedules(t, "unsafe: ", sim, "-sim.mix=margins", "-sim.count=500")
	})
}
