package arena

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/paddockfs/paddock/internal/fs/schema"
)

// Servers that fail together lose data only if some arena has all its copies on them. So the copies of all arenas go in few sets of
// servers: the first goes wherever is best, the second to one of that server's few partners, and so on. Partners come from a hash of the
// names. Nothing is stored, and a server that joins or leaves changes only the sets that it is in.
//
// A lost server is rebuilt from its partners, so fewer would make a rebuild slower.
const (
	firstPartners = 8
	laterPartners = 2
)

// hasFewServers reports whether every server is a partner of every other. The caller holds the lock, as for all of this file.
func (t *term) hasFewServers() bool { return len(t.members) <= firstPartners+1 }

// affinity depends on the servers of a set, and not on their order.
func affinity(set []string, another string) uint64 {
	sum := xxhash.Sum64String(another)
	for _, name := range set {
		sum += xxhash.Sum64String(name)
	}
	const oddMultiplier = 0x9e3779b97f4a7c15
	sum = (sum ^ sum>>32) * oddMultiplier
	return (sum ^ sum>>29) * oddMultiplier
}

// byAffinity returns the servers that could have another copy beside those of the set, and how many of the first are its partners.
// It goes by what the operator has ordered, and not by who is up, so that an outage makes no new sets while a partner is left.
func (t *term) byAffinity(set []string) (places map[string]int, partners int) {
	type candidate struct {
		name     string
		affinity uint64
	}
	var candidates []candidate
	for name, m := range t.members {
		sharesDomain := func(other string) bool {
			return t.members[other] != nil && t.members[other].record.Domain == m.record.Domain
		}
		if m.record.State == schema.Active && !slices.ContainsFunc(set, sharesDomain) {
			candidates = append(candidates, candidate{name, affinity(set, name)})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.affinity, b.affinity) })
	places = make(map[string]int, len(candidates))
	for i, c := range candidates {
		places[c.name] = i
	}
	if len(set) == 1 {
		return places, firstPartners
	}
	return places, laterPartners
}

// partnersFirst reorders ranked servers for another copy beside those of the set: its partners as they were, and then the next nearest.
func (t *term) partnersFirst(set []string, ranked []*member, avoid []string) []*member {
	if len(set) == 0 || t.hasFewServers() {
		return ranked
	}
	places, partners := t.byAffinity(set)
	order := func(m *member) int {
		place, isApart := places[m.name]
		if !isApart || slices.Contains(avoid, m.record.Addr) {
			return len(places) + partners
		}
		return max(place, partners-1)
	}
	return slices.SortedStableFunc(slices.Values(ranked), func(a, b *member) int { return cmp.Compare(order(a), order(b)) })
}

// setAround returns servers for all of an arena's copies, or as many as it can find.
func (t *term) setAround(first *member, ranked []*member, avoid []string) []*member {
	servers, names := []*member{first}, []string{first.name}
	for len(servers) < t.Copies {
		longer := firstApart(len(servers)+1, slices.Concat(servers, t.partnersFirst(names, ranked, avoid)))
		if len(longer) == len(servers) {
			break
		}
		servers, names = longer, append(names, longer[len(servers)].name)
	}
	return servers
}

// arePartners reports whether placement could by itself put an arena on the set and the other server.
func (t *term) arePartners(set []string, another string) bool {
	isAmongFirst := func(set []string, name string) bool {
		places, partners := t.byAffinity(set)
		place, isApart := places[name]
		return isApart && place < partners
	}
	return len(set) == 0 || t.hasFewServers() || isAmongFirst(set, another) || len(set) == 1 && isAmongFirst([]string{another}, set[0])
}
