package torture

import (
	"context"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/lab/history"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	sickFor = 20 * time.Second
	// sicknessCosts is the longest that a save may take beside one sick server. See "When things fail" in docs/store.md.
	sicknessCosts = 7 * time.Second
	// ruleSick is broken by a sick server that costs too much, or that status does not name.
	ruleSick history.Rule = "sick"
)

// sicken has one metadata server half work, as replicas begin to move off another or back to it.
func (f *fault) sicken() {
	f.sickening.Lock()
	defer f.sickening.Unlock()
	f.awaitWhole(f.ctx)
	metas := f.withRole(cluster.RoleMeta)
	patient := f.leaderOr(f.random.IntN(f.Cluster.Partitions), metas[0])
	if f.random.IntN(3) == 0 {
		patient = pick(f.random, metas)
	}
	others := slices.DeleteFunc(slices.Clone(metas), func(n *node) bool { return n == patient })
	switch draw := f.random.IntN(3); {
	case draw == 0 || len(metas) <= f.Cluster.Replicas:
		f.infect(patient)
	case draw == 1:
		f.whileDraining(pick(f.random, others), func() { f.infect(patient) })
	default:
		f.whileDraining(pick(f.random, others), func() { wait.For(f.ctx, 2*time.Second) })
		f.infect(patient)
	}
}

func (f *fault) infect(patient *node) {
	var port, link []*lane
	for _, r := range f.network.relays {
		if r.to.Name == patient.Name {
			port = append(port, &r.out)
		}
		if r.to.Name == patient.Name || r.from.Name == patient.Name {
			link = append(link, &r.out, &r.back)
		}
	}
	illnesses := []struct {
		name  string
		begin func() (cure func())
	}{
		{"a closed port", func() func() { return f.network.firewall.drop(port, 100) }},
		{"a lossy link", func() func() { return f.network.firewall.drop(link, 30) }},
		{"a hung disk", patient.drive.Stall},
		{"a slow disk", func() func() { return patient.drive.Slow(100 * time.Millisecond) }},
	}
	illness := pick(f.random, illnesses)
	before, _ := f.status(f.ctx)
	defer f.announce(nil, "%s has %s", patient.Name, illness.name)()
	defer illness.begin()()
	ctx, cancel := context.WithTimeout(f.ctx, sickFor)
	defer cancel()
	if len(f.deck.kinds) > 1 { // another fault may be to blame
		<-ctx.Done()
		return
	}
	var saving sync.WaitGroup
	saving.Go(func() { f.saveUntil(ctx, illness.name) })
	isNamed := false
	for !isNamed && wait.For(ctx, time.Second) {
		s, _ := f.status(f.ctx)
		isNamed = s.names(patient.Name)
	}
	saving.Wait()
	after, err := f.status(f.ctx)
	if f.ctx.Err() != nil {
		return
	}
	if !isNamed {
		f.broke(ruleSick, "status does not name %s, which has %s", patient.Name, illness.name)
	}
	for _, m := range before.Mounts {
		isMount := slices.ContainsFunc(f.mounts(), func(n *node) bool { return n.Name == m.Name })
		if err == nil && isMount && m.State == "live" && !slices.Contains(after.Mounts, m) {
			f.broke(ruleSick, "%s was fenced beside %s", m.Name, illness.name)
		}
	}
}

// saveUntil saves a file in one new directory after another, and so in every partition.
func (f *fault) saveUntil(ctx context.Context, illness string) {
	dir, longest := filepath.Join(f.mounts()[0].Mountpoint, f.dir+"-sick"), time.Duration(0)
	for wait.For(ctx, 200*time.Millisecond) {
		for _, step := range []string{`mkdir "$0"`, `echo saved >"$0/frame"`, `rm "$0/frame"`, `rmdir "$0"`} {
			began := time.Now()
			if said, err := exec.CommandContext(f.ctx, "sh", "-c", step, dir).CombinedOutput(); err != nil && f.ctx.Err() == nil {
				f.broke(ruleSick, "%s failed beside %s: %v: %s", step, illness, err, said)
			}
			longest = max(longest, time.Since(began))
		}
	}
	if f.say("the longest step of a save took %.1f s", longest.Seconds()); longest > sicknessCosts {
		f.broke(ruleSick, "a save took %v beside %s", longest, illness)
	}
}

// names reports whether the status says that anything ails the server. To catch up is no ailment.
func (s *status) names(server string) bool {
	isAbout := func(problem string) bool {
		return strings.Contains(problem, server+" ") && !strings.Contains(problem, "catching up")
	}
	return slices.ContainsFunc(s.Problems, isAbout) ||
		slices.ContainsFunc(s.Servers, func(m serverStatus) bool { return m.Name == server && (m.Slow != "" || m.Unsteady) })
}
