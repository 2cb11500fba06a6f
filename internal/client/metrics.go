package client

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	calls                     *prometheus.CounterVec
	cacheHits                 prometheus.Counter
	fences, lostDrafts        prometheus.Counter
	readBytes, publishedBytes prometheus.Counter
}

func newMetrics(c *Client, registerer prometheus.Registerer) *metrics {
	with := promauto.With(registerer)
	counter := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "paddock_mount_open_files", Help: "Files that are open on this mount."},
		func() float64 { return float64(len(c.files.all())) })
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "paddock_mount_held", Help: "Whether this mount is fenced, and has not rejoined."},
		func() float64 { return map[bool]float64{true: 1}[c.Held()] })
	return &metrics{
		calls: with.NewCounterVec(prometheus.CounterOpts{
			Name: "paddock_mount_calls_total", Help: "Calls to metadata servers, without their retries."}, []string{"method"}),
		cacheHits:      counter("paddock_mount_cache_hits_total", "Calls that were answered from the cache."),
		fences:         counter("paddock_mount_fences_total", "Epochs of this mount that were fenced."),
		lostDrafts:     counter("paddock_mount_failed_files_total", "Files whose unpublished writes were dropped."),
		readBytes:      counter("paddock_mount_read_bytes_total", "Bytes of files that were read."),
		publishedBytes: counter("paddock_mount_published_bytes_total", "Bytes of files that were published."),
	}
}

func (m *metrics) count(method string) { m.calls.WithLabelValues(method).Inc() }
