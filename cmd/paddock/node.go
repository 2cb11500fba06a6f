package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"
	"golang.org/x/net/netutil"

	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/net/credential"
)

// A node is what meta, block and mount have in common: their flags, and then what start makes of them.
type node struct {
	target
	name, pidfile, metricsAddr string
	mountpoint                 string // of a mount
	pprof                      bool
	handover                   time.Duration // if its predecessor may take longer than cluster.Handover to end
	connectTo                  map[string]string

	config  *cluster.Config
	network *credential.Network
	log     *slog.Logger
	metrics prometheus.Registerer // nil unless they are served
}

func (n *node) addFlags(command *cobra.Command) {
	n.target.addFlags(command)
	flags := command.Flags()
	flags.StringVar(&n.pidfile, "pidfile", "", "write the process id to this `FILE`")
	flags.StringVar(&n.metricsAddr, "metrics", "", "serve Prometheus metrics at this `HOST:PORT`, or \"off\"")
	flags.BoolVar(&n.pprof, "pprof", false, "serve /debug/pprof beside the metrics")
	flags.StringToStringVar(&n.connectTo, "connect-to", nil, "reach the server at one address through another, and in no other way: `ADVERTISED=ACTUAL`")
}

// start needs n.config. It claims the pidfile, loads the named credential and serves
// the metrics, all for the life of the process.
func (n *node) start(credentialName string) (err error) {
	if n.pprof && !n.servesMetrics() {
		return usagef("--pprof needs --metrics HOST:PORT")
	}
	if n.network, err = n.target.network(n.config, credentialName); err != nil {
		return err
	}
	signal.Ignore(syscall.SIGPIPE) // losing its log is no reason for a node to die
	n.log = newLoggerTo(newLogQueue(os.Stderr), slog.LevelInfo).With("node", n.name)
	n.network.ConnectTo, n.network.Log = n.connectTo, n.log
	if n.pidfile != "" {
		if err := cluster.ClaimPidfile(n.pidfile, n.mountpoint); err != nil {
			return fmt.Errorf("%s: %w", n.name, err)
		}
	}
	if n.servesMetrics() {
		return n.serveMetrics()
	}
	return nil
}

// ready tells systemd, or the command that started this node.
func (n *node) ready() {
	if _, err := daemon.SdNotify(false, daemon.SdNotifyReady); err != nil {
		n.log.Debug("nobody heard that this node is ready", "error", err)
	}
}

func (n *node) servesMetrics() bool { return n.metricsAddr != "" && n.metricsAddr != "off" }

func (n *node) serveMetrics() error {
	listener, err := n.listen(n.metricsAddr, "--metrics", func(addr string) (net.Listener, error) { return net.Listen("tcp", addr) })
	if err != nil {
		return err
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	n.metrics = registry
	n.network.Register(registry)

	routes := http.NewServeMux()
	routes.Handle("/metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 8}))
	if n.pprof {
		runtime.SetMutexProfileFraction(100)
		routes.HandleFunc("/debug/pprof/", pprof.Index)
		routes.HandleFunc("/debug/pprof/profile", pprof.Profile)
		routes.HandleFunc("/debug/pprof/trace", pprof.Trace)
	}
	server := &http.Server{Handler: routes, ReadHeaderTimeout: 5 * time.Second, IdleTimeout: time.Minute, MaxHeaderBytes: 16 << 10}
	// The port asks for no credential, so it must not be a way to use up the node's descriptors.
	go server.Serve(netutil.LimitListener(listener, 64))
	return nil
}

// listen waits a moment for a port that the node's predecessor may still hold.
func (n *node) listen(addr, flag string, open func(string) (net.Listener, error)) (net.Listener, error) {
	ctx, cancel := context.WithTimeout(context.Background(), max(n.handover, cluster.Handover))
	defer cancel()
	for {
		listener, err := open(addr)
		switch {
		case err == nil:
			return listener, nil
		case !errors.Is(err, syscall.EADDRINUSE):
			return nil, fmt.Errorf("%w; give an address of this host with %s", err, flag)
		case ctx.Err() != nil:
			return nil, fmt.Errorf("%s is in use; stop the program that has it, or choose another address with %s", addr, flag)
		}
		time.Sleep(20 * time.Millisecond)
	}
}
