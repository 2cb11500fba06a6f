package main

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"
)

// A scrape waits this long for a fresh survey, and then makes do with the last.
const scrapePatience = time.Second

var (
	mountsMetric     = prometheus.NewDesc("paddock_cluster_mounts", "Epochs of mounts that are live, being fenced, or held.", []string{"state"}, nil)
	leaderlessMetric = prometheus.NewDesc("paddock_cluster_leaderless_partitions", "Partitions that have no leader.", nil, nil)
	atRiskMetric     = prometheus.NewDesc("paddock_cluster_at_risk_arenas", "Arenas that are short of a copy.", nil, nil)
	upMetric         = prometheus.NewDesc("paddock_cluster_server_up", "Whether a server answers.", []string{"server"}, nil)
	behindMetric     = prometheus.NewDesc("paddock_cluster_server_catching_up", "Whether a server lacks something that it should hold.", []string{"server"}, nil)
	fullMetric       = prometheus.NewDesc("paddock_cluster_server_full", "Whether a server is nearly out of disk.", []string{"server"}, nil)
)

// A healthCollector turns what "paddock status" would say into metrics, so that
// alerts and people see the same thing. Every metadata server has one.
type healthCollector struct {
	console *console
	surveys singleflight.Group
	latest  atomic.Pointer[status]
}

// Describe implements prometheus.Collector.
func (h *healthCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, d := range []*prometheus.Desc{mountsMetric, leaderlessMetric, atRiskMetric, upMetric, behindMetric, fullMetric} {
		descriptions <- d
	}
}

// Collect implements prometheus.Collector.
func (h *healthCollector) Collect(metrics chan<- prometheus.Metric) {
	select {
	case <-h.surveys.DoChan("", func() (any, error) {
		h.latest.Store(h.console.survey(context.Background()))
		return nil, nil
	}):
	case <-time.After(scrapePatience):
	}
	s := h.latest.Load()
	if s == nil {
		return
	}
	gauge := func(d *prometheus.Desc, value int, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(d, prometheus.GaugeValue, float64(value), labels...)
	}
	gauge(leaderlessMetric, len(s.leaderless()))
	one := map[bool]int{true: 1}
	for _, server := range s.Servers {
		gauge(upMetric, one[server.Up], server.Name)
		gauge(behindMetric, one[server.CatchingUp], server.Name)
		gauge(fullMetric, one[server.Full], server.Name)
	}
	if s.Leader != "" {
		gauge(atRiskMetric, s.AtRiskArenas)
		gauge(mountsMetric, s.count(stateLive), stateLive)
		gauge(mountsMetric, s.count(stateFencing), stateFencing)
		gauge(mountsMetric, len(s.held()), "held")
	}
}
