package credential

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// WarningPeriod is how long before a credential expires that its holder starts to say so.
	WarningPeriod  = 30 * 24 * time.Hour
	compareTimeout = 2 * time.Second

	hurriedPeriod = 100 * time.Millisecond
	hurryFor      = 5 * time.Second
	shutPatience  = 500 * time.Millisecond
	// secondOpinionWait is long enough for a leader that is not among the founders to call.
	secondOpinionWait = 2 * time.Second
)

// Keep runs until ctx ends. Once in each period it compares revocations with the servers, and with those
// that they name. It also hangs up on peers whose credentials have expired, and warns if its own soon will.
func (n *Network) Keep(ctx context.Context, servers []string, period time.Duration) {
	daily := rate.Sometimes{Interval: 24 * time.Hour}
	known, began := servers, time.Now()
	for ctx.Err() == nil {
		known = n.withCallers(known)
		named, answers := n.compareAll(ctx, known)
		unheard := answers < len(known)
		if answers > 0 {
			known = slices.Compact(slices.Sorted(slices.Values(slices.Concat(servers, named))))
			unheard = answers < len(known)
		}
		if n.OneWillDo && !n.Outgrown.Load() && (time.Since(began) > secondOpinionWait || len(known) == 1 && !unheard) {
			n.settleForOne()
		}
		n.hangUpOnLapsed()
		n.saveAgain()
		n.reconsider()
		if own := n.Credential(); time.Until(own.Expires) < WarningPeriod {
			daily.Do(func() {
				n.Log.Warn("this node's credential expires soon; replace it with \"paddock credential renew\"", "file", n.path, "expires", own.Expires)
			})
		}
		// A server that has just started may have missed a revocation, so it does not wait for the period.
		if n.Discover != nil && (n.isShut() || !n.completeness().Complete || unheard && time.Since(began) < hurryFor) {
			wait.For(ctx, hurriedPeriod)
		} else {
			wait.For(ctx, period)
		}
	}
}

// compareAll returns the servers that were named, and how many answered. One that is down is asked again next time.
func (n *Network) compareAll(ctx context.Context, servers []string) (named []string, answers int) {
	pool := wire.NewPool(n)
	defer pool.Close()
	ctx, cancel := context.WithTimeout(ctx, compareTimeout)
	defer cancel()
	var mu sync.Mutex
	var group sync.WaitGroup
	for _, addr := range servers {
		group.Go(func() {
			others, err := n.compareAndDiscover(ctx, pool.To(addr))
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				named, answers = append(named, others...), answers+1
			}
		})
	}
	group.Wait()
	return named, answers
}

func (n *Network) compareAndDiscover(ctx context.Context, server *wire.Client) ([]string, error) {
	if err := n.compareAndComplete(ctx, server); err != nil || n.Discover == nil {
		return nil, err
	}
	return n.Discover(ctx, server)
}

// isShut reports whether callers are kept out because too few servers have yet said what is revoked.
func (n *Network) isShut() bool { return n.Wary && n.informed.Err() == nil }

// addrPrefix marks the protocol name in which a metadata server gives its address to those that it calls.
// A shut network calls that back, since it may know only of founders, and they may all be gone.
const addrPrefix = "addr1:"

// among returns the rest of the first protocol name that has the prefix.
func among(protocols []string, prefix string) string {
	for _, protocol := range protocols {
		if rest, ok := strings.CutPrefix(protocol, prefix); ok {
			return rest
		}
	}
	return ""
}

func (n *Network) lacksInformants() bool {
	return n.isShut() || n.Discover != nil && !n.clearance.isGiven.Load()
}

func (n *Network) noteCaller(name, addr string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.lacksInformants() {
		n.callers[name] = addr
	}
}

func (n *Network) withCallers(known []string) []string {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.lacksInformants() {
		return known
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Clone(known), maps.Values(n.callers)))))
}

// noteInformant opens the network once two servers have said what is revoked, since one may be revoked itself.
func (n *Network) noteInformant(addr string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.informants[n.dialled[addr]] = true; len(n.informants) > 1 || n.survivor == survivorOf(n.dialled[addr], addr) {
		n.inform()
	}
}

// settleForOne opens the network on the word of a single server, if there has been one.
func (n *Network) settleForOne() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.informants) > 0 {
		n.inform()
	}
}

// awaitRevocations holds a caller while the network is shut, for long enough that a start goes unnoticed.
func (n *Network) awaitRevocations(ctx context.Context) error {
	if !n.isShut() {
		return nil
	}
	select {
	case <-n.informed.Done():
		return nil
	case <-time.After(shutPatience):
	case <-ctx.Done():
	}
	return fmt.Errorf("no metadata server has yet said which credentials are revoked: %w", paddock.ErrBusy)
}

// Register adds the network's metrics.
func (n *Network) Register(registry prometheus.Registerer) {
	metrics := promauto.With(registry)
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "paddock_credential_expiry_timestamp_seconds", Help: "When this node's credential expires.",
	}, func() float64 { return float64(n.Credential().Expires.Unix()) })
	metrics.NewCounterFunc(prometheus.CounterOpts{
		Name: "paddock_connections_refused_total", Help: "Callers that were refused for their credential, or for want of room.",
	}, func() float64 { return float64(n.refusals.Load()) })
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "paddock_connections", Help: "Open connections, in either direction.",
	}, func() float64 {
		n.mu.Lock()
		defer n.mu.Unlock()
		return float64(len(n.open))
	})
}
