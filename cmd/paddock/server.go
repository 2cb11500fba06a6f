package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/meta/traffic"
	"github.com/paddockfs/paddock/internal/net/credential"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// serverComparePeriod is how often a server compares revocations with the metadata servers.
const serverComparePeriod = 2 * time.Second

// A server is what meta and block have in common.
type server struct {
	node
	addr, listenAddr, data string
	// revocationsApart is where a metadata server keeps its second copy of the revocations.
	revocationsApart string
	// mostBytes is as for tuneServer.
	mostBytes int64
}

func (s *server) addFlags(command *cobra.Command, dataHelp string) {
	flags := command.Flags()
	flags.StringVar(&s.name, "name", "", "this server's `NAME`, as in "+cluster.ConfigName+" and its credential")
	flags.StringVar(&s.data, "data", "", dataHelp+" (default DIR/data/NAME)")
	flags.StringVar(&s.addr, "addr", "", "where others reach a server that "+cluster.ConfigName+" does not list: `HOST:PORT`")
	flags.StringVar(&s.listenAddr, "listen", "", "listen at this `HOST:PORT`, if it is not the advertised one")
	s.node.addFlags(command)
	command.MarkFlagRequired("name")
}

// run prepares the server that is called s.name, and passes work the network to serve on.
// The port is taken first, so that a second copy of a server never touches the disk.
func (s *server) run(ctx context.Context, role string, work func(cluster.Server, wire.Network) error) (err error) {
	if s.config, err = s.load(); err != nil {
		return err
	}
	self, err := s.describe(role)
	if err != nil {
		return err
	}
	s.data, s.metricsAddr = cmp.Or(s.data, s.config.DataPath(s.name)), cmp.Or(s.metricsAddr, bindable(self.Metrics))
	if err := cluster.CheckDataPath(s.data); err != nil {
		return err
	}
	if err := s.start(s.name); err != nil {
		return err
	}
	for _, listed := range s.config.Servers() {
		s.network.Site = append(s.network.Site, listed.Addr)
	}
	if own := s.network.Credential(); own.Role != paddock.RoleServer || own.Name != s.name {
		return fmt.Errorf("the credential is for the %s %q; make this server's with \"paddock credential issue --role server %s\"", credential.RoleName(own.Role), own.Name, s.name)
	}
	listener, err := s.listen(cmp.Or(s.listenAddr, bindable(self.Addr)), "--listen", s.network.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	if err := s.loadRevocations(role); err != nil {
		return err
	}
	s.network.Save, s.network.Discover = s.saveRevocations, s.discover
	// A metadata server must answer its peers and its operator whoever is down, and it can change no file without them.
	s.network.Wary, s.network.OneWillDo = role == cluster.RoleBlock, s.config.Replicas == 1
	s.network.Outgrown.Store(s.config.ReplicasGrow)
	partners := s.config.MetaAddrs()
	if role == cluster.RoleMeta && !slices.Contains(partners, self.Addr) {
		partners = append(partners, self.Addr) // it has the roster, even if every founder is gone
	}
	tuneServer(s.mostBytes)
	err = work(self, &boundNetwork{Network: s.network, Detourer: s.network, Listener: listener, serving: sync.OnceFunc(func() {
		s.learnNotedRevocations()
		s.log.Info("serving", "addr", self.Addr, "data", s.data)
		s.ready()
		go s.network.Keep(ctx, partners, serverComparePeriod)
	})})
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

// discover asks a metadata server for the addresses of all, those that were added among them.
func (s *server) discover(ctx context.Context, server *wire.Client) ([]string, error) {
	view, err := route.GetMap.Call(ctx, server, &wire.Empty{})
	if err != nil {
		return nil, err
	}
	if view.Replicas > 0 {
		s.network.Outgrown.Store(view.Replicas >= 3)
	}
	return view.Servers, nil
}

func (s *server) describe(role string) (cluster.Server, error) {
	listed := s.config.Meta
	if role == cluster.RoleBlock {
		listed = s.config.Block
	}
	i := slices.IndexFunc(listed, func(other cluster.Server) bool { return other.Name == s.name })
	switch {
	case i >= 0 && s.addr != "" && s.addr != listed[i].Addr:
		return cluster.Server{}, usagef("%s gives %s the address %s; leave out --addr", s.config.Path, s.name, listed[i].Addr)
	case i >= 0:
		return listed[i], nil
	case s.addr == "":
		return cluster.Server{}, usagef("%s lists no %s server %q; check --name, or give a new server's --addr", s.config.Path, role, s.name)
	}
	self := cluster.Server{Name: s.name, Addr: s.addr, Metrics: metricsAddrOf(s.addr)}
	if err := self.Validate(); err != nil {
		return self, usageError{err}
	}
	return self, nil
}

// bindable returns where to listen, to be reached at addr. A host name stands for every
// interface, because a host's own name often resolves to a loopback address on it.
func bindable(addr string) string {
	host, port, err := net.SplitHostPort(addr)
	if err != nil || host == "localhost" || net.ParseIP(host) != nil {
		return addr
	}
	return ":" + port
}

// A boundNetwork listens on a port that was taken beforehand, and says when serving begins.
type boundNetwork struct {
	wire.Network
	wire.Detourer
	net.Listener
	serving func()
}

func (b *boundNetwork) Listen(string) (net.Listener, error) { return b, nil }

func (b *boundNetwork) Accept() (net.Conn, error) {
	b.serving()
	return b.Listener.Accept()
}

// prepare adds what every server does with its calls.
func (s *server) prepare(calls *wire.Server) {
	s.network.Serve(calls)
	calls.Admit = s.admit
	traffic.Serve(calls)
	api.GetBuild.Handle(calls, func(context.Context, *wire.Empty) (*api.BuildReply, error) {
		return &api.BuildReply{Build: paddock.Build(), Level: paddock.Level}, nil
	})
	complaints := rate.Sometimes{First: 5, Interval: 10 * time.Second}
	calls.Incompatible = func(peer wire.Peer, why error) {
		complaints.Do(func() { s.log.Warn("refused a caller", "credential", peer.Name, "label", peer.Label, "why", why) })
	}
	if s.metrics == nil {
		return
	}
	metrics := promauto.With(s.metrics)
	durations := metrics.NewHistogramVec(prometheus.HistogramOpts{
		Name: "paddock_call_duration_seconds", Help: "How long this server took over each call.",
		Buckets: []float64{.0001, .00025, .0005, .001, .0025, .005, .01, .025, .05, .1, .25, 1, 5},
	}, []string{"method"})
	failures := metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "paddock_call_failures_total", Help: "Calls that this server refused or could not finish. POSIX errors do not count.",
	}, []string{"method", "reason"})
	queued := metrics.NewHistogram(prometheus.HistogramOpts{
		Name: "paddock_queued_seconds", Help: "How long calls waited for their turn, of those that had to.",
		Buckets: prometheus.ExponentialBuckets(.00025, 4, 9),
	})
	calls.Queued = func(waited time.Duration) { queued.Observe(waited.Seconds()) }
	calls.Observe = func(method string, _ wire.Peer, took time.Duration, err error) {
		durations.WithLabelValues(method).Observe(took.Seconds())
		if code, failed := errors.AsType[paddock.Code](err); failed {
			failures.WithLabelValues(method, code.Error()).Inc()
		}
	}
}
