package mount

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/paddockfs/paddock/internal/mount/fusedev"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// Metrics returns those of the kernel's requests to this process. The client has the rest.
func Metrics() []prometheus.Collector {
	looks := prometheus.CounterOpts{Name: "paddock_mount_proc_reads_total", Help: "Looks at callers in /proc, without those that found a caller still running."}
	return []prometheus.Collector{fusedev.Durations, prometheus.NewCounterFunc(looks, func() float64 { return float64(proc.Looks()) })}
}
