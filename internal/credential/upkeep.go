package credential

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/paddockfs/paddock/internal/wait"
	"github.com/paddockfs/paddock/internal/wire"
)

const (
	// WarningPeriod is how long before a credential expires that its holder starts to say so.
	WarningPeriod  = 30 * 24 * time.Hour
	compareTimeout = 2 * time.Second
)

// Keep runs until ctx ends. Once in each period it compares revocations with the
// servers, hangs up on peers whose credentials have expired, and warns if its own soon will.
func (n *Network) Keep(ctx context.Context, servers []string, period time.Duration) {
	daily := rate.Sometimes{Interval: 24 * time.Hour}
	for ctx.Err() == nil {
		n.compareAll(ctx, servers)
		n.hangUpOnLapsed()
		if own := n.Credential(); time.Until(own.Expires) < WarningPeriod {
			daily.Do(func() {
				n.Log.Warn("this node's credential expires soon; replace it with \"paddock credential renew\"", "file", n.path, "expires", own.Expires)
			})
		}
		wait.For(ctx, period)
	}
}

func (n *Network) compareAll(ctx context.Context, servers []string) {
	pool := wire.NewPool(n)
	defer pool.Close()
	ctx, cancel := context.WithTimeout(ctx, compareTimeout)
	defer cancel()
	var group sync.WaitGroup
	for _, addr := range servers {
		group.Go(func() { n.Compare(ctx, pool.To(addr)) }) // one that is down is asked again next time
	}
	group.Wait()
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
