package check

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/meta/job"
	"github.com/paddockfs/paddock/internal/wait"
)

// Each of the scrubber's cursors is a lane: one for each partition, and a last for the arenas. A lane that is slow or fails holds up no other.
// One that needs an absent partition waits for that. Otherwise its slice is halved, and an item that fails by itself is left out of the pass.

const (
	// planLane stands for the steps that belong to no lane.
	planLane = -1
	// triesAlone is how often a single item is tried in one pass.
	triesAlone = 3
)

// A lane is what the scrubber remembers of a cursor for one term.
type lane struct {
	// underWay is the slice that has been asked for, if any.
	underWay *attempt
	// limit, unless it is zero, is the size that failures have brought its slices down to.
	limit int
	// failures counts those of a single item, and skips the times in a row that it has left some out.
	failures, skips int
}

// An attempt has its reply or its error once done is closed.
type attempt struct {
	slice
	cancel context.CancelFunc
	done   chan struct{}
	reply  *sliceReply
	err    error
}

// An omission is where a pass has left something out.
type omission struct {
	lane int
	part part
	from uint64
}

// lanes are the scrubber's for one term.
type lanes struct {
	all []lane
	// held has the lanes that fail, and omitted what the passes have left out, with the number of the last that did.
	held    *job.Job[int]
	omitted *job.Job[omission]
	omitIn  map[omission]uint64
}

func (s *scrubber) beginLanes(term context.Context) (end func()) {
	name := func(lane int) string {
		switch lane {
		case planLane:
			return "its next pass"
		case s.partitions:
			return "the arenas"
		}
		return fmt.Sprint("partition ", lane)
	}
	s.lanes = &lanes{
		all: make([]lane, s.partitions+1), omitIn: map[omission]uint64{},
		held: job.Begin(term, s.board, job.Config[int]{Doing: "scrub", Name: name}),
		omitted: job.Begin(term, s.board, job.Config[omission]{Doing: "scrub everything", Name: func(o omission) string {
			return fmt.Sprintf("number %d in part %d of %s", o.from, o.part, name(o.lane))
		}}),
	}
	return func() { s.lanes.stop(); s.lanes.held.End(); s.lanes.omitted.End() }
}

// stop gives up the slices that are under way, whose findings would grow old.
func (ls *lanes) stop() {
	for i, l := range ls.all {
		if l.underWay != nil {
			l.underWay.cancel()
		}
		ls.all[i].underWay = nil
	}
	ls.held.Retain(func(lane int) bool { return lane == planLane })
}

// lap takes one slice in each lane that is free, calling rest before each. It waits for none beyond until, nor for any of an earlier lap.
func (s *scrubber) lap(ctx context.Context, state *schema.Scrub, open []int, model slice, until time.Time, rest func()) {
	isRecounting := func() bool {
		for _, l := range s.lanes.all {
			if l.underWay != nil && l.underWay.Part == accountsPart {
				return true
			}
		}
		return false
	}
	isIdle, begun := true, map[int]bool{}
	for _, i := range open {
		// A recount is of a whole partition, and the lanes all come to theirs together.
		if l := &s.lanes.all[i]; l.underWay == nil && !s.lanes.held.IsAside(i) && !(part(state.Cursors[i].Part) == accountsPart && isRecounting()) {
			rest()
			l.underWay, begun[i], isIdle = s.ask(ctx, s.sliceAt(i, state.Cursors[i], model)), true, false
		}
	}
	late := time.NewTimer(time.Until(until))
	defer late.Stop()
	for _, i := range open {
		a := s.lanes.all[i].underWay
		if a == nil {
			continue
		}
		if begun[i] && time.Now().Before(until) {
			select {
			case <-a.done:
			case <-late.C:
			}
		}
		select {
		case <-a.done:
			s.lanes.all[i].underWay, isIdle = nil, false
			s.take(ctx, state, i, a, model, rest)
		default:
		}
	}
	if isIdle {
		wait.Until(ctx, until)
	}
}

func (s *scrubber) sliceAt(i int, cursor schema.ScrubCursor, next slice) slice {
	next.Part, next.From, next.Offset, next.After = part(cursor.Part), cursor.From, cursor.Offset, cursor.After
	switch next.Part {
	case arenasPart:
		next.Partition, next.Limit = paddock.Partition(next.From%uint64(s.partitions)), max(next.Limit/rowsPerArena, 1)
	case straysPart:
	default:
		next.Partition = paddock.Partition(i)
	}
	if limit := s.lanes.all[i].limit; limit > 0 {
		next.Limit = min(next.Limit, limit)
	}
	return next
}

func (s *scrubber) ask(ctx context.Context, next slice) *attempt {
	a := &attempt{slice: next, done: make(chan struct{})}
	ctx, a.cancel = context.WithCancel(ctx)
	go func() {
		defer close(a.done)
		defer a.cancel()
		if a.reply, a.err = s.examineOne(ctx, &next, scrubPatience); a.err == nil {
			return
		}
		for p := 0; p < s.partitions && ctx.Err() == nil; p++ { // any slice may need any partition
			if away := s.lanes.held.Needs(s.store, paddock.Partition(p)); away != nil {
				a.err = away
				return
			}
		}
	}()
	return a
}

// take moves the lane's cursor past a slice that has ended.
func (s *scrubber) take(ctx context.Context, state *schema.Scrub, i int, a *attempt, model slice, rest func()) {
	l, cursor := &s.lanes.all[i], &state.Cursors[i]
	if now := s.sliceAt(i, *cursor, model); now.Part != a.Part || now.From != a.From || now.Offset != a.Offset || now.After != a.After {
		return // the last save has failed
	}
	if s.lanes.held.Note(a.err, i); a.err != nil {
		s.setBack(state, i, a)
		return
	}
	if l.failures, l.skips, l.limit = 0, 0, 2*l.limit; l.limit >= model.Limit {
		l.limit = 0
	}
	// An arena's reverse map is examined whole, and so a slice may be longer than was paid for.
	for range a.reply.Examined/int64(model.Limit) - 1 {
		rest()
	}
	s.files.Add(float64(a.reply.Files))
	s.mendOnline(ctx, a.reply, &state.Current, s.log, s.tell)
	if a.reply.Next == math.MaxUint64 {
		*cursor = schema.ScrubCursor{Part: cursor.Part + 1}
	} else {
		cursor.From, cursor.Offset, cursor.After = a.reply.Next, a.reply.NextOffset, a.reply.NextAfter
	}
}

// setBack leaves out twice as many numbers each time in a row, so that a long run of damage ends too.
func (s *scrubber) setBack(state *schema.Scrub, i int, a *attempt) {
	l, cursor := &s.lanes.all[i], &state.Cursors[i]
	if _, isAway := errors.AsType[*job.Away](a.err); isAway {
		return
	}
	isWhole := a.Part == ledgerPart || a.Part == accountsPart || a.Part == straysPart
	if !isWhole && a.Limit > 1 {
		l.limit = a.Limit / 2
		return
	}
	if l.failures++; l.failures < triesAlone {
		return
	}
	if l.skips == 0 {
		left := omission{i, a.Part, a.From}
		s.lanes.omitIn[left] = state.Passes
		s.lanes.omitted.Note(errors.New(a.err.Error()), left) // which is no outage any more
	}
	// What was not examined may be a loss, or the only sign that some bytes are still a file's.
	state.Current.Partial, state.Current.Tangled = true, true
	if next := a.From + 1<<min(l.skips, 63); isWhole || next <= a.From || next == math.MaxUint64 {
		*cursor, l.skips = schema.ScrubCursor{Part: cursor.Part + 1}, 0
	} else {
		*cursor, l.skips = schema.ScrubCursor{Part: cursor.Part, From: next}, l.skips+1
	}
	l.failures = 0
	s.lanes.held.Note(nil, i)
}

// forgetOmissions follows a pass, which has examined all that it did not leave out.
func (ls *lanes) forgetOmissions(pass uint64) {
	maps.DeleteFunc(ls.omitIn, func(_ omission, last uint64) bool { return last != pass })
	ls.omitted.Retain(func(o omission) bool { _, is := ls.omitIn[o]; return is })
}
