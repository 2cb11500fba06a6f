package host

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/speed"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store/host/roster"
)

// Leads leave the servers that the roster prefers for two reasons. A server that is slow beside the others gives up all.
// One that is much busier than another passes on all but its busiest partition. A partition's *load* is the bytes a second that its log takes,
// which every replica sees, so that a new leader knows it at once.

const (
	// busyLoad is about 2,000 files a second. A move costs a partition's callers a pause and their caches, so a server with less moves nothing.
	busyLoad = 2 << 20
	// A lead is passed on if its server has shedRatio times what the other then would. It goes back if that leaves no more than returnRatio.
	shedRatio, returnRatio = 1.5, 1.2
	// Each second's load counts for one part in loadMemory.
	loadMemory = 4
	// A notice, and a verdict that this server is slow, hold for noticeLasts.
	noticeLasts = 3 * second
)

// balance is a node's share of this.
type balance struct {
	// loggedBytes counts each partition's since the last weighing.
	loggedBytes []atomic.Int64

	// The rest belongs to the loop.

	loads     []float64
	weighedAt time.Time
	notices   map[roster.ServerID]*heardNotice
	isSlow    bool
}

type heardNotice struct {
	loadNotice
	at tick
}

func newBalance(partitions int) balance {
	return balance{loggedBytes: make([]atomic.Int64, partitions), loads: make([]float64, partitions),
		weighedAt: time.Now(), notices: map[roster.ServerID]*heardNotice{}}
}

func (h *Host) handleLoads() {
	h.meter = speed.NewMeter(h.Server, h.metrics.syncSeconds)
	tellLoad.Handle(h.Server, func(_ context.Context, notice *loadNotice) (*wire.Empty, error) {
		n := h.node.Load()
		n.post(func() { n.notices[roster.ServerID(notice.From)] = &heardNotice{*notice, n.now} })
		return nil, nil
	})
}

func (n *node) watchSpeed() {
	n.meter.Run(n.ctx, func(own speed.Reading) { n.post(func() { n.weigh(own) }) })
}

// countLoad belongs to the applier.
func (g *group) countLoad(jobs []applyJob) {
	for _, job := range jobs {
		for _, e := range job.entries {
			g.node.loggedBytes[g.partition].Add(int64(len(e.GetData())))
		}
	}
}

func (n *node) weigh(own speed.Reading) {
	elapsed := max(time.Since(n.weighedAt), time.Second).Seconds()
	n.weighedAt = time.Now()
	for p := range n.loads {
		n.loads[p] += (float64(n.loggedBytes[p].Swap(0))/elapsed - n.loads[p]) / loadMemory
	}
	load, _ := n.ownLoad()
	var others []speed.Reading
	for id, peer := range *n.peers.Load() {
		if peer == nil || !peer.up {
			continue
		}
		tellLoad.Notify(peer.client, &loadNotice{uint16(n.self), own, load})
		if notice := n.noticeFrom(roster.ServerID(id)); notice != nil {
			others = append(others, notice.Speed)
		}
	}
	why := own.WhySlow(others)
	if why != "" {
		if n.ail(slow, noticeLasts); !n.isSlow {
			n.Log.Info("this server is slow beside the others, so it gives up its leads", "why", why)
		}
	}
	n.isSlow = why != ""
}

// noticeFrom returns nil if the server has sent none lately.
func (n *node) noticeFrom(id roster.ServerID) *heardNotice {
	if notice := n.notices[id]; notice != nil && n.now-notice.at < noticeLasts {
		return notice
	}
	return nil
}

func (n *node) ownLoad() (sum, busiest float64) {
	for p, load := range n.loads {
		if g := n.slots[p].group; g != nil && g.leading {
			sum, busiest = sum+load, max(busiest, load)
		}
	}
	return sum, busiest
}

// isBetterLedBy reports whether p's lead should go to that server, which is well.
func (n *node) isBetterLedBy(p paddock.Partition, server roster.ServerID) bool {
	isPreferred, notice := n.roster.Placement[p][0] == server, n.noticeFrom(server)
	own, busiest := n.ownLoad()
	if notice == nil {
		return isPreferred
	}
	return shouldMove(n.loads[p], own, busiest, notice.Load, isPreferred)
}

// shouldMove is given the loads of a partition, of its leader, of the busiest partition there, and of another server.
// No move makes its own reverse due, so leads come to rest.
func shouldMove(partition, own, busiest, other float64, isPreferred bool) bool {
	if other += partition; isPreferred && (other < busyLoad/2 || other <= returnRatio*own) {
		return true
	}
	return own >= busyLoad && partition < busiest && own > shedRatio*other
}

// noteMove keeps further leads from following this one on the strength of the same notice.
func (n *node) noteMove(p paddock.Partition, server roster.ServerID) {
	if n.handedOverAt = n.now; n.noticeFrom(server) != nil {
		n.notices[server].Load += n.loads[p]
	}
}
