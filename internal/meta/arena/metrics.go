package arena

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// exportMetrics adds a counter, and gauges that are zero on every server but the control partition's leader.
func (m *Manager) exportMetrics() {
	m.recordsRead = promauto.With(m.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "paddock_arena_records_read_total", Help: "Records of arenas that were read to find what needs healing or may be lent.",
	})
	gauge := func(name, help string, value func(*term) int) {
		promauto.With(m.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: "paddock_arena_" + name, Help: help}, func() float64 {
			t := m.term.Load()
			if t == nil {
				return 0
			}
			t.mu.Lock()
			defer t.mu.Unlock()
			return float64(value(t))
		})
	}
	gauge("at_risk", "Arenas with a copy on a block server that is down or catching up.", func(t *term) int { return t.healer.atRisk })
	gauge("pending", "Arenas that the healing under way has yet to see to.", func(t *term) int { return t.healer.pending })
	gauge("spares", "Arenas that wait to be handed on.", func(t *term) int { return len(t.spares) })
}
