package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/store/disk"
	"github.com/paddockfs/paddock/internal/store/host/raftlog"
	"github.com/paddockfs/paddock/internal/store/host/roster"
	"github.com/paddockfs/paddock/internal/wait"
)

// A tick is the unit of every timeout here. A node counts only the ticks that its
// loop was there for, so a server that is starved or paused blames nobody else.
type tick int64

const (
	tickInterval = 50 * time.Millisecond
	second       = tick(time.Second / tickInterval)
	// longAgo is before any timeout could have begun.
	longAgo = -1000 * second
)

var errStopped = fmt.Errorf("%w: the store has stopped", paddock.ErrUnavailable)

// A node is a host at work on one opening of its disk.
type node struct {
	*Host
	disk *disk.Disk
	// behind means that the disk is known to be out of date, whatever the witnesses say.
	behind bool
	parked *parking // nil unless the node only stands in for a store that does not open
	// order is the one that this start carries out. It has no request if there is none.
	order *order
	// logBytes is how much log each replica keeps for peers that fall behind.
	logBytes int

	ctx     context.Context
	stopped chan struct{}
	workers sync.WaitGroup
	inbox   *mailbox[func()]
	// syncs takes a batch to the log's writer. Syncing is set until the loop hears that it is done.
	syncs   chan []logWrite
	syncing atomic.Bool
	// vouched is rung by an operator who answers for the disk when the witnesses cannot.
	vouched       wait.Bell
	rosterChanged wait.Bell
	// replace is rung when a disk that stands by may take the last one's place.
	replace wait.Bell
	// marked is closed once the witnesses have this start's mark.
	marked chan struct{}
	// mark is the newest mark on the disk, and zero until this start has made its own. From then on only the log's writer raises it.
	mark atomic.Uint64
	// incarnation is the one that this node takes part in. While restoring, the restore that began it has not finished.
	incarnation atomic.Uint64
	restoring   atomic.Bool
	// gap is nil until this start has read its disk.
	gap atomic.Pointer[Gap]
	// attestRounds takes a round to the goroutine that calls the witnesses. Awaited names those that keep one waiting.
	attestRounds chan attestRound
	awaited      atomic.Pointer[[]string]
	// waived means that an operator has vouched, and the witnesses have not answered since.
	waived atomic.Bool
	seats
	balance
	// written is rung when the log has grown.
	written wait.Bell
	notekeeping
	saves  saves
	recent *recentWrites

	slots  []slot
	peers  atomic.Pointer[[]*peer] // by ServerID; nil for this server and removed ones
	routes atomic.Pointer[route.Map]
	full   atomic.Bool
	// spareBytes is the disk's room beyond twice its reserve. WantsRoom is rung while there is none.
	spareBytes, reserveBytes atomic.Int64
	wantsRoom                wait.Bell
	// catchUpBytes is how much more of committed entries the replicas may take for now.
	catchUpBytes atomic.Int64
	// wantedPatience is as in a report.
	wantedPatience atomic.Int64

	// The rest belongs to the loop.

	// patience is the silence after which a server counts as down.
	patience tick
	now      tick
	random   *rand.Rand
	roster   *roster.Roster
	self     roster.ServerID // zero until the roster names this server
	// started means that the witnesses have spoken, and the slots say what this server holds.
	started   bool
	startedAt tick
	// standingBy means that the disk is empty or old and has no mark yet, so its replicas are kept from the leaders.
	standingBy bool
	// restarting ends the loop, so that a new node judges the disk again.
	restarting bool
	// latestIncarnation is the latest that an envelope has had.
	latestIncarnation uint64
	overhearing
	// logWrites wait for the next sync. The last one began at syncBeganAt.
	logWrites   []logWrite
	syncBeganAt tick
	health
	// handedOverAt is when this server last gave away a lead that it was fit to keep.
	handedOverAt tick
	termsBegun   uint64
	// announce asks for a report at the end of this turn.
	announce bool
	// ownEntry has this server, if it has changed its own address, and heardOf the others that have said so.
	ownEntry []roster.Server
	heardOf  *roster.Roster
	attestation
	pacing
}

func newNode(h *Host, d *disk.Disk, behind bool, o *order) (*node, error) {
	partitions := len(h.Founding.Placement)
	n := &node{
		Host: h, disk: d, behind: behind, order: o, patience: electionTimeout, stopped: make(chan struct{}),
		inbox: newMailbox[func()](), syncs: make(chan []logWrite, 1),
		vouched: wait.NewBell(), rosterChanged: wait.NewBell(), written: wait.NewBell(),
		balance: newBalance(partitions), slots: make([]slot, partitions), replace: wait.NewBell(), wantsRoom: wait.NewBell(), marked: make(chan struct{}),
	}
	n.unnoted, n.reseat, n.raises = wait.NewBell(), wait.NewBell(), make(chan chan uint64)
	n.attestRounds, n.attested = make(chan attestRound, 1), make([]holding, partitions)
	// Replica IDs come from here, so it must differ between starts with the same seed.
	n.random = rand.New(rand.NewPCG(h.Seed^xxhash.Sum64String(h.Name), uint64(time.Now().UnixNano())))
	budget := h.Disk.MemoryBytes / 2
	if total, _ := d.Usage(); total > 0 {
		budget = min(budget, total/16)
	}
	n.recent = newRecentWrites(int(h.Disk.MemoryBytes / recentShare))
	n.spareBytes.Store(math.MaxInt64)
	n.logBytes = int(budget) / partitions
	for p := range n.slots {
		n.slots[p].claimedAt, n.slots[p].receiving = longAgo, make(chan struct{}, 1)
	}
	n.heardOf, n.overhearing = &roster.Roster{}, newOverhearing()
	if err := n.loadOwnEntry(); err != nil {
		return nil, err
	}
	r, err := n.loadRoster()
	if err != nil {
		return nil, err
	}
	n.peers.Store(new([]*peer))
	n.useRoster(r)
	return n, nil
}

// run returns nil when ctx ends, and otherwise why the disk cannot be used.
func (n *node) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	n.ctx = ctx
	n.workers.Go(func() { n.writeLogs(ctx) })
	if n.parked != nil {
		n.work(n.stayParked)
	} else {
		n.work(n.keepMark)
	}
	n.workers.Go(n.attest)
	n.workers.Go(n.watchStrain)
	n.workers.Go(n.watchSpeed)
	n.work(n.keepSeats)
	n.work(n.watchSpace)
	n.work(n.makeRoom)
	n.work(func() error { return n.disk.Patrol(ctx) })
	n.loop()
	n.disk.Patient.Store(false)
	close(n.stopped)
	for p := range n.slots {
		n.slots[p].stopGroup()
	}
	cancel()
	n.workers.Wait()
	for p := range n.slots {
		n.slots[p].dropArrival(0)
	}
	n.panel.Own.FallSilent()
	if err := n.disk.Close(); err != nil || !n.restarting {
		return err
	}
	return errRestart
}

// work runs a task that touches the disk. Its error is the disk's.
func (n *node) work(task func() error) {
	n.workers.Go(func() {
		if err := task(); err != nil && n.ctx.Err() == nil && !errors.Is(err, errStopped) {
			n.disk.Fail(err)
		}
	})
}

// post has the loop run fn soon, unless the node has stopped.
func (n *node) post(fn func()) {
	select {
	case <-n.stopped:
	default:
		n.inbox.add(fn)
		n.inbox.Ring()
	}
}

// ask runs fn in the loop, and returns its result.
func ask[T any](ctx context.Context, n *node, fn func() T) (none T, _ error) {
	result := make(chan T, 1)
	n.post(func() { result <- fn() })
	return await(ctx, n, result)
}

func await[T any](ctx context.Context, n *node, result <-chan T) (none T, _ error) {
	select {
	case r := <-result:
		return r, nil
	case <-n.stopped:
		return none, errStopped
	case <-ctx.Done():
		return none, errors.Join(paddock.ErrUnavailable, ctx.Err())
	}
}

func (n *node) loop() {
	defer func() {
		if r := recover(); r != nil && r != (raftlog.Unreadable{}) {
			panic(r)
		}
	}()
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	n.roundTimer = time.AfterFunc(0, n.inbox.Ring)
	defer n.roundTimer.Stop()
	var events []func()
	for n.disk.Err() == nil && !n.restarting {
		ticked := false
		select {
		case <-n.inbox.Bell:
		case <-ticker.C:
			ticked = true
		case <-n.disk.Failed():
			return
		case <-n.ctx.Done():
			return
		}
		events = n.inbox.take(events)
		for _, event := range events {
			event()
		}
		if ticked {
			n.tick()
		}
		n.finishTurn()
	}
}

func (n *node) tick() {
	n.now++
	n.announce = true
	n.choosePatience()
	n.judgePeers()
	n.heedOrders()
	n.tellOwnAddress()
	n.heedWitness()
	n.considerReplacing()
	n.repeatAttestations()
	for i := range n.slots {
		p, slot := paddock.Partition(i), &n.slots[i]
		if slot.group != nil {
			slot.group.tick()
		}
		cramped := n.isCramped(p)
		if cramped {
			slot.leastFree.Store(n.leastFree(p))
		}
		slot.cramped.Store(cramped)
		if n.started && !slot.reopening {
			n.followRoster(p)
		}
	}
}

// finishTurn carries out whatever the groups now want done.
//
// The log's syncs set the pace. While one is under way, new writes could not be synced here
// anyway, so they gather. When it ends, one turn acknowledges what it held and proposes
// what has gathered in every partition, so each peer gets one envelope for each sync.
func (n *node) finishTurn() {
	free := !n.syncing.Load()
	for p := range n.slots {
		if g := n.slots[p].group; g != nil && n.disk.Err() == nil {
			g.carryOut()
			g.acknowledge()
		}
	}
	if free && n.isRoundDue() {
		n.proposeRound()
	}
	n.considerAttesting()
	n.sendEnvelopes()
	if free && len(n.logWrites) > 0 {
		n.syncing.Store(true)
		n.awaitsOnlyNote.Store(false)
		n.syncs <- n.logWrites
		n.logWrites, n.syncBeganAt = nil, n.now
	}
}

func (n *node) proposeRound() {
	var last *Entry
	for p := range n.slots {
		if g := n.slots[p].group; g != nil && n.disk.Err() == nil {
			last = cmp.Or(g.propose(), last)
		}
	}
	if last != nil {
		n.noteRound(last)
	}
}
