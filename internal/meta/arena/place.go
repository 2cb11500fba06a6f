package arena

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
)

// choose returns up to count servers that pass the test, in different failure domains, the best first.
func (t *term) choose(count int, avoid []string, test func(member) bool) []*member {
	return firstApart(count, t.rank(avoid, test))
}

func firstApart(count int, candidates []*member) (chosen []*member) {
	for _, c := range candidates {
		if len(chosen) < count && !slices.ContainsFunc(chosen, func(m *member) bool { return m.record.Domain == c.record.Domain }) {
			chosen = append(chosen, c)
		}
	}
	return chosen
}

// rank returns the servers that pass the test, the best first.
//
// The best has the least load for its room. Room counts by its square root, so that
// an empty server fills sooner than the rest without becoming the farm's hot spot.
// A little chance keeps the same partners from always sharing their arenas, which
// would leave the whole rebuild of each to one partner. The caller holds the lock.
func (t *term) rank(avoid []string, test func(member) bool) (ranked []*member) {
	type candidate struct {
		*member
		cost float64
	}
	var candidates []candidate
	for _, name := range slices.Sorted(maps.Keys(t.members)) {
		if m := t.members[name]; test(*m) {
			load := float64(m.said.Tenures+m.filling) + 1 + t.random.Float64()
			cost := load * (1 + t.random.Float64()/4) / math.Sqrt(float64(m.said.FreeBytes+1))
			if slices.Contains(avoid, m.record.Addr) {
				cost += math.MaxUint32
			}
			candidates = append(candidates, candidate{m, cost})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.cost, b.cost) })
	for _, c := range candidates {
		ranked = append(ranked, c.member)
	}
	return ranked
}

// A spare is an arena that waits to be handed on.
type spare struct {
	arena  paddock.ArenaID
	copies []string
}

// A site is where a tenure will be: in a spare, or in a new arena if arena is 0.
type site struct {
	arena   paddock.ArenaID
	servers []member
	// turn is set if the tenure is for reserved bytes.
	turn *turn
}

// findSite prefers a spare. It uses servers that the writer would avoid, or that have room only for this purpose, only if there are no others.
func (t *term) findSite(e paddock.Epoch, avoid []string, purpose block.Purpose) (site, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	avoid = t.withNeighbours(avoid)
	if err := t.checkKeeping(); err != nil {
		return site{}, err
	}
	admits := func(member) bool { return true }
	if purpose == block.ForReservations {
		admits = t.inTurn(e)
	}
	arena, servers := t.siteAmong(avoid, func(m member) bool { return m.takes(block.ForWrites) && m.takes(purpose) && admits(m) })
	if len(servers) < t.Copies && purpose != block.ForWrites {
		arena, servers = t.siteAmong(avoid, func(m member) bool { return m.takes(purpose) && admits(m) })
	}
	if len(servers) < t.Copies {
		if fit := t.rank(nil, taking(purpose)); len(firstApart(t.Copies, fit)) == t.Copies && slices.ContainsFunc(fit, func(m *member) bool { return !admits(*m) }) {
			return site{}, errAwaitsTurn
		}
		return site{}, t.whyNoSite(purpose)
	}
	s := site{arena: arena}
	for _, m := range servers {
		m.said.Tenures++
		s.servers = append(s.servers, *m)
	}
	if purpose == block.ForReservations {
		s.turn = &turn{tenureID: tenureID{epoch: e}, servers: s.names(), since: time.Now()}
		t.turns = append(t.turns, s.turn)
	}
	return s, nil
}

// siteAmong returns a spare and its servers, or else 0 and as many of the servers for a new arena as it can find.
func (t *term) siteAmong(avoid []string, fit func(member) bool) (paddock.ArenaID, []*member) {
	ranked := t.rank(avoid, fit)
	// One of the servers must have a disk that is sure to stay: see standin.go.
	isSure := func(m *member) bool { return m.established() && !slices.Contains(avoid, m.record.Addr) }
	if !slices.ContainsFunc(ranked, isSure) {
		isSure = func(m *member) bool { return !m.standsIn() }
	}
	sure := slices.IndexFunc(ranked, isSure)
	if sure < 0 {
		return 0, nil
	}
	if spare, holders := t.takeSpare(avoid, fit, isSure); spare != 0 {
		return spare, holders
	}
	servers := t.setAround(ranked[0], ranked, avoid)
	if !slices.ContainsFunc(servers, isSure) {
		servers = t.setAround(ranked[sure], ranked, avoid)
	}
	// A server may be avoided for good. If it is needed all the same, each tenure must not make a new arena.
	for _, m := range servers {
		avoid = without(avoid, m.record.Addr)
	}
	if spare, holders := t.takeSpare(avoid, fit, isSure); spare != 0 {
		return spare, holders
	}
	return 0, servers
}

// whyNoSite says ENOSPC, which a writer takes as final, only if the return of the servers that are down, or of credit, would not help.
func (t *term) whyNoSite(purpose block.Purpose) error {
	if purpose == block.ForCompaction {
		purpose = block.ForWrites
	}
	if up := len(t.choose(t.Copies, nil, member.available)); up < t.Copies {
		return fmt.Errorf("%d copies need block servers in as many failure domains, and %d are up: %w", t.Copies, up, paddock.ErrBusy)
	}
	if fit := t.rank(nil, taking(purpose)); len(firstApart(t.Copies, fit)) == t.Copies {
		if slices.ContainsFunc(fit, func(m *member) bool { return m.isUnchecked() }) {
			return fmt.Errorf("the block servers have restarted, and their last writes are being compared with what was published: %w", paddock.ErrBusy)
		}
		return fmt.Errorf("every block server that has room is on a new or old disk, which lacks what its last one held: %w", paddock.ErrBusy)
	}
	if len(t.choose(t.Copies, nil, returningWith(purpose))) == t.Copies {
		return fmt.Errorf("a block server that has room is down: %w", paddock.ErrBusy)
	}
	if len(t.choose(t.Copies, nil, takingCredit(purpose))) == t.Copies {
		return errSetAside
	}
	if purpose == block.ForWrites && keepsTooMuch(t.fleetLocked(), t.Copies, t.keeper.totalBytes.Load()) {
		return fmt.Errorf("the room that is left is kept in the place of a block server that is down, or for a refill that may need less: %w", paddock.ErrBusy)
	}
	return fmt.Errorf("the block servers are full: %w", syscall.ENOSPC)
}

// withNeighbours adds the rest of each failure domain in which the writer avoids several servers, if enough others are left.
// A writer that cannot reach a host would otherwise have to wait for each of its disks in turn.
func (t *term) withNeighbours(avoid []string) []string {
	if len(avoid) < 2 {
		return avoid
	}
	avoided := map[string]int{}
	for _, m := range t.members {
		if slices.Contains(avoid, m.record.Addr) {
			avoided[m.record.Domain]++
		}
	}
	wider, left := slices.Clone(avoid), map[string]bool{}
	for _, m := range t.members {
		switch {
		case slices.Contains(avoid, m.record.Addr):
		case avoided[m.record.Domain] > 1:
			wider = append(wider, m.record.Addr)
		case m.takes(block.ForWrites):
			left[m.record.Domain] = true
		}
	}
	if len(left) < t.Copies {
		return avoid
	}
	return wider
}

func (t *term) takeSpare(avoid []string, fit func(member) bool, isSure func(*member) bool) (paddock.ArenaID, []*member) {
	unfit := func(name string) bool {
		m := t.members[name]
		return m == nil || !fit(*m) || slices.Contains(avoid, m.record.Addr)
	}
	domainOf := func(name string) string { return t.members[name].record.Domain }
	for i, s := range slices.Backward(t.spares) {
		if len(s.copies) == t.Copies && !slices.ContainsFunc(s.copies, unfit) && crowdedCopy(s.copies, t.Copies, domainOf) == "" {
			servers := make([]*member, len(s.copies))
			for i, name := range s.copies {
				servers[i] = t.members[name]
			}
			if slices.ContainsFunc(servers, isSure) {
				t.spares = slices.Delete(t.spares, i, i+1)
				return s.arena, servers
			}
		}
	}
	return 0, nil
}

func (t *term) addSpare(s spare) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !slices.ContainsFunc(t.spares, func(other spare) bool { return other.arena == s.arena }) {
		t.spares = append(t.spares, s)
	}
}
