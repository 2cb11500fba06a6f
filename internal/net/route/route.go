// Package route finds the leader of a partition, and keeps calling until one answers.
//
// While calls wait, the router leaves one question with each metadata server, which answers as soon as it knows of a new leader.
package route

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// A call that has waited for patience starts asking whether its leader was deposed.
	patience = 200 * time.Millisecond
	// refreshPause is the least time between two rounds of asking for the map.
	refreshPause = 40 * time.Millisecond
	// busyPause takes its place for the calls of a leader that is heard from, and so is only slow. Questions would add to its load.
	busyPause = 2 * time.Second
	// A round asks this many servers, in rotation.
	refreshFanout  = 3
	refreshTimeout = 3 * time.Second
	maxRetryPause  = 100 * time.Millisecond
)

// A Router remembers who leads each partition.
type Router struct {
	pool *wire.Pool

	seeds []string
	// polling holds a value while one of the calls that wait for news keeps asking for it. The others sleep.
	polling chan struct{}
	// published is closed, and replaced, by Learn.
	published atomic.Pointer[chan struct{}]

	mu          sync.Mutex
	site        []string        // of the last map that was believed, without the retired seeds
	retired     map[string]bool // has each seed that such a map has listed, and whether it has since ceased to be a server
	servers     []string
	leads       []Lead
	changed     chan struct{} // closed, and replaced, when leads change
	next        int           // the next of servers to ask
	asking      map[string]bool
	digests     map[string]uint64 // of the last map that was learned from each server
	refreshedAt time.Time
	lastErr     error // why a server last failed to give its map
}

// New returns a router that starts from the addresses of some metadata servers.
func New(pool *wire.Pool, seeds []string) *Router {
	r := &Router{pool: pool, seeds: slices.Clone(seeds), servers: slices.Clone(seeds),
		polling: make(chan struct{}, 1), changed: make(chan struct{}), asking: map[string]bool{}, digests: map[string]uint64{}, retired: map[string]bool{}}
	r.published.Store(new(make(chan struct{})))
	return r
}

// Call calls the method on p's leader. It tries again after transient failures
// until ctx ends, so the request must be safe to repeat.
func Call[Request, Reply any](ctx context.Context, r *Router, p paddock.Partition, m wire.Method[Request, Reply], request *Request) (reply *Reply, err error) {
	err = r.Do(ctx, p, func(ctx context.Context, leader *wire.Client) (err error) {
		reply, err = m.Call(ctx, leader, request)
		return err
	})
	return reply, err
}

// Do runs attempt against p's leader until it gives an answer that is not
// transient, or ctx ends. An attempt is cancelled if its leader is deposed.
func (r *Router) Do(ctx context.Context, p paddock.Partition, attempt func(context.Context, *wire.Client) error) error {
	defer wait.Begin(ctx, "metadata").End()
	return r.DoHeld(ctx, p, 0, attempt)
}

// DoHeld is Do for a call that a healthy leader may sit on for as long as hold.
func (r *Router) DoHeld(ctx context.Context, p paddock.Partition, hold time.Duration, attempt func(context.Context, *wire.Client) error) error {
	for pause := time.Millisecond; ; pause = min(2*pause, maxRetryPause) {
		addr, changed, err := r.leader(p)
		if addr == "" {
			r.poll(ctx, changed, pause)
		} else if err = r.try(ctx, p, addr, hold, attempt); paddock.Transient(err) {
			r.refresh(refreshPause)
			awaitNews(ctx, changed, pause)
		} else {
			return err
		}
		if ctx.Err() != nil {
			return fmt.Errorf("partition %d: %w (%v)", p, paddock.ErrUnavailable, err)
		}
	}
}

func (r *Router) try(ctx context.Context, p paddock.Partition, addr string, hold time.Duration, attempt func(context.Context, *wire.Client) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	server := r.pool.To(addr)
	received := server.Received()
	watchdog := time.AfterFunc(patience, func() {
		defer cancel()
		for ctx.Err() == nil {
			leader, changed, _ := r.leader(p)
			if leader != addr {
				return
			}
			before := received
			switch received = server.Received(); {
			case hold != 0:
				if !awaitNews(ctx, changed, max(hold, patience/2)) {
					hold = 0
				}
			case received > before:
				r.refresh(busyPause)
				awaitNews(ctx, changed, 2*patience)
			default:
				r.poll(ctx, changed, patience/2)
			}
		}
	})
	defer watchdog.Stop()
	return attempt(ctx, server)
}

// poll asks for the map, and waits for news or for its turn to ask again. If each of thousands of calls woke up
// to ask, they would starve the goroutines that bring the answer.
func (r *Router) poll(ctx context.Context, changed <-chan struct{}, pause time.Duration) {
	r.refresh(refreshPause)
	select {
	case r.polling <- struct{}{}:
		defer func() { <-r.polling }()
		r.refresh(refreshPause)
		awaitNews(ctx, changed, pause)
	case <-changed:
	case <-ctx.Done():
	}
}

// awaitNews reports whether the leads changed within limit.
func awaitNews(ctx context.Context, changed <-chan struct{}, limit time.Duration) bool {
	select {
	case <-changed:
		return true
	case <-time.After(limit):
	case <-ctx.Done():
	}
	return false
}

// Partitions returns how many there are, or zero if no server has said yet.
func (r *Router) Partitions() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.leads)
}

// Leader returns the address of p's last known leader, or "".
func (r *Router) Leader(p paddock.Partition) string {
	addr, _, _ := r.leader(p)
	return addr
}

// ToLeader returns a client of p's last known leader, or nil.
func (r *Router) ToLeader(p paddock.Partition) *wire.Client {
	if addr := r.Leader(p); addr != "" {
		return r.pool.To(addr)
	}
	return nil
}

// IsOurs reports whether the server is a metadata server of the cluster that the seeds belong to.
// It fails for one of a copy, or of its original, which must be given no call: it would answer for the same epochs.
func (r *Router) IsOurs(ctx context.Context, server *wire.Client) (bool, error) {
	if !r.IsServer(server.Addr()) {
		return false, nil
	}
	if r.isTrusted(server.Addr()) {
		return true, nil
	}
	m, err := GetMap.Call(ctx, server, &wire.Empty{})
	if errors.Is(err, paddock.ErrNotServed) {
		return false, nil // a block server has the address now: a metadata server serves its map from its first connection
	}
	if err == nil && !r.believes(server.Addr(), m) {
		err = fmt.Errorf("the server at %s belongs to a copy of this filesystem: %w", server.Addr(), paddock.ErrUnavailable)
	}
	return err == nil, err
}

// isTrusted reports whether addr is believed whatever its site. A seed is, since it may be a name that
// follows a cluster to other addresses. But once the cluster has given it up, anything may run there.
func (r *Router) isTrusted(addr string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Contains(r.seeds, addr) && !r.retired[addr]
}

// Others returns a client of each known server but p's leader.
func (r *Router) Others(p paddock.Partition) (others []*wire.Client) {
	leader := r.Leader(p)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, addr := range r.servers {
		if addr != leader {
			others = append(others, r.pool.To(addr))
		}
	}
	return others
}

// Vias returns the metadata servers but the one at addr, as ways to reach that address. See wire.Pool.AllowDetours.
func (r *Router) Vias(addr string) []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(r.servers), func(server string) bool { return server == addr })
}

// IsServer reports whether addr is known as that of a metadata server.
func (r *Router) IsServer(addr string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Contains(r.servers, addr)
}

func (r *Router) leader(p paddock.Partition) (addr string, changed <-chan struct{}, whyNot error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if int(p) < len(r.leads) && r.leads[p].Addr != "" {
		return r.leads[p].Addr, r.changed, nil
	}
	if r.lastErr != nil {
		return "", r.changed, r.lastErr
	}
	return "", r.changed, paddock.ErrNotLeader
}

// refresh asks a few servers for their maps, in the background, unless that was done less than pause ago.
func (r *Router) refresh(pause time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.refreshedAt) < pause {
		return
	}
	r.refreshedAt = time.Now()
	for range min(refreshFanout, len(r.servers)) {
		r.next = (r.next + 1) % len(r.servers)
		if addr := r.servers[r.next]; !r.asking[addr] {
			r.asking[addr] = true
			go r.ask(addr, r.digests[addr])
		}
	}
}

// ask is answered at once unless known is the digest of the server's map.
func (r *Router) ask(addr string, known uint64) {
	ctx, cancel := context.WithTimeout(context.Background(), refreshTimeout+time.Duration(min(known, 1))*mapHold)
	defer cancel()
	var m *Map
	var err error
	if known == 0 {
		m, err = GetMap.Call(ctx, r.pool.To(addr), &wire.Empty{})
	} else {
		m, err = AwaitMap.Call(ctx, r.pool.To(addr), &AwaitRequest{known})
	}
	if known = 0; err == nil && r.believes(addr, m) {
		r.learn(m)
		known = m.digest()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.asking, addr)
	r.digests[addr], r.lastErr = known, err
}

// believes reports whether the map is of the cluster that the seeds belong to. A trial of a
// backup names the servers that were added to its original, at the addresses where they still run.
func (r *Router) believes(addr string, m *Map) bool {
	if r.isTrusted(addr) {
		return true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	isShared := func(listed string) bool { return slices.Contains(r.site, listed) }
	return len(r.site) == 0 || slices.ContainsFunc(m.Site, isShared)
}

// Learn takes from m whatever is newer than what the router knows.
// On a server, that is its own new map, so those who await one are answered.
func (r *Router) Learn(m *Map) {
	r.learn(m)
	close(*r.published.Swap(new(make(chan struct{}))))
}

func (r *Router) learn(m *Map) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(m.Site) > 0 {
		r.learnSite(m)
	}
	for _, addr := range m.Servers {
		if !slices.Contains(r.servers, addr) {
			r.servers = append(r.servers, addr)
		}
	}
	for len(r.leads) < len(m.Leads) {
		r.leads = append(r.leads, Lead{})
	}
	news := false
	for p, lead := range m.Leads {
		if lead.Addr != "" && lead.Term >= r.leads[p].Term && lead != r.leads[p] {
			r.leads[p], news = lead, true
		}
	}
	if news {
		close(r.changed)
		r.changed = make(chan struct{})
	}
}

// ForgetLeaders lets the router believe the next that it hears of, whatever their terms.
func (r *Router) ForgetLeaders() {
	r.mu.Lock()
	defer r.mu.Unlock()
	clear(r.leads)
	clear(r.digests)
}

// learnSite is called with mu held.
func (r *Router) learnSite(m *Map) {
	for _, seed := range r.seeds {
		if _, wasListed := r.retired[seed]; wasListed || slices.Contains(m.Site, seed) {
			r.retired[seed] = !slices.Contains(m.Servers, seed)
		}
	}
	r.site = slices.DeleteFunc(slices.Clone(m.Site), func(addr string) bool { return r.retired[addr] })
}
