package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/net/credential"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store"
	"github.com/paddockfs/paddock/internal/store/host"
	"github.com/paddockfs/paddock/internal/store/host/roster"
	"github.com/paddockfs/paddock/internal/wait"
)

// A survey outwaits an election and a paused server, and still ends within 5 s.
const (
	leaderTimeout = 3500 * time.Millisecond
	memberTimeout = 700 * time.Millisecond
	// A server that another still hears from is only slow, and gets longer, out of the time that the leader did not need.
	slowMemberTimeout = 3 * time.Second
	// For a moment after an election or a hiccup, a leader has no word of servers that lack nothing.
	settlingTime = 2 * time.Second
)

const (
	stateLive    = "live"
	stateFencing = "fencing"
	stateFenced  = "fenced"
)

// A status is how the filesystem stands. Scripts rely on these fields.
type status struct {
	// Leader leads the control partition. It is empty if none answered, and then Mounts and the space are unknown.
	Leader        string            `json:"leader"`
	Partitions    []partitionStatus `json:"partitions"`
	Mounts        []mountStatus     `json:"mounts"`
	CatchingUp    []string          `json:"catching_up"`
	UsedBytes     uint64            `json:"used_bytes"`
	CapacityBytes uint64            `json:"capacity_bytes"`
	// ReservedBytes of the capacity are kept for files that have called fallocate, with every copy counted.
	ReservedBytes uint64         `json:"reserved_bytes"`
	Servers       []serverStatus `json:"servers"`
	// AtRiskArenas have fewer good copies than they should.
	AtRiskArenas int `json:"at_risk_arenas"`
	// The healing that is under way has seen to HealedArenas, and has PendingArenas to go.
	HealedArenas  int `json:"healed_arenas"`
	PendingArenas int `json:"pending_arenas"`
	heldUp        string
	// fleet is the leader's account of the block servers, if it gave one.
	fleet *arena.Status
	views host.Views
	// FoundLoss says that a scrub has found files that have lost data. Only "paddock status" asks.
	FoundLoss bool `json:"found_loss,omitempty"`
	// Backup is the open one, if there is any. Only "paddock status" asks.
	Backup *backupStatus `json:"backup,omitempty"`
	// AwaitsRepair says that the metadata has gone back in time, and fsck has yet to repair the files.
	AwaitsRepair bool `json:"awaits_repair,omitempty"`
	// GrowthHeldUp says why partitions are not given the further replicas that they are due.
	GrowthHeldUp string `json:"growth_held_up,omitempty"`
	// AwaitsAuthority says that the servers admit no mount, since they may have forgotten a revocation. Only "paddock status" asks.
	AwaitsAuthority bool `json:"awaits_authority,omitempty"`
	// Trash is nil unless "paddock status" asks.
	Trash *trashStatus `json:"trash,omitempty"`
	// Tolerance is nil while some partition's replicas are unknown.
	Tolerance *tolerance `json:"outlasts,omitempty"`
	fixedSets bool
	// Margin is nil unless "paddock status" asks, and the leader answers.
	Margin *marginStatus `json:"margin,omitempty"`
	// StuckJobs is empty unless "paddock status" asks.
	StuckJobs []jobStatus `json:"stuck_jobs,omitempty"`
	// Problems each say what is wrong, and what to do.
	Problems []string `json:"problems"`
}

type partitionStatus struct {
	ID       int      `json:"id"`
	Leader   string   `json:"leader"`
	Replicas []string `json:"replicas"`
	term     uint64
}

type mountStatus struct {
	Name    string        `json:"name"`
	Epoch   paddock.Epoch `json:"epoch"`
	State   string        `json:"state"`
	Version string        `json:"version,omitempty"`
	Reason  string        `json:"reason,omitempty"`
	// Held is true of a fenced epoch whose mount still runs, and refuses changes until it rejoins.
	Held bool `json:"held,omitempty"`
	// Stuck says why its fence does not end, or the listing of the files that it was writing.
	Stuck string `json:"stuck,omitempty"`

	mayBeHeld bool
	fence     api.FenceNumber
}

type serverStatus struct {
	Name       string `json:"name"`
	Role       string `json:"role"`
	Addr       string `json:"addr"`
	Version    string `json:"version,omitempty"`
	Level      int    `json:"level,omitempty"`
	Up         bool   `json:"up"`
	CatchingUp bool   `json:"catching_up"`
	Draining   bool   `json:"draining"`
	Full       bool   `json:"full"`
	// Lost is true of a metadata server that was down for so long that its replicas were given to others.
	Lost bool `json:"lost,omitempty"`
	// Hung is true of a metadata server that answers, though its disk does not.
	Hung bool `json:"hung,omitempty"`
	// NoteHung is the same for the storage of its note.
	NoteHung bool `json:"note_hung,omitempty"`
	// Slow says why a server is slow beside the others of its kind, if it is. Only "paddock status" asks.
	Slow string `json:"slow,omitempty"`
	// Unsteady is true of a metadata server that keeps falling silent for most of the others.
	Unsteady bool `json:"unsteady,omitempty"`
	// Awaits names the witnesses that keep a metadata server's start, or its changes, waiting.
	Awaits     []string `json:"awaits,omitempty"`
	standingBy bool
	// stranded is as in store.Status.
	stranded bool
	// Only block servers have these.
	UsedBytes     uint64 `json:"used_bytes,omitempty"`
	CapacityBytes uint64 `json:"capacity_bytes,omitempty"`
}

func (s *status) leaderless() (ids []int) {
	for _, p := range s.Partitions {
		if p.Leader == "" {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

const awaitsOrder = `Most metadata servers have an empty or old disk. If their own are not mounted, stop them and mount those. ` +
	`If the disks were put back on purpose, run "paddock restore". If the filesystem is new, run "paddock format".`

// awaitsOrder reports whether so many metadata servers stand by that waiting will not help.
func (s *status) awaitsOrder() bool {
	lead := 0
	for _, server := range s.Servers {
		if server.standingBy {
			lead++
		} else if server.Role == cluster.RoleMeta {
			lead--
		}
	}
	return lead > 0 && len(s.leaderless()) > 0
}

// count returns how many mounts are in the state.
func (s *status) count(state string) (n int) {
	for _, m := range s.Mounts {
		if m.State == state {
			n++
		}
	}
	return n
}

// survey gathers what can be learned in a few seconds, whatever is down.
func (c *console) survey(ctx context.Context) *status {
	s := &status{CatchingUp: []string{}, Problems: []string{}}
	began := time.Now()
	blocks, leaderErr := c.askLeader(ctx, s)
	ctx, cancel := context.WithTimeout(ctx, memberTimeout+max(leaderTimeout-time.Since(began), 0))
	defer cancel()
	c.askMembers(ctx, s)
	s.Servers = append(s.Servers, blocks...)
	if leaderErr != nil {
		s.Partitions[paddock.Control].Leader = ""
	}
	s.Leader = s.Partitions[paddock.Control].Leader
	for _, server := range s.Servers {
		if server.CatchingUp {
			s.CatchingUp = append(s.CatchingUp, server.Name)
		}
	}
	if leaderErr != nil && len(blocks) == 0 {
		// Only the leader knows what a block server lacks, and operators pull disks once this list is empty.
		for _, server := range c.config.Block {
			s.CatchingUp = append(s.CatchingUp, server.Name)
		}
	}
	s.Tolerance, s.fixedSets = toleranceOf(s, metaDomainIn(c.config)), len(c.config.Sets) > 0
	c.diagnose(s, leaderErr)
	return s
}

// settled surveys again, for a moment, while every server answers and yet some are said to be catching up, or are not heard.
// It takes no longer than one survey may.
func settled(ctx context.Context, survey func(context.Context) *status) *status {
	began, s := time.Now(), survey(ctx)
	ctx, cancel := context.WithDeadline(ctx, began.Add(leaderTimeout+memberTimeout))
	defer cancel()
	for s.allAnswer() && len(s.CatchingUp)+len(s.views.Cuts()) > 0 && time.Since(began) < settlingTime && wait.For(ctx, 200*time.Millisecond) {
		if next := survey(ctx); ctx.Err() == nil {
			s = next
		}
	}
	return s
}

func (s *status) allAnswer() bool {
	return s.Leader != "" && !slices.ContainsFunc(s.Servers, func(server serverStatus) bool { return !server.Up })
}

// askLeader fills in the mounts and the space, and returns the block servers.
func (c *console) askLeader(ctx context.Context, s *status) (blocks []serverStatus, err error) {
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	var (
		group    sync.WaitGroup
		blockErr error
	)
	group.Go(func() { blocks, blockErr = c.blockServers(ctx, s) })
	s.Mounts, err = c.mounts(ctx)
	group.Wait()
	return blocks, cmp.Or(err, blockErr)
}

func (c *console) blockServers(ctx context.Context, s *status) (servers []serverStatus, err error) {
	fleet, err := route.Call(ctx, c.router, paddock.Control, arena.GetStatus, &wire.Empty{})
	if err != nil {
		return nil, err
	}
	s.fleet, s.AwaitsRepair, s.ReservedBytes = fleet, fleet.Salvaged, fleet.KeptBytes
	s.UsedBytes, s.CapacityBytes, s.AtRiskArenas = fleet.UsedBytes, fleet.CapacityBytes, fleet.AtRiskArenas
	s.HealedArenas, s.PendingArenas, s.heldUp = fleet.HealedArenas, fleet.PendingArenas, fleet.HeldUp
	for _, b := range fleet.Servers {
		servers = append(servers, serverStatus{
			Name: b.Name, Role: cluster.RoleBlock, Addr: b.Addr, Up: b.Up, CatchingUp: b.CatchingUp, Draining: b.State != "active",
			Full: b.NearlyFull, UsedBytes: b.UsedBytes, CapacityBytes: b.CapacityBytes,
		})
	}
	for _, listed := range c.config.Block {
		if !slices.ContainsFunc(servers, func(known serverStatus) bool { return known.Name == listed.Name }) {
			servers = append(servers, serverStatus{Name: listed.Name, Role: cluster.RoleBlock, Addr: listed.Addr})
		}
	}
	return servers, nil
}

// askMembers fills in the partitions and the metadata servers. Each server's view may be
// stale, so it takes a partition from the newest term, and a server's health from its own mouth.
func (c *console) askMembers(ctx context.Context, s *status) {
	for id := range c.config.Partitions {
		s.Partitions = append(s.Partitions, partitionStatus{ID: id, Replicas: []string{}})
	}
	views := c.memberViews(ctx)
	assumeSeats(views, c.config)
	s.views = views
	var newest *store.Status
	for addr, view := range views {
		for id, p := range view.Partitions[:min(len(view.Partitions), len(s.Partitions))] {
			known := &s.Partitions[id]
			leads := p.Leader != "" && view.MemberAt(addr).Name == p.Leader
			if len(p.Replicas) == 0 || p.Term < known.term || p.Term == known.term && known.Leader != "" && !leads {
				continue
			}
			*known = partitionStatus{id, p.Leader, slices.Sorted(slices.Values(p.Replicas)), p.Term}
			if id == int(paddock.Control) {
				newest = view
			}
		}
	}
	if newest == nil {
		newest = &store.Status{}
		for _, server := range c.config.Meta {
			newest.Members = append(newest.Members, store.MemberStatus{Name: server.Name, Addr: server.Addr})
		}
	}
	unsteady := views.Unsteady()
	s.GrowthHeldUp = newest.GrowthHeldUp
	for _, m := range newest.Members {
		// A partition whose replicas nobody has told of may be on any server.
		mayHold := func(p partitionStatus) bool { return len(p.Replicas) == 0 || slices.Contains(p.Replicas, m.Name) }
		drained := m.Draining && !slices.ContainsFunc(s.Partitions, mayHold)
		server := serverStatus{Name: m.Name, Role: cluster.RoleMeta, Addr: m.Addr, CatchingUp: !m.Lost && !drained, Draining: m.Draining, Lost: m.Lost}
		server.stranded, server.Unsteady = slices.Contains(newest.Stranded, m.Name), slices.Contains(unsteady, m.Name)
		if view := views[m.Addr]; view != nil {
			own := ownWord(view, m.Name)
			server.Up, server.CatchingUp, server.Full, server.NoteHung = true, m.CatchingUp || own.CatchingUp, own.Full, own.NoteHung
			server.Awaits, server.standingBy, server.Hung = c.namesAt(own.Awaits), own.StandingBy, own.Hung && !own.Full && !own.NoteHung // a full one waits for room
		}
		s.Servers = append(s.Servers, server)
	}
}

// namesAt returns the names of the servers at those addresses, as far as the description has them.
func (c *console) namesAt(addrs []string) (names []string) {
	servers := c.config.Servers()
	for _, addr := range addrs {
		if i := slices.IndexFunc(servers, func(s cluster.Server) bool { return s.Addr == addr }); i >= 0 {
			addr = servers[i].Name
		}
		names = append(names, addr)
	}
	return names
}

// ownWord returns what a server's view says of that server. The others may still go by what its last process told them.
// One that has not heard from its witnesses, or whose disk is too empty to list the server itself, is catching up.
func ownWord(view *store.Status, name string) store.MemberStatus {
	for _, m := range view.Members {
		if m.Name == name {
			m.CatchingUp = m.CatchingUp || m.Waiting
			return m
		}
	}
	return store.MemberStatus{CatchingUp: true}
}

// hearOfOthers reports whether any server hears from one that has yet to answer.
func hearOfOthers(views map[string]*store.Status, answered map[string]bool) bool {
	for _, view := range views {
		if slices.ContainsFunc(view.Members, func(m store.MemberStatus) bool { return m.Up && !answered[m.Addr] }) {
			return true
		}
	}
	return false
}

// memberViews asks the founders, and every other metadata server that they name. Its keys are addresses.
func (c *console) memberViews(ctx context.Context) host.Views {
	ctx, cancel := context.WithTimeout(ctx, slowMemberTimeout)
	defer cancel()
	type answer struct {
		addr string
		view *store.Status
	}
	answers, asked := make(chan answer), map[string]bool{}
	ask := func(addr string) {
		if !asked[addr] {
			asked[addr] = true
			go func() {
				view, _ := store.GetStatus.Call(ctx, c.pool.To(addr), &wire.Empty{})
				answers <- answer{addr, view}
			}()
		}
	}
	for _, addr := range c.config.MetaAddrs() {
		ask(addr)
	}
	views, answered := map[string]*store.Status{}, map[string]bool{}
	for due := time.After(memberTimeout); len(answered) < len(asked); {
		select {
		case <-due:
			due = nil
		case a := <-answers:
			if answered[a.addr] = true; a.view != nil {
				views[a.addr] = a.view
				for _, m := range a.view.Members {
					ask(m.Addr)
				}
			}
		}
		if due == nil && len(views) > 0 && !hearOfOthers(views, answered) {
			cancel()
		}
	}
	return views
}

// diagnose lists the problems, gravest first.
func (c *console) diagnose(s *status, leaderErr error) {
	report := func(format string, args ...any) { s.Problems = append(s.Problems, fmt.Sprintf(format, args...)) }
	if s.awaitsOrder() {
		report(awaitsOrder)
	}
	if leaderless := s.leaderless(); len(leaderless) > 0 {
		report("Partitions %v have no leader that answers, so calls on their files wait. Bring back a majority of their metadata servers.", leaderless)
	}
	if leaderErr != nil {
		report("Mounts, block servers and space are unknown: %v.", leaderErr)
	}
	for _, server := range s.Servers {
		switch {
		case !server.Up && server.Lost:
			report("%s is lost, and other servers have been given its replicas. Start it, or run \"paddock meta remove %[1]s\".", server.Name)
		case !server.Up:
			report("%s does not answer at %s. Start it, or look at its log and its network.", server.Name, server.Addr)
		case server.Hung:
			report("The disk of %s hangs. Look at its kernel's log, and replace the disk if it has failed.", server.Name)
		case server.NoteHung:
			report("The storage of %s's note in joined/ hangs or fails, so it confirms nothing. Mend that storage.", server.Name)
		case server.Full:
			report("%s is nearly out of disk. Give it more room, or delete snapshots and then files.", server.Name)
		case len(server.Awaits) > 0:
			report("%s waits for its witnesses %s. Start them or, if they are gone for good, see \"paddock meta vouch --help\".", server.Name, english.OxfordWordSeries(server.Awaits, "and"))
		case server.standingBy:
			report("%s has an empty or old disk, and is refilled once every partition has a leader. If its own disk is not mounted, stop it and mount that.", server.Name)
		case server.CatchingUp:
			report("%s is catching up. Wait for it before you stop another server.", server.Name)
		}
		if server.stranded {
			report("The replicas of %s are not rebuilt: %v.", server.Name, roster.ErrNoRoom)
		}
	}
	for _, cut := range s.views.Cuts() {
		report("%s answers, but it and %s do not hear each other. Look at the network and the firewalls between them.", cut.Server, english.OxfordWordSeries(cut.From, "and"))
	}
	s.Problems = append(s.Problems, slices.Concat(blockDomainProblems(s.fleet, s.Servers), metaDomainProblems(c.config, s))...)
	s.Problems = append(s.Problems, s.stuckFences()...)
	if s.AtRiskArenas > 0 {
		report("%s short of a copy. That heals by itself; stop no other block server meanwhile.", english.Plural(s.AtRiskArenas, "arena is", "arenas are"))
	}
	if s.PendingArenas > 0 && s.heldUp != "" {
		report("Healing has %s to go, and is held up: %s.", english.Plural(s.PendingArenas, "arena", ""), s.heldUp)
	} else if s.PendingArenas > 0 {
		report("Healing has seen to %d of %d arenas.", s.HealedArenas, s.HealedArenas+s.PendingArenas)
	}
	if s.fleet != nil && s.fleet.NearlyFull {
		report("The block servers are %d%% full. Delete files, or add a block server.", 100*(s.UsedBytes+s.ReservedBytes)/max(s.CapacityBytes, 1))
	}
	for _, kept := range listCredentials(c.config) {
		if left := time.Until(kept.Expires); left < credential.WarningPeriod && !isNotedAsRevoked(c.config, kept) {
			report("The credential %s ends on %s. Run \"paddock credential renew %[1]s\", and copy the file to its host.", kept.Name, kept.Expires.Format(time.DateOnly))
		}
	}
}
