package host

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// A stage is one of the waits of a commit at its leader. They follow each other, so they add up to the whole. docs/monitoring.md explains them.
type stage int

const (
	stageAdmission stage = iota
	stageProposal
	stageLog
	stageNote
	stagePeers
	stageAttestation
	stageReply
	stageCount
)

var stageNames = [stageCount]string{"admission", "proposal", "log", "note", "peers", "attestation", "reply"}

// stageEnds has the time at which each stage ended.
type stageEnds [stageCount]time.Time

func newStageHistograms(factory promauto.Factory) (each [stageCount]prometheus.Observer) {
	all := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "paddock_store_commit_stage_seconds", Help: "How long each transaction that this server committed as its leader spent in each stage.",
		Buckets: prometheus.ExponentialBuckets(0.00005, 2, 16),
	}, []string{"stage"})
	for s, name := range stageNames {
		each[s] = all.WithLabelValues(name)
	}
	return each
}

// ObserveCommit counts a transaction whose caller has just heard that the entry is committed. The times are those at which its commit began, and it was admitted.
func (t *Term) ObserveCommit(e *Entry, began, admitted time.Time) {
	ends := e.ends
	ends[stageAdmission], ends[stageReply] = admitted, time.Now()
	for s, end := range ends {
		took := max(end.Sub(began), 0)
		t.group.node.metrics.stages[s].Observe(took.Seconds())
		began = began.Add(took)
	}
}

// noteSynced is told when a write to the log began, and when the log and the note had it.
func (t *Term) noteSynced(began, logged, noted time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, e := range t.backlog[:t.proposed] {
		if e.ends[stageLog].IsZero() && !e.ends[stageProposal].After(began) {
			e.ends[stageLog], e.ends[stageNote] = logged, noted
		}
	}
}

// noteCommitted is given the time since which attestations have been wanted, if they commit the entry, or else zero.
func (e *Entry) noteCommitted(askedAt time.Time) {
	now := time.Now()
	if e.ends[stagePeers], e.ends[stageAttestation] = now, now; !askedAt.IsZero() {
		e.ends[stagePeers] = askedAt
	}
}
