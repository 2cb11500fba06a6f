package torture

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/wait"
)

// A kind is one way to hurt the cluster.
type kind struct {
	name string
	// weight is how often it is drawn, compared with the others.
	weight int
	// inject returns once the fault is over, and every node that it stopped is running again.
	inject func(*fault)
	// lacks says what this cluster or machine would need for it, if anything.
	lacks func(*torture) string
	// A costly fault spends the cluster's redundancy. It waits until the cluster is whole, and a storm has only one.
	costly bool
	// driven says that it needs the servers' disks to be on drives.
	driven bool
	// byRequest says that it is drawn only if it is named.
	byRequest bool
}

// chooseKinds returns the kinds to draw from.
func (t *torture) chooseKinds() (chosen []kind, err error) {
	for _, k := range kinds() {
		switch {
		case (len(t.Faults) > 0 || k.byRequest) && !slices.Contains(t.Faults, k.name):
		case k.lacks != nil && k.lacks(t) != "":
			t.omit(k.name + " needs " + k.lacks(t))
		default:
			chosen = append(chosen, k)
		}
	}
	if len(chosen) == 0 {
		return nil, fmt.Errorf("none of the faults is possible: %s", strings.Join(t.report.Omitted, "; "))
	}
	return chosen, nil
}

// Kinds returns the names of the faults.
func Kinds() (names []string) {
	for _, k := range kinds() {
		names = append(names, k.name)
	}
	return names
}

// storm lets the load run in peace for a moment, and then injects a few faults that overlap.
func (t *torture) storm(ctx context.Context, load *loadProcess, random *rand.Rand) {
	drawn := t.deck.deal(random)
	if t.uses(featureBackup) && t.backup == nil {
		drawn = append(slices.DeleteFunc(drawn, isCostly), backupKind)
	}
	if slices.ContainsFunc(drawn, isCostly) {
		t.awaitWhole(ctx)
	}
	wait.For(ctx, between(random, 500*time.Millisecond, 3*time.Second))
	var raging sync.WaitGroup
	for i, k := range drawn {
		f := &fault{torture: t, ctx: ctx, load: load, kind: k.name, random: rand.New(rand.NewPCG(random.Uint64(), 0))}
		// Later faults tend to come about one lease in, when the first is being fenced.
		offset := time.Duration(min(i, 1)) * between(random, 0, t.lease()*5/4)
		raging.Go(func() {
			if k.name != featureBackup { // whose own steps wait for the storm to pass
				defer t.storming.begin()()
			}
			if wait.For(ctx, offset) {
				k.inject(f)
			}
		})
	}
	raging.Wait()
}

func isCostly(k kind) bool { return k.costly }

func (t *torture) lease() time.Duration { return t.Cluster.Lease.Duration }

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

func between(random *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(random.Int64N(int64(most-least)))
}

// A fault is one injection.
type fault struct {
	*torture
	ctx    context.Context
	load   *loadProcess
	kind   string
	random *rand.Rand
}

// announce enters the fault in the record. Only the mounts among victims may get errors because of it.
func (f *fault) announce(victims []*node, format string, args ...any) (ended func()) {
	notice := Notice{What: fmt.Sprintf(format, args...)}
	for _, n := range victims {
		if n.Role == cluster.RoleMount {
			notice.Excuses = append(notice.Excuses, n.Name)
		}
	}
	return f.post(notice)
}

func (f *fault) post(notice Notice) (ended func()) {
	notice.What = f.kind + " " + notice.What
	f.say("%s", notice.What)
	f.mu.Lock()
	f.report.Faults[f.kind]++
	f.mu.Unlock()
	ended = f.load.announce(notice)
	time.Sleep(between(f.random, 0, 5*time.Millisecond))
	return ended
}

// length draws how long a fault lasts: half are over in a moment, and most of the rest outlast a lease.
func (f *fault) length() time.Duration {
	if f.random.IntN(2) == 0 {
		return between(f.random, 0, 2*time.Second).Round(time.Millisecond)
	}
	return between(f.random, f.lease()*3/4, f.lease()*7/4).Round(time.Millisecond)
}

// victim draws a node. Mounts get the most attention, and then the leader of the control partition.
func (f *fault) victim() *node {
	meta := pick(f.random, f.withRole(cluster.RoleMeta))
	switch draw := f.random.IntN(10); {
	case draw < 4:
		return pick(f.random, f.mounts())
	case draw < 7:
		return pick(f.random, f.withRole(cluster.RoleBlock))
	case draw < 9:
		return f.leaderOr(int(paddock.Control), meta)
	}
	return meta
}

// seize keeps other faults from the nodes' processes until release.
func (f *fault) seize(nodes ...*node) (release func()) {
	for _, n := range f.nodes { // always in this order, so that faults cannot deadlock
		if slices.Contains(nodes, n) {
			n.Lock()
		}
	}
	return func() {
		for _, n := range nodes {
			n.Unlock()
		}
	}
}

func names(nodes []*node) string {
	all := make([]string, len(nodes))
	for i, n := range nodes {
		all[i] = n.Name
	}
	return strings.Join(all, ",")
}

// spells remembers when something was going on.
type spells struct {
	mu       sync.Mutex
	underWay int
	endedAt  time.Time
}

func (s *spells) begin() (end func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.underWay++
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.underWay, s.endedAt = s.underWay-1, time.Now()
	}
}

// since reports whether it has been going on at any time from then until now.
func (s *spells) since(then time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.underWay > 0 || s.endedAt.After(then)
}
