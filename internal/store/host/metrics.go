package host

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	transactions, entries, terms, snapshots prometheus.Counter
	leads                                   prometheus.Gauge
	syncSeconds                             prometheus.Histogram
	stages                                  [stageCount]prometheus.Observer
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &metrics{
		transactions: counter("paddock_store_transactions_total", "Transactions that this server has put in a log as its leader."),
		entries:      counter("paddock_store_entries_total", "Raft entries that those transactions took."),
		terms:        counter("paddock_store_terms_total", "Times that this server has become the leader of a partition."),
		snapshots:    counter("paddock_store_snapshots_total", "Snapshots that this server has received and put in place."),
		leads:        factory.NewGauge(prometheus.GaugeOpts{Name: "paddock_store_leads", Help: "Partitions that this server leads."}),
		stages:       newStageHistograms(factory),
		syncSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "paddock_store_sync_seconds", Help: "Time to write and sync the logs.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 14)}),
	}
}
