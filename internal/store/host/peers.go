package host

import (
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/net/witness"
	"github.com/paddockfs/paddock/internal/store/host/raftlog"
	"github.com/paddockfs/paddock/internal/store/host/roster"
)

const (
	// An envelope leaves early once its entries come to envelopeBytes.
	envelopeBytes = 1 << 20
	// A server must be well for its probation before it is handed leads. Each
	// relapse lengthens it, so one that flaps is soon left alone.
	minProbation = 2 * second
	maxProbation = 300 * second
	// A peer is unsteady if it has dropped three times in unsteadyWithin. If most have in lossyWithin, this server's own link is to blame.
	unsteadyWithin, lossyWithin = 30 * second, 10 * second
)

// A peer is another metadata server.
type peer struct {
	// us is this server's ID.
	us     roster.ServerID
	name   string
	addr   string
	client *wire.Client
	prober prober
	// back is the connection that it dialled, if notices go to it that way. See hearOver.
	back atomic.Pointer[wire.Back]
	// sending admits the snapshots that may be streamed to it at once, so a peer that takes none holds up no other.
	sending chan struct{}

	// The rest belongs to the loop.

	report               report
	heardAt, heardBackAt tick
	// deafSince is when it was last down, or said that it heard anybody.
	deafSince      tick
	up, isCallable bool
	// inTouch says that it and this server hear each other, and droppedAt has the last times that they ceased to, oldest first.
	inTouch   bool
	droppedAt [3]tick
	// reached is the last mark that it has shown, of those that this server has not lost.
	reached witness.Mark
	// forked means that it has, or may have, seen another history of a third server than this one has.
	forked bool
	// wellSince is when it last came up with a working disk, or zero while it is unwell.
	wellSince, probation tick
	outbox               []message
	outboxBytes          int
	// attested is how far its replicas have attested.
	attested map[paddock.Partition]holding
}

// peer returns nil for this server, and for one that is not in the roster. Any goroutine may call it.
func (n *node) peer(id roster.ServerID) *peer {
	if peers := *n.peers.Load(); int(id) < len(peers) {
		return peers[id]
	}
	return nil
}

// hearOver has two servers share the connection that the one with the lower ID dialled, for as long as its reports come over that.
// Calls need this server's own connection, so a peer that cannot be called must not go on hearing it. It would take itself for sound.
func (p *peer) hearOver(back *wire.Back, id roster.ServerID, now tick) {
	if back != nil && id < p.us && p.isCallable {
		p.back.Store(back)
		p.heardBackAt = now
	}
}

// notify reports whether the notice has been queued.
func notify[Notice any](p *peer, method wire.Method[Notice, wire.Empty], notice *Notice) bool {
	if back := p.back.Load(); back != nil && method.NotifyBack(back, notice) {
		return true
	}
	return method.Notify(p.client, notice)
}

func (p *peer) judge(now, patience tick) {
	p.isCallable = p.client.Answers()
	if now-p.heardBackAt > patience/2 || !p.isCallable {
		p.back.Store(nil)
	}
	if p.up = now-p.heardAt < patience; !p.up || p.report.Hears > 0 {
		p.deafSince = now
	}
	wasInTouch := p.inTouch
	if p.inTouch = p.up && !slices.Contains(p.report.Unheard, uint16(p.us)); wasInTouch && !p.inTouch {
		p.droppedAt[copy(p.droppedAt[:], p.droppedAt[1:])] = now
	}
	switch well := p.up && len(p.report.Held) > 0 && !p.report.Unwell; {
	case well && p.wellSince == 0:
		p.wellSince = now
	case !well && p.wellSince != 0:
		if now-p.wellSince > maxProbation {
			p.probation = minProbation
		}
		p.wellSince, p.probation = 0, min(4*p.probation, maxProbation)
	}
}

func (p *peer) keepsDropping(since tick) bool { return p.droppedAt[0] > max(since, 0) }

func (p *peer) isTrusted(now tick) bool { return p.wellSince != 0 && now-p.wellSince >= p.probation }

// heldBy returns the ID of the server's replica of p, as last reported, or zero.
func (n *node) heldBy(id roster.ServerID, p paddock.Partition) uint64 {
	if id == n.self {
		return n.slots[p].replica
	}
	if peer := n.peer(id); peer != nil && int(p) < len(peer.report.Held) {
		return peer.report.Held[p]
	}
	return 0
}

func (n *node) isUp(id roster.ServerID) bool {
	peer := n.peer(id)
	return id == n.self || peer != nil && peer.up
}

// isAlive reports whether the replica's server is up and still holds it.
func (n *node) isAlive(p paddock.Partition, replica uint64) bool {
	return n.isUp(roster.ServerOf(replica)) && n.heldBy(roster.ServerOf(replica), p) == replica
}

// adopt takes up a roster if it is newer, and saves it so that a restart can find the other servers.
func (n *node) adopt(r *roster.Roster) {
	if r.Version <= n.roster.Version || len(r.Placement) != len(n.slots) {
		return
	}
	n.keepRoster(r.WithAddresses(n.roster.Servers))
}

func (n *node) keepRoster(r *roster.Roster) {
	n.useRoster(r)
	n.announce = true // a server that has just been added is up from now on
	n.rosterChanged.Ring()
	// If two saves pass each other, the peers will bring the newer roster back.
	n.work(func() error { return n.saveRoster(r, pebble.Sync) })
}

func (n *node) useRoster(r *roster.Roster) {
	n.roster, n.self = r, r.IDOf(n.Name)
	peers := make([]*peer, len(r.Servers)+1)
	for i, server := range r.Servers {
		id := roster.ServerID(i + 1)
		if known := n.peer(id); server.Removed || id == n.self {
			continue
		} else if known != nil && known.us == n.self && known.addr == server.Addr && known.name == server.Name {
			peers[id] = known
		} else {
			peers[id] = &peer{us: n.self, name: server.Name, addr: server.Addr, client: n.Pool.To(server.Addr), heardAt: longAgo, deafSince: n.now, probation: minProbation, sending: make(chan struct{}, 2)}
		}
	}
	n.peers.Store(&peers)
	n.seated.Store(r)
	n.reseat.Ring()
	for p := range n.slots {
		if g := n.slots[p].group; g != nil && g.term != nil {
			g.term.setVoters(g.otherVoters())
		}
	}
	n.publishRoutes()
}

func (n *node) publishRoutes() {
	routes := &route.Map{Servers: n.roster.AddrsExcept(""), Leads: make([]route.Lead, len(n.slots))}
	routes.Site = slices.Concat(n.Founding.AddrsExcept(""), n.BlockServers)
	if len(n.roster.Placement) > 0 {
		routes.Replicas = n.roster.Replicas()
	}
	for p := range n.slots {
		claim := &n.slots[p].claim
		if id := roster.ServerOf(claim.Leader); id != 0 && int(id) <= len(n.roster.Servers) {
			routes.Leads[p] = route.Lead{Addr: n.roster.Servers[id-1].Addr, Term: claim.Term}
		}
	}
	n.routes.Store(routes)
	n.Router.Learn(routes)
}

func (n *node) send(p paddock.Partition, m *pb.Message) {
	peer := n.peer(roster.ServerOf(m.GetTo()))
	if peer == nil {
		return
	}
	peer.outbox = append(peer.outbox, pack(p, m))
	for _, e := range m.GetEntries() {
		peer.outboxBytes += raftlog.SizeOf(e)
	}
	if peer.outboxBytes >= envelopeBytes {
		n.sendEnvelope(peer, nil)
	}
}

func (n *node) sendEnvelopes() {
	var news *report
	if n.announce && n.self != 0 {
		news = n.report()
	}
	n.announce = false
	for _, peer := range *n.peers.Load() {
		if peer != nil && (news != nil || len(peer.outbox) > 0 || len(n.untold) > 0) {
			n.sendEnvelope(peer, news)
		}
	}
	n.untold = nil
}

func (n *node) sendEnvelope(to *peer, news *report) {
	e := &envelope{Founding: n.fingerprint, From: n.self, Messages: to.outbox, Report: news, Attested: n.untold, Origin: uint64(n.Origin())}
	view := n.panel.Own.View()
	e.Incarnation, e.Seen = n.incarnation.Load(), view.Seen[to.name]
	e.Recorded, e.Upheld, e.Reached = n.panel.Own.OwnMark(), n.upheldOf(to), to.reached
	e.WholeView = !to.up || news != nil && n.now%second == 0
	if e.WholeView {
		e.View, e.Renumbered = view, n.roster.Renumbered()
	} else if news != nil {
		e.View.Seen = view.Seen
	}
	if n.self != 0 {
		e.Addr, e.RosterVersion = n.roster.Servers[n.self-1].Addr, n.roster.Version
	}
	// A server that is silent may be a new one, waiting to learn who it is. Until this disk has been judged, its roster may be an abandoned one.
	if news != nil && (n.started || n.parked != nil) && n.roster.Version > 0 && (to.report.RosterVersion < n.roster.Version || !to.up) {
		e.Roster = n.roster
	}
	if !notify(to, deliver, e) {
		for _, m := range to.outbox {
			if g := n.slots[m.Partition].group; g != nil && m.Type == pb.MsgApp {
				g.raw.ReportUnreachable(m.To)
			}
		}
	}
	clear(to.outbox)
	to.outbox, to.outboxBytes = to.outbox[:0], 0
}

func (n *node) report() *report {
	r := &report{RosterVersion: n.roster.Version, Full: n.full.Load(), Hears: n.hears, HeardLeaders: n.heardLeaders(), Level: paddock.Level, Unheard: n.unheard()}
	own := n.ailment()
	r.Ailment, r.Unwell, r.Hung = uint8(own), own != sound, own == hung
	r.WantsAttestations, r.WantedPatience = n.now < n.askUntil, n.wantedPatience.Load()
	r.SpareBytes, r.Sizes, r.Mark = n.spareBytes.Load(), n.replicaSizes(), n.reportedMark()
	r.ReserveBytes = n.reserveBytes.Load()
	if !n.started {
		return r
	}
	r.Held, r.Ends = make([]uint64, len(n.slots)), make([]raftlog.Position, len(n.slots))
	for p := range n.slots {
		if !n.standingBy {
			r.Held[p] = n.slots[p].replica
		}
		g := n.slots[p].group
		if g == nil {
			continue
		}
		if r.Ends[p] = g.log.End(); g.leading {
			r.Claims = append(r.Claims, g.claim())
		}
	}
	n.noteClaims(r.Claims)
	n.metrics.leads.Set(float64(len(r.Claims)))
	return r
}

func (n *node) receive(e *envelope, back *wire.Back) {
	if e.Founding != n.fingerprint {
		n.complaint.Do(func() {
			n.Log.Error("ignoring a server that was given other founders, partitions or replicas; those must be the same everywhere, for good")
		})
		return
	}
	if n.Origin().Conflicts(witness.Founding(e.Origin)) {
		return
	}
	n.hearOfIncarnation(e)
	n.hearOfAddresses(e.Renumbered)
	if !n.passesUpheld(e) || !n.sharesHistory(e) {
		return
	}
	if e.Roster != nil {
		n.adopt(e.Roster)
	}
	from := n.peer(e.From)
	// A server that was removed has the ID of any other that has been added under its name.
	if from == nil || e.Addr != "" && e.Addr != from.addr && e.RosterVersion < n.roster.Version {
		return
	}
	if view := n.panel.Own.View(); e.WholeView {
		from.forked = view.Forks(e.View)
	} else if !from.up {
		from.forked = from.forked || view.Doubts(e.View)
	}
	if from.forked && !n.standingBy {
		return
	}
	from.heardAt, from.up = n.now, true
	from.hearOver(back, e.From, n.now)
	n.hearAttestations(from, e)
	for i := range e.Messages {
		if m := &e.Messages[i]; int(m.Partition) < len(n.slots) {
			if g := n.slots[m.Partition].group; g != nil && g.id == m.To {
				g.receive(m)
			}
		}
	}
	if e.Report != nil {
		from.report = *e.Report
		n.overhear(from, e.Report.Mark, e.Recorded)
		n.noteClaims(slices.DeleteFunc(e.Report.Claims, func(c claim) bool { return int(c.Partition) >= len(n.slots) }))
	}
}

// sharesHistory reports false if either server has abandoned a history that the other took part in.
// One that has yet to judge its disk listens to a later incarnation, since it may need its roster to find any witness.
func (n *node) sharesHistory(e *envelope) bool {
	ours := n.incarnation.Load()
	return (e.Incarnation == ours || e.Incarnation > ours && !n.started) && !n.panel.Own.Abandons(e.Seen)
}

func (n *node) noteClaims(claims []claim) {
	news := false
	for _, c := range claims {
		slot := &n.slots[c.Partition]
		if c.Term < slot.claim.Term {
			continue
		}
		news = news || c.Term > slot.claim.Term
		slot.claim, slot.claimedAt = c, n.now
		if slot.group != nil && c.Leader != slot.group.id {
			slot.group.hearLeader(c)
		}
	}
	if news {
		n.publishRoutes()
	}
}

// leaderOf returns the claim of p's leader, or nil if none has been heard lately.
func (n *node) leaderOf(p paddock.Partition) *claim {
	if slot := &n.slots[p]; n.now-slot.claimedAt < n.patience {
		return &slot.claim
	}
	return nil
}
