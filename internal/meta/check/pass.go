package check

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/route"
)

const (
	// A slice is about this many rows, or arenas. It takes a core a second or so.
	rowsPerSlice   = 200_000
	arenasPerSlice = 8
	// A part is cut into maxStrands at most in each partition. A strand's slices follow one another.
	maxStrands      = 256
	minSlicesAtOnce = 48

	planPatience  = 30 * time.Second
	slicePatience = 10 * time.Minute
)

// Progress says how far a step has come. Total is an estimate.
type Progress struct {
	Step        string
	Done, Total int64
}

// A pass sends slices to the leaders, as fast as they take them.
type pass struct {
	router     *route.Router
	partitions int
	progress   func(Progress) // may be nil
	plans      []planReply
}

func (p *pass) plan(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, planPatience)
	defer cancel()
	plans := make([]planReply, p.partitions)
	group, ctx := errgroup.WithContext(ctx)
	for partition := range paddock.Partition(p.partitions) {
		group.Go(func() error {
			reply, err := route.Call(ctx, p.router, partition, planMethod, &planRequest{Partition: partition})
			if err == nil {
				plans[partition] = *reply
			}
			return err
		})
	}
	err := group.Wait()
	if err == nil {
		p.plans = plans
	}
	return err
}

// isSalvaged reports whether any partition awaited a repair when the plans were made.
func (p *pass) isSalvaged() bool {
	return slices.ContainsFunc(p.plans, func(plan planReply) bool { return plan.Salvaged })
}

// strands cuts the parts into slices that between them cover every key, whatever the plans say.
func (p *pass) strands(model slice, parts ...part) (strands []slice, rows int64) {
	firstArena, arenas := span(p.plans[paddock.Control].FirstArena, p.plans[paddock.Control].LastArena)
	for _, part := range parts {
		model.Part, model.Limit = part, rowsPerSlice
		for i, plan := range p.plans {
			model.Partition = paddock.Partition(i)
			count := plan.Inodes / rowsPerSlice
			switch part {
			case nodesPart, dataPart, sizesPart, settingsPart:
				first, serials := span(plan.FirstSerial, min(plan.LastSerial, int64(paddock.Inode(math.MaxUint64).Serial())))
				strands, rows = cut(strands, model, uint64(paddock.MakeInode(model.Partition, first)), serials, count), rows+plan.Inodes
			case ownersPart:
				strands, rows = cut(strands, model, firstArena, arenas, count), rows+plan.Inodes
			case ledgerPart, accountsPart:
				strands = cut(strands, model, 0, 0, 0)
			}
		}
		switch model.Partition = paddock.Control; part {
		case straysPart:
			strands = cut(strands, model, 0, 0, 0)
		case arenasPart:
			model.Limit = arenasPerSlice
			first := len(strands)
			strands, rows = cut(strands, model, firstArena, arenas, int64(arenas)), rows+int64(arenas)
			for i := range strands[first:] {
				strands[first+i].Partition = paddock.Partition(i % p.partitions) // any leader will do
			}
		}
	}
	// The partitions take turns, so that every server has work at all times.
	turn := map[paddock.Partition]int{}
	byTurn := make([][]slice, len(strands))
	for _, s := range strands {
		byTurn[turn[s.Partition]] = append(byTurn[turn[s.Partition]], s)
		turn[s.Partition]++
	}
	return slices.Concat(byTurn...), rows
}

// span makes sense of a plan's first and last numbers, whatever they are.
func span(first, last int64) (base, length uint64) {
	last = max(last, 0)
	first = min(max(first, 0), last)
	return uint64(first), uint64(last - first)
}

// cut appends about count strands, which divide the numbers from base to base+span evenly. The first and the last are open-ended.
func cut(strands []slice, model slice, base, span uint64, count int64) []slice {
	n := min(uint64(max(count, 1)), maxStrands, span+1)
	for i := range n {
		if model.From, model.To = model.To, base+(span+1)/n*(i+1); i == 0 {
			model.From = 0
		}
		if i == n-1 {
			model.To = math.MaxUint64
		}
		strands = append(strands, model)
	}
	return strands
}

// examine runs the parts to their ends, or fails. It calls gather with each reply.
func (p *pass) examine(ctx context.Context, step string, model slice, parts []part, gather func(*sliceReply)) (err error) {
	strands, rows := p.strands(model, parts...)
	replies := make(chan *sliceReply)
	go func() {
		defer close(replies)
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(max(minSlicesAtOnce, 4*p.partitions))
		for _, s := range strands {
			group.Go(func() error { return p.follow(ctx, s, replies) })
		}
		err = group.Wait()
	}()
	progress := Progress{Step: step, Total: rows}
	for reply := range replies {
		gather(reply)
		if progress.Done += reply.Examined; p.progress != nil {
			p.progress(progress)
		}
	}
	return err
}

// follow examines a strand, slice after slice.
func (p *pass) follow(ctx context.Context, s slice, replies chan<- *sliceReply) error {
	for s.From < s.To {
		reply, err := p.examineOne(ctx, &s, slicePatience)
		if err != nil {
			return err
		}
		s.From, s.Offset, s.After = reply.Next, reply.NextOffset, reply.NextAfter
		replies <- reply
	}
	return nil
}

func (p *pass) examineOne(ctx context.Context, s *slice, patience time.Duration) (*sliceReply, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	s.Divisible = true
	reply, err := route.Call(ctx, p.router, s.Partition, examineMethod, s)
	if err == nil && (reply.Next < s.From || reply.Next == s.From && reply.NextOffset <= s.Offset && (reply.NextAfter == "" || reply.NextAfter == s.After)) {
		err = fmt.Errorf("partition %d's scan is stuck at %d: %w", s.Partition, s.From, paddock.ErrCorrupt)
	}
	return reply, err
}

func (p *pass) mend(ctx context.Context, request *mendRequest) (*mendReply, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*blockPatience)
	defer cancel()
	return route.Call(ctx, p.router, request.Finding.Subject.partition(), mendMethod, request)
}
