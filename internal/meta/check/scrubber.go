package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/job"
	"github.com/paddockfs/paddock/internal/store"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// Left to itself the scrubber aims to finish in passTime, which leaves part of the day for delays.
	passTime         = 20 * time.Hour
	minRowsPerSecond = 1000
	// It then rests for restFactor times as long as the pass took, but for minRest at least, and begins once a day at least.
	restFactor = 10
	minRest    = 5 * time.Minute
	day        = 24 * time.Hour
	// A pass reads all the data, up to bytesPerPass. Beyond that it reads a share, and maxShares passes read all of it.
	bytesPerPass = 8 << 40
	maxShares    = 16

	// Slices are small, so that none holds a core for long.
	maxScrubRows    = 2048
	rowsPerArena    = 256
	scrubPatience   = 2 * time.Minute
	savePause       = time.Second
	scrubRetryPause = 5 * time.Second

	finished = straysPart + 1
)

// The scrubber is a coordinator that runs on the control partition's leader. Each
// partition's leader scans its own rows, a small slice at a time. The cursors are
// saved every second, so a new leader repeats a second's work at most.
type scrubber struct {
	pass
	store   *store.Store
	log     *slog.Logger
	board   *job.Board
	stirred wait.Bell // the settings have changed
	lanes   *lanes

	files, passes prometheus.Counter
	findings      *prometheus.CounterVec
}

func newScrubber(config Config) *scrubber {
	metrics := promauto.With(config.Metrics)
	return &scrubber{
		pass:  pass{router: config.Store.Router(), partitions: config.Store.Partitions()},
		store: config.Store, log: config.Log, board: config.Jobs, stirred: wait.NewBell(),
		files:    metrics.NewCounter(prometheus.CounterOpts{Name: "paddock_scrub_files_total", Help: "Files that the scrubber has checked."}),
		passes:   metrics.NewCounter(prometheus.CounterOpts{Name: "paddock_scrub_passes_total", Help: "Passes that the scrubber has finished."}),
		findings: metrics.NewCounterVec(prometheus.CounterOpts{Name: "paddock_scrub_findings_total", Help: "What the scrubber has found."}, []string{"kind", "outcome"}),
	}
}

// change alters the stored state, and returns it.
func (s *scrubber) change(ctx context.Context, alter func(kv.Tx, *schema.Scrub)) (state *schema.Scrub, err error) {
	err = s.store.Update(ctx, paddock.Control, func(tx kv.Tx) error {
		state = readScrub(tx)
		before := schema.Encode(state)
		if alter(tx, state); !slices.Equal(before, schema.Encode(state)) {
			schema.Put(tx, schema.ScrubKey(), state)
		}
		return nil
	})
	return state, err
}

// readScrub begins afresh if the state does not decode.
func readScrub(tx kv.Tx) *schema.Scrub {
	return cmp.Or(schema.Decoded[schema.Scrub](tx.Get(schema.ScrubKey())), &schema.Scrub{})
}

// giveUp marks the piece under k as lost. No proof fails over it after that, so this leaves word for "paddock status".
// Every piece counts as a new loss, so that no pass which began earlier takes that word back.
func giveUp(tx kv.Tx, k kv.Key, owner *schema.Owner) {
	owner.Lost = true
	schema.Put(tx, k, owner)
	state := readScrub(tx)
	noteVerdict(state, true, 0)
	schema.Put(tx, schema.ScrubKey(), state)
}

func (s *scrubber) control(ctx context.Context, request *ScrubRequest) (*schema.Scrub, error) {
	if !s.store.Leads(paddock.Control) {
		return nil, paddock.ErrNotLeader
	}
	if request.Rate != nil && *request.Rate < 0 {
		return nil, fmt.Errorf("the rate is negative: %w", syscall.EINVAL)
	}
	state, err := s.change(ctx, func(_ kv.Tx, state *schema.Scrub) {
		if request.Paused != nil {
			state.Paused = *request.Paused
		}
		if request.Rate != nil {
			state.Rate = *request.Rate
		}
		if request.FoundLoss != nil {
			noteVerdict(state, *request.FoundLoss, request.LossesBefore)
		}
	})
	s.stirred.Ring()
	return state, err
}

// run has a copy of the scrubber to itself, since the last term's may still be returning.
func (s scrubber) run(term context.Context) {
	defer s.beginLanes(term)()
	for began, rest := time.Now(), time.Duration(0); ; {
		select {
		case <-time.After(rest):
		case <-s.stirred:
		case <-term.Done():
			return
		}
		var err error
		if rest, err = s.work(term, began); err != nil {
			rest = scrubRetryPause
		}
		if errors.Is(err, paddock.ErrOffline) {
			err = nil
		}
		if s.lanes.held.Note(err, planLane); rest > 0 {
			s.lanes.stop()
		}
	}
}

// work scrubs for about savePause, if it is time to, and says how long to wait.
func (s *scrubber) work(ctx context.Context, termBegan time.Time) (rest time.Duration, err error) {
	var offline bool
	state, err := s.change(ctx, func(tx kv.Tx, _ *schema.Scrub) { offline = schema.Checker.Read(tx, paddock.Control) != 0 })
	switch {
	case err != nil:
		return 0, err
	case offline:
		return 0, paddock.ErrOffline
	case state.Paused:
		return day, nil
	case len(state.Cursors) != s.partitions+1:
		if rest := time.Until(nextPass(state, termBegan)); rest > 0 {
			return min(rest, day), nil
		}
		state.Cursors, state.Current, s.plans = make([]schema.ScrubCursor, s.partitions+1), schema.ScrubPass{Began: time.Now().UnixNano(), LossesBefore: state.Losses}, nil
		state.Cursors[s.partitions].Part = uint8(arenasPart)
	}
	if s.plans == nil {
		if err := s.plan(ctx); err != nil {
			return 0, err
		}
	}
	lostBefore := state.Current.LostPieces
	s.advance(ctx, state)
	return 0, s.save(ctx, state, lostBefore)
}

// save stores the progress in state, and keeps what an operator has changed meanwhile.
func (s *scrubber) save(ctx context.Context, state *schema.Scrub, lostBefore int64) error {
	_, shares := s.pace(state)
	lost, ended := state.Current.LostPieces, state.Cursors == nil
	if ended {
		lost = state.Last.LostPieces
	}
	allSound := ended && shares == 1 && lost == 0 && !state.Last.Partial
	_, err := s.change(ctx, func(_ kv.Tx, stored *schema.Scrub) {
		state.Paused, state.Rate = stored.Paused, stored.Rate
		state.FoundLoss, state.Losses = stored.FoundLoss, stored.Losses
		if found := lost > lostBefore; found || allSound {
			noteVerdict(state, found, state.Last.LossesBefore)
		}
		*stored = *state
	})
	return err
}

// noteVerdict lets no pass deny a loss that was found after it began, since it may have read that file before.
func noteVerdict(state *schema.Scrub, foundLoss bool, lossesBefore uint64) {
	if foundLoss {
		state.FoundLoss, state.Losses = true, state.Losses+1
	} else if state.Losses == lossesBefore {
		state.FoundLoss = false
	}
}

func nextPass(state *schema.Scrub, termBegan time.Time) time.Time {
	began, ended := time.Unix(0, state.Last.Began), time.Unix(0, state.Last.Ended)
	switch {
	case state.Rate > 0:
		return ended.Add(savePause)
	case state.Passes == 0:
		return termBegan.Add(minRest)
	}
	return ended.Add(min(max(minRest, restFactor*ended.Sub(began)), day-ended.Sub(began)))
}

// pace returns how fast to go, and which share of the data to read. The rate fixes how long a pass takes, data included.
func (s *scrubber) pace(state *schema.Scrub) (rowsPerSecond float64, shares uint64) {
	inodes, bytes := int64(1), int64(0)
	for _, plan := range s.plans {
		inodes, bytes = inodes+max(plan.Inodes, 0), bytes+max(plan.OwnedBytes, 0)
	}
	shares = uint64(min(1+bytes/bytesPerPass, maxShares))
	rows := float64(3*inodes + bytes/int64(shares)/bytesPerRow + rowsPerArena*(bytes>>28))
	if state.Rate > 0 {
		return rows / float64(inodes) * float64(state.Rate), shares
	}
	return max(rows/passTime.Seconds(), minRowsPerSecond), shares
}

// advance moves the cursors on for savePause. The arenas come last, when every reverse map has been checked.
func (s *scrubber) advance(ctx context.Context, state *schema.Scrub) {
	rowsPerSecond, shares := s.pace(state)
	rows := int(min(max(rowsPerSecond/10, 1), maxScrubRows))
	model := slice{To: math.MaxUint64, Limit: rows, Share: shares, Turn: state.Passes % shares, FinishCuts: true}
	interval := time.Duration(float64(rows) / rowsPerSecond * float64(time.Second))
	due, until := time.Now(), time.Now().Add(savePause)
	for ctx.Err() == nil && time.Now().Before(until) {
		var open []int
		for i, cursor := range state.Cursors[:s.partitions] {
			if part(cursor.Part) < arenasPart {
				open = append(open, i)
			}
		}
		if len(open) == 0 {
			if part(state.Cursors[s.partitions].Part) >= finished {
				s.finish(state)
				return
			}
			open = []int{s.partitions}
		}
		s.lap(ctx, state, open, model, until, func() {
			wait.Until(ctx, due)
			due = due.Add(interval)
		})
	}
	wait.Until(ctx, due)
}

func (s *scrubber) tell(f *Finding, gone bool) {
	if gone {
		s.findings.WithLabelValues(f.Kind.String(), "mended").Inc()
		s.log.Warn("the scrubber mended a problem", "finding", f.String())
	} else {
		s.findings.WithLabelValues(f.Kind.String(), "left").Inc()
		s.log.Error("the scrubber found a problem that it cannot mend", "finding", f.String())
	}
}

func (s *scrubber) finish(state *schema.Scrub) {
	s.lanes.forgetOmissions(state.Passes)
	state.Current.Ended = time.Now().UnixNano()
	state.Passes, state.Last, state.Current, state.Cursors = state.Passes+1, state.Current, schema.ScrubPass{}, nil
	s.passes.Inc()
}
