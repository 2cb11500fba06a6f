package check

import (
	"context"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/route"
)

// A cure leaves a file consistent even if it may have left it with the wrong bytes, so no later check could tell.
// The transaction of such a cure therefore marks the file, and the mark stays until a repair has delivered its report.

const doubtsPerPage = 256

func (q *inquiry) noteDoubt(home paddock.Partition, f *fault) {
	// The reverse map remembers lost data.
	if f.Inode != 0 && (f.risky || f.Loss && f.Subject.Rule != pieceRule) {
		for _, id := range append([]paddock.Inode{f.Inode}, f.Rivals...) {
			q.tx.Put(schema.DoubtKey(home, id), kv.CounterValue(int64(id)))
		}
	}
}

func (e *examiner) doubts(ctx context.Context, request *doubtsRequest) (*doubtsReply, error) {
	p, reply := request.Partition, &doubtsReply{}
	if !e.store.Leads(p) {
		return nil, paddock.ErrNotLeader
	}
	rest := schema.DoubtsIn(p)
	if after := kv.Key(request.After); after > rest.From {
		rest = rest.After(after)
	}
	return reply, e.store.Update(ctx, p, func(tx kv.Tx) error {
		*reply = doubtsReply{}
		q := e.inquire(tx)
		for _, row := range tx.Scan(rest, doubtsPerPage) {
			reply.Last = string(row.Key)
			if id := paddock.Inode(kv.Counter(row.Value)); request.Checker != 0 {
				tx.Delete(row.Key)
			} else if q.inode(id) != nil {
				reply.Files = append(reply.Files, Finding{Inode: id, Path: q.path(id)})
			}
		}
		if request.Checker == 0 {
			return nil
		}
		return mayMend(tx, p, &mendRequest{Checker: request.Checker})
	})
}

// deliver completes the report with the files that an earlier repair did not live to list, and hands it over.
func (c *checker) deliver(ctx context.Context) error {
	if err := c.plan(ctx); err != nil {
		return err
	}
	if err := c.pageDoubts(ctx, 0); err != nil {
		return err
	}
	if c.Deliver != nil {
		if err := c.Deliver(c.report); err != nil {
			return err
		}
	}
	if c.Repair {
		if err := c.pageDoubts(ctx, c.lease.Epoch()); err != nil {
			c.Log.Warn("the next check may list the same files again", "because", err)
		}
	}
	return nil
}

// pageDoubts adds the marked files to the report, or forgets them if it is given the checker's epoch.
func (c *checker) pageDoubts(ctx context.Context, forgetAs paddock.Epoch) error {
	for p, plan := range c.plans {
		request := &doubtsRequest{Partition: paddock.Partition(p), Checker: forgetAs}
		for more := plan.Doubts; more; {
			patient, cancel := context.WithTimeout(ctx, planPatience)
			page, err := route.Call(patient, c.router, request.Partition, doubtsMethod, request)
			cancel()
			if err != nil {
				return err
			}
			for i := range page.Files {
				c.report.noteDamage(&page.Files[i])
			}
			request.After, more = page.Last, page.Last != ""
		}
	}
	return nil
}
