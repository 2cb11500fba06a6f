package lease

import (
	"context"
	"slices"
	"sort"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/wait"
)

// census lists the partition's open inodes.
//
// It raises the roll, which goes out in every reply to a renewal and comes back
// in the next one. A report that carries the new roll was therefore drawn up
// after the census began. An epoch that never reports is fenced in the end.
//
// Held mounts report too, since they go on reading. Nothing can make them, so they are waited for only briefly.
// A new leader gives them as long to make themselves known. One that rejoins brings its open files along, so its new epoch is waited for
// if it comes in that time. Waiting for later ones might never end, and what they reported while held still counts.
func (t *term) census(ctx context.Context, request *api.CensusRequest) (*api.CensusReply, error) {
	if err := t.catchUp(ctx); err != nil {
		return nil, err
	}
	if request.Of == 0 && !request.Silent && !wait.Until(ctx, t.began.Add(heldSilence)) {
		return nil, ctx.Err()
	}
	t.mu.Lock()
	if t.roll++; request.NewOwner {
		t.ownerRoll = t.roll
	}
	roll, newest := t.roll, t.newest
	t.mu.Unlock()
	if request.Silent {
		return &api.CensusReply{Silent: t.silent(ctx, roll)}, nil
	}
	if request.Of != 0 {
		err := t.awaitAnswer(ctx, request, roll)
		if err != nil || !request.Hail {
			return &api.CensusReply{}, err
		}
		unlisted, err := t.awaitListing(ctx, request.Of)
		return &api.CensusReply{Unlisted: unlisted}, err
	}
	for heldUntil := time.Now().Add(heldSilence); ; {
		reports, again := t.count(request.Partition, roll, newest, heldUntil)
		if again == nil {
			return &api.CensusReply{Open: among(openIn(request.Partition, reports), request.Among)}, nil
		}
		if err := t.await(ctx, again); err != nil {
			return nil, err
		}
	}
}

// among returns those of a sorted list that were asked about.
func among(open, asked []paddock.Inode) []paddock.Inode {
	if len(asked) == 0 {
		return open
	}
	return slices.DeleteFunc(slices.Clone(asked), func(inode paddock.Inode) bool {
		_, isOpen := slices.BinarySearch(open, inode)
		return !isOpen
	})
}

// count returns what the mounts have reported as open, once every epoch up to newest has answered the roll for p.
// Until then it returns a channel that says when to look again. It reads none of those lists, since renewals need the mutex.
func (t *term) count(p paddock.Partition, roll uint64, newest paddock.Epoch, heldUntil time.Time) (reports [][]paddock.Inode, again <-chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for e, tenant := range t.tenants {
		rejoined := !tenant.rejoinedAt.IsZero() && tenant.rejoinedAt.Before(heldUntil)
		if (e <= newest || rejoined) && tenant.roll < roll && !tenant.partial.answers(roll, p) {
			return nil, t.ticked
		}
	}
	t.forgetSilentHeld()
	awaitHeld := time.Now().Before(heldUntil)
	for _, m := range t.held {
		if awaitHeld && !m.isSilent() && (m.roll < roll || m.roll > t.roll) {
			return nil, t.ticked
		}
		reports = append(reports, m.open)
	}
	for _, tenant := range t.tenants {
		reports = append(reports, tenant.open)
		if tenant.roll < roll {
			reports = append(reports, tenant.partial.open)
		}
	}
	return reports, nil
}

// A partialReport is from a mount whose creates wait for some partitions. A new file lies in its directory's, so it is whole for the rest.
type partialReport struct {
	roll   uint64
	open   []paddock.Inode
	unsure []paddock.Partition
}

func (r partialReport) answers(roll uint64, p paddock.Partition) bool {
	return r.roll >= roll && !slices.Contains(r.unsure, p)
}

// openIn returns p's inodes, in order. Each report was sorted as it arrived, and is never changed.
func openIn(p paddock.Partition, reports [][]paddock.Inode) (open []paddock.Inode) {
	for _, report := range reports {
		from := sort.Search(len(report), func(i int) bool { return report[i].Partition() >= p })
		to := sort.Search(len(report), func(i int) bool { return report[i].Partition() > p })
		open = append(open, report[from:to]...)
	}
	slices.Sort(open)
	return slices.Compact(open)
}
