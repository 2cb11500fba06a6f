package host

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/paddockfs/paddock/internal/net/witness"
	"github.com/paddockfs/paddock/internal/store/disk"
	"github.com/paddockfs/paddock/internal/store/host/roster"
	"github.com/paddockfs/paddock/internal/wait"
)

// Servers that are lost, drained or left over hold nothing, so changes must not wait for them as witnesses. They are
// *excused*: half of the seats that are left without them may attest, as may half of all the seats.
// Where there are more servers than seats, so are those that would give one failure domain more than its share.
//
// A start must then ask a majority of those fewer seats too. But it may be on an old copy of the disk, whose
// roster does not say who was excused. So a server changes whom it excuses in three steps:
//
//  1. It notes the next set on its disk, beside the present one. A start asks by both.
//  2. It has a later mark recorded by the present seats, so a copy that lacks the note is known to be old.
//  3. It attests by the next set, and drops the other from the note.
//
// A start excuses nobody at first, and its mark, which a majority of all the seats records, outdates every earlier note.

// seats is a node's share of this.
type seats struct {
	// seated is the newest roster, for goroutines other than the loop. Reseat is rung when it changes.
	seated atomic.Pointer[roster.Roster]
	reseat wait.Bell
	// excused has the IDs of the servers that attestations may do without.
	excused atomic.Pointer[disk.Numbers]
	// excusedBefore is the note that this start found, while it judges the disk. It belongs to keepMark.
	excusedBefore []disk.Numbers
	// raises asks the log's writer for a new mark.
	raises chan chan uint64
}

// seatsIn is never so few that a minority of a partition's replicas could have most of them.
func seatsIn(r *roster.Roster) int {
	seats := witnessSeats
	for _, place := range r.Placement {
		seats = max(seats, len(place)-1)
	}
	return seats
}

// witnessesWithout returns the addresses of the metadata servers that have seats if those are excused.
func (n *node) witnessesWithout(excused disk.Numbers) (addrs []string) {
	r := n.seated.Load()
	seats, first := seatsIn(r), []roster.ServerID(nil)
	if n.Founding.OnSets {
		// A server's witnesses are the rest of the set that it was founded in, so that no set depends on another.
		seats, first = max(n.Founding.Replicas()-1, 2), n.Founding.MatesOf(n.Founding.IDOf(n.Name))
	}
	for _, comesFirst := range []bool{true, false} {
		for i, s := range r.Servers {
			if slices.Contains(first, roster.ServerID(i+1)) == comesFirst &&
				s.Name != n.Name && !s.Removed && !slices.Contains(excused, uint64(i+1)) && len(addrs) < seats {
				addrs = append(addrs, s.Addr)
			}
		}
	}
	return addrs
}

// presentSeats returns those that may attest a mark, which must have been read before the call.
func (n *node) presentSeats() *witness.Seats {
	seats := &witness.Seats{Peers: [][]string{n.witnessesWithout(nil)}, Blocks: n.BlockServers, Spread: n.SpreadBlockServers, Neighbours: n.neighbours()}
	if excused := n.excused.Load(); excused != nil {
		seats.Peers = append(seats.Peers, n.witnessesWithout(*excused))
	}
	return seats
}

// neighbours returns the addresses of the witnesses in this server's failure domain.
// There are none if that has most of the metadata servers, since nobody outside it could know better than they do.
func (n *node) neighbours() (addrs []string) {
	servers := slices.DeleteFunc(slices.Clone(n.seated.Load().Servers), func(s roster.Server) bool { return s.Removed })
	self := slices.IndexFunc(servers, func(s roster.Server) bool { return s.Name == n.Name })
	for _, s := range servers {
		if n.DomainOf != nil && self >= 0 && s.Name != n.Name && n.DomainOf(s.Name, s.Addr) == n.DomainOf(n.Name, servers[self].Addr) {
			addrs = append(addrs, s.Addr)
		}
	}
	if 2*(len(addrs)+1) > len(servers) {
		return nil
	}
	return append(addrs, n.NearBlockServers...)
}

// record gives the witnesses a while to record the mark, and returns those that lack it if that was not enough.
func (n *node) record(recorder *witness.Recorder, mark uint64) (missing []string) {
	ctx, cancel := context.WithTimeout(n.ctx, attestPatience)
	defer cancel()
	return recorder.Record(ctx, mark, n.presentSeats())
}

func (n *node) newRecorder() *witness.Recorder {
	return witness.NewRecorder(n.panel.Own, n.Pool, n.Name)
}

// sparesIn returns the IDs of the servers that are in the roster, and are to hold no replica.
func sparesIn(r *roster.Roster) (ids disk.Numbers) {
	for i, s := range r.Servers {
		holds := func(place []roster.ServerID) bool { return slices.Contains(place, roster.ServerID(i+1)) }
		if !s.Removed && (s.Lost || s.Draining || !slices.ContainsFunc(r.Placement, holds)) {
			ids = append(ids, uint64(i+1))
		}
	}
	return ids
}

// excusable returns the IDs of the spares, and of the servers that must go without a seat if the named one's are to be spread over the domains.
func excusable(r *roster.Roster, name string, domainOf func(name, addr string) string) disk.Numbers {
	ids := sparesIn(r)
	if domainOf == nil {
		return ids
	}
	// The first of each domain are seated, then the second, and so on.
	var rounds []disk.Numbers
	inDomain := map[string]int{}
	for i, s := range r.Servers {
		if id := uint64(i + 1); s.Name != name && !s.Removed && !slices.Contains(ids, id) {
			domain := domainOf(s.Name, s.Addr)
			if inDomain[domain] == len(rounds) {
				rounds = append(rounds, nil)
			}
			rounds[inDomain[domain]] = append(rounds[inDomain[domain]], id)
			inDomain[domain]++
		}
	}
	inTurn := slices.Concat(rounds...)
	return append(ids, inTurn[min(len(inTurn), seatsIn(r)):]...)
}

// toExcuse leaves a server of a fixed set with the rest of its present set, if it is in one.
func (n *node) toExcuse(r *roster.Roster) (ids disk.Numbers) {
	mates := r.MatesOf(r.IDOf(n.Name))
	if !n.Founding.OnSets || len(mates) < 2 {
		return excusable(r, n.Name, n.DomainOf)
	}
	for i := range r.Servers {
		if !slices.Contains(mates, roster.ServerID(i+1)) {
			ids = append(ids, uint64(i+1))
		}
	}
	return ids
}

// keepSeats makes the excused servers follow the roster.
func (n *node) keepSeats() error {
	if _, err := await(n.ctx, n, n.marked); err != nil {
		return nil
	}
	var present disk.Numbers
	for {
		if next := n.toExcuse(n.seated.Load()); !slices.Equal(next, present) {
			if err := n.excuse(present, next); err != nil {
				return err
			}
			present = next
		}
		if _, err := await(n.ctx, n, n.reseat); err != nil {
			return nil
		}
	}
}

func (n *node) excuse(present, next disk.Numbers) error {
	if err := n.noteExcused(present, next); err != nil {
		return err
	}
	if err := n.outdateCopies(); err != nil {
		return err
	}
	n.excused.Store(&next)
	return n.noteExcused(next, nil)
}

// outdateCopies returns once the witnesses would take any copy of the disk from before the call for old.
func (n *node) outdateCopies() error {
	mark, err := n.raiseMark()
	if err != nil {
		return err
	}
	recorder := n.newRecorder()
	defer recorder.Close()
	for n.ctx.Err() == nil {
		if len(n.record(recorder, mark)) == 0 {
			return nil
		}
	}
	return n.ctx.Err()
}

func (n *node) noteExcused(first, second disk.Numbers) error {
	batch := n.disk.Log.NewBatch()
	batch.Set(excusedKey(0), disk.Encode(first), nil)
	batch.Set(excusedKey(1), disk.Encode(second), nil)
	return n.disk.Log.Commit(batch, pebble.Sync)
}

func (n *node) loadExcused() (sets []disk.Numbers, _ error) {
	for i := range byte(2) {
		value, err := disk.Get(n.disk.Log, excusedKey(i))
		if err != nil {
			return nil, err
		}
		if ids := make(disk.Numbers, len(value)/8); len(ids) > 0 {
			if err := disk.Decode(value, ids); err != nil {
				return nil, err
			}
			sets = append(sets, ids)
		}
	}
	return sets, nil
}
