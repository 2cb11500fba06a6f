package host

import (
	"maps"
	"slices"
)

// Views has the Status of each metadata server that answers, by address.
type Views map[string]*Status

// MemberAt returns nothing if the status has no server at that address.
func (s *Status) MemberAt(addr string) MemberStatus {
	if i := slices.IndexFunc(s.Members, func(m MemberStatus) bool { return m.Addr == addr }); i >= 0 {
		return s.Members[i]
	}
	return MemberStatus{}
}

// started leaves out the servers that take no part yet.
func (v Views) started() Views {
	started := maps.Clone(v)
	maps.DeleteFunc(started, func(addr string, view *Status) bool {
		own := view.MemberAt(addr)
		return own.Name == "" || own.Waiting || own.StandingBy
	})
	return started
}

// A Cut is a server that answers, and the others that it does not hear or that do not hear it.
type Cut struct {
	Server string
	From   []string
	addr   string
}

// Cuts blames as few servers as it can. All the rest hear each other, but for those that have yet to start their replicas.
func (v Views) Cuts() (cuts []Cut) {
	misses := func(a, b string) bool { m := v[a].MemberAt(b); return m.Name != "" && !m.Up }
	rest := slices.Sorted(maps.Keys(v.started()))
	for {
		var worst Cut
		for _, a := range rest {
			cut := Cut{Server: v[a].MemberAt(a).Name, addr: a}
			for _, b := range rest {
				if misses(a, b) || misses(b, a) {
					cut.From = append(cut.From, v[b].MemberAt(b).Name)
				}
			}
			if len(cut.From) > len(worst.From) {
				worst = cut
			}
		}
		if worst.From == nil {
			return cuts
		}
		cuts, rest = append(cuts, worst), slices.DeleteFunc(rest, func(addr string) bool { return addr == worst.addr })
	}
}

// Unsteady names the servers that answer, and that come and go for most of the others.
func (v Views) Unsteady() (names []string) {
	for _, addr := range slices.Sorted(maps.Keys(v)) {
		complaints := 0
		for _, view := range v {
			if view.MemberAt(addr).Unsteady {
				complaints++
			}
		}
		if 2*complaints >= max(len(v), 2) {
			names = append(names, v[addr].MemberAt(addr).Name)
		}
	}
	return names
}

// WorstPeers returns the fewest seats that the server may have for other metadata servers, and gives them to those that do not answer.
func (v Views) WorstPeers(addr string) (peers []string) {
	for _, m := range v[addr].Members {
		if m.Addr != addr && v[m.Addr] == nil {
			peers = slices.Insert(peers, 0, m.Addr)
		} else if m.Addr != addr {
			peers = append(peers, m.Addr)
		}
	}
	seats := 2
	for _, p := range v[addr].Partitions {
		seats = max(seats, len(p.Replicas)-1)
	}
	return peers[:min(len(peers), seats)]
}

// A Margin says how much more the store outlasts. A partition elects and commits
// as long as a majority of its voters is current, and can attest: see disk_attest.go.
type Margin struct {
	// Every partition goes on through any Failures more of metadata servers, or any BlockFailures of block servers.
	Failures, BlockFailures int

	views Views
	// works has the addresses of the servers that can record a mark. Current has those that also count as voters, by name.
	works   map[string]bool
	current map[string]string
	// voters has the names of each partition's. It has several lists for one whose leader's news is still spreading.
	voters [][]string
}

// Margin is given the addresses of the block servers that are up. Every view must have its Seats.
func (v Views) Margin(blocksUp []string) *Margin {
	m := &Margin{Failures: len(v), BlockFailures: len(blocksUp), views: v, works: map[string]bool{}, current: map[string]string{}, voters: v.voters()}
	heard := v.started()
	for _, cut := range v.Cuts() {
		delete(heard, cut.addr)
	}
	for addr, view := range heard {
		own := view.MemberAt(addr)
		m.works[addr] = !own.Hung && !own.NoteHung
		if m.works[addr] && !own.Full && len(own.Awaits) == 0 && !heard.doubt(addr) {
			m.current[own.Name] = addr
		}
	}
	for _, addr := range blocksUp {
		m.works[addr] = true
	}
	isMeta := func(addr string) bool { return v[addr] != nil }
	for ; m.Failures > 0; m.Failures-- {
		byMeta := m.outlasted(m.has, isMeta, m.Failures)
		if !slices.ContainsFunc(m.voters, func(voters []string) bool { return able(voters, byMeta, m.Failures)-m.Failures <= len(voters)/2 }) {
			break
		}
	}
	byBlock := m.outlasted(m.has, func(addr string) bool { return !isMeta(addr) }, 0)
	for _, voters := range m.voters {
		for m.BlockFailures > 0 && able(voters, byBlock, m.BlockFailures) <= len(voters)/2 {
			m.BlockFailures--
		}
	}
	return m
}

// doubt reports whether any of the views has the server catching up.
func (v Views) doubt(addr string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(v)), func(view *Status) bool { return view.MemberAt(addr).CatchingUp })
}

// voters returns each list of voters that some view has for a partition's latest term.
func (v Views) voters() (lists [][]string) {
	terms := map[int]uint64{}
	for _, view := range v {
		for p, partition := range view.Partitions {
			terms[p] = max(terms[p], partition.Term)
		}
	}
	for _, view := range v {
		for p, partition := range view.Partitions {
			isListed := slices.ContainsFunc(lists, func(list []string) bool { return slices.Equal(list, partition.Replicas) })
			if partition.Term == terms[p] && len(partition.Replicas) > 0 && !isListed {
				lists = append(lists, partition.Replicas)
			}
		}
	}
	return lists
}

func (m *Margin) has(addr string) bool { return m.works[addr] }

// reachedBy narrows has to the witnesses that a server would still reach, with so many more metadata servers lost. A detour needs one that has a direct route.
func (m *Margin) reachedBy(view *Status, has func(addr string) bool, metaLosses int) func(addr string) bool {
	return func(witness string) bool {
		if !slices.Contains(view.Detoured, witness) {
			return has(witness)
		}
		vias := 0
		for addr, via := range m.views {
			if has(addr) && !slices.Contains(via.Detoured, witness) {
				vias++
			}
		}
		return has(witness) && vias > metaLosses
	}
}

// outlasted returns, for each current server among those that it has, how many of its witnesses that may fail it can do without.
func (m *Margin) outlasted(has, mayFail func(addr string) bool, metaLosses int) map[string]int {
	losses := map[string]int{}
	for name, addr := range m.current {
		if has(addr) {
			losses[name] = m.views[addr].Seats.Outlast(m.reachedBy(m.views[addr], has, metaLosses), mayFail)
		}
	}
	return losses
}

// able counts the voters that could still vote and acknowledge after so many losses among their witnesses.
func able(voters []string, outlasted map[string]int, losses int) (count int) {
	for _, name := range voters {
		if most, isCurrent := outlasted[name]; isCurrent && (most >= losses || !needAttesting(len(voters))) {
			count++
		}
	}
	return count
}

// Needs reports whether some partition may lack its majority without the server at that address, and has any use for it, or whether the others' last route to a block server goes through it.
// A server that is catching up may be about to join any partition, and the majority that it then raises needs it.
func (m *Margin) Needs(addr string) bool {
	remains := func(other string) bool { return other != addr && m.has(other) }
	var affected []string
	for other, view := range m.views {
		now, then := m.reachedBy(view, m.has, 0), m.reachedBy(view, remains, 0)
		if slices.ContainsFunc(view.Detoured, func(block string) bool { return block != addr && now(block) && !then(block) }) {
			return true // no leader of partition 0 could lend its arenas
		}
		// One that awaits no witness may be attesting, though the seats that were assumed for it could not.
		attests := view.Seats.Attest(m.has) || m.current[view.MemberAt(other).Name] == other
		if other == addr || attests && !view.Seats.Attest(then) {
			affected = append(affected, view.MemberAt(other).Name)
		}
	}
	mayJoin, without := m.views[addr] != nil && m.views.doubt(addr), m.outlasted(remains, func(string) bool { return false }, 0)
	return slices.ContainsFunc(m.voters, func(voters []string) bool {
		spare := able(voters, without, 0) - (len(voters)/2 + 1)
		if mayJoin && !slices.Contains(voters, m.views[addr].MemberAt(addr).Name) {
			return spare <= 0
		}
		return spare < 0 && slices.ContainsFunc(affected, func(name string) bool { return slices.Contains(voters, name) })
	})
}
