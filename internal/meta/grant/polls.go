package grant

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:vartuple PollsRequest PollsReply

// Polls is Poll for several partitions that one server leads. All are answered as soon as one is.
var Polls = wire.Method[PollsRequest, PollsReply]{ID: 911, Name: "grant.Polls", Roles: paddock.AnyRole}

const (
	// MaxPolls bounds those of one call.
	MaxPolls = 256
	// stragglerPatience is how long the others wait for a partition that cannot confirm its leader.
	stragglerPatience = 100 * time.Millisecond
)

// A PollsRequest has polls of watches that have begun, and have nothing to confirm.
type PollsRequest struct{ Polls []PollRequest }

// A PollsReply has nil for each poll that is to be sent again by itself.
type PollsReply struct{ Replies []*PollReply }

func (g *Grantor) polls(ctx context.Context, r *PollsRequest) (*PollsReply, error) {
	if len(r.Polls) == 0 || len(r.Polls) > MaxPolls {
		return nil, fmt.Errorf("%d polls in one call: %w", len(r.Polls), syscall.EINVAL)
	}
	type answer struct {
		to    int
		reply *PollReply
	}
	answers, release := make(chan answer, len(r.Polls)), make(chan struct{})
	for i := range r.Polls {
		go func() {
			var reply *PollReply
			if l, _ := g.ledger(r.Polls[i].Partition); l != nil && r.Polls[i].Stage == Continue {
				reply, _ = l.poll(ctx, &r.Polls[i], release) // alone it gets the error
			}
			answers <- answer{i, reply}
		}()
	}
	replies := &PollsReply{Replies: make([]*PollReply, len(r.Polls))}
	var late <-chan time.Time
	for range r.Polls {
		select {
		case a := <-answers:
			if replies.Replies[a.to] = a.reply; late == nil {
				close(release)
				late = time.After(stragglerPatience)
			}
		case <-late:
			return replies, nil
		}
	}
	return replies, nil
}
