package block

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const metricPrefix = "paddock_block_"

type metrics struct {
	writes, refusedWrites, mendedPieces                  prometheus.Counter
	writtenBytes, readBytes, discardedBytes, mergedBytes prometheus.Counter
	verifiedBytes, damagedPieces, verifyRounds           prometheus.Counter
	syncSeconds                                          prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name + "_total", Help: help})
	}
	return &metrics{
		writes:         counter("writes", "Pieces written and synced."),
		refusedWrites:  counter("refused_writes", "Writes refused for their token or their credential."),
		mendedPieces:   counter("mended_pieces", "Damaged or missing pieces replaced from another copy."),
		writtenBytes:   counter("written_bytes", "Bytes written by mounts."),
		readBytes:      counter("read_bytes", "Bytes read."),
		discardedBytes: counter("discarded_bytes", "Held bytes that were discarded."),
		mergedBytes:    counter("merged_bytes", "Bytes copied from other servers to catch up, rebuild or move."),
		verifiedBytes:  counter("verified_bytes", "Bytes read in the background to check them against their stored checksums."),
		damagedPieces:  counter("damaged_pieces", "Pieces that failed that check."),
		verifyRounds:   counter("verify_rounds", "Rounds of that check that have reached the last arena."),
		syncSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "sync_seconds", Help: "Time to make one batch of writes durable.",
			Buckets: prometheus.ExponentialBuckets(0.000125, 2, 15),
		}),
	}
}

func (m *metrics) wrote(bytes int) {
	m.writes.Inc()
	m.writtenBytes.Add(float64(bytes))
}

func (s *server) exportGauges(registerer prometheus.Registerer) {
	gauge := func(name, help string, value func() float64) {
		promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, value)
	}
	gauge("used_bytes", "File data held.", func() float64 { return float64(s.volume.describe().UsedBytes) })
	gauge("free_bytes", "Room for more file data.", func() float64 { return float64(s.volume.describe().FreeBytes) })
	gauge("pinned_bytes", "Deleted file data that an open backup keeps.", func() float64 { return float64(s.volume.describe().PinnedBytes) })
	gauge("tenures", "Arenas open for appends.", func() float64 { return float64(s.gate.tenures()) })
}
