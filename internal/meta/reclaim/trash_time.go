package reclaim

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

// What leaves the trash is gone for good, so no shortage of room drops anything, and no single reading of a clock does:
//
//   - An entry expires by a time that most of the metadata servers have reached, and is dated by that too.
//   - Its time begins anew after an outage, or once the clock that dated it has been set back.
//     A deleted tree lies in many partitions and its restore needs them all, so the outage of one counts for every one.

// A partition has been out if it has not noted that it serves for outageAfter.
const outageAfter = 3 * schema.TrashServedEvery

// agreedTime returns a time that the clocks of a majority of the metadata servers have reached. It waits long only for a majority.
func (r *reclaimer) agreedTime(ctx context.Context) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, trashTimeout)
	defer cancel()
	roster, err := r.store.Roster(ctx)
	if err != nil {
		return 0, err
	}
	asked, answers := 0, make(chan int64, len(roster.Servers))
	for _, server := range roster.Servers {
		if server.Removed || server.Lost {
			continue
		}
		asked++
		go func() {
			if reply, err := api.Clock.Call(ctx, r.pool.To(server.Addr), &wire.Empty{}); err == nil {
				answers <- reply.Time
			} else {
				answers <- 0
			}
		}()
	}
	times, late := make([]int64, asked), time.After(trashRest)
	for answered := 0; ; {
		if agreed, err := reachedByMost(slices.Clone(times)); answered == asked || err == nil && late == nil {
			return agreed, err
		}
		select {
		case times[answered] = <-answers:
			answered++
		case <-late:
			late = nil
		}
	}
}

// reachedByMost is given zero for each clock that could not be read.
func reachedByMost(times []int64) (int64, error) {
	if slices.Sort(times); len(times) > 0 && times[(len(times)-1)/2] != 0 {
		return times[(len(times)-1)/2], nil
	}
	return 0, fmt.Errorf("too few metadata servers tell the time: %w", paddock.ErrBusy)
}

// hasBeenOut reports whether a partition has gone unserved, and has yet to renew that.
func hasBeenOut(tx kv.Tx, p paddock.Partition, agreed int64) bool {
	served := lastServed(tx, p)
	return served != 0 && agreed-served > int64(outageAfter)
}

// inquiryPause, times the partitions, is the least time between a server's inquiries. Each asks every partition, so their cost does not grow with the number.
const inquiryPause = 20 * time.Millisecond

// A reckoning is what an inquiry finds: a time that most clocks have reached, and the latest renewal in any partition by then.
type reckoning struct{ agreed, renewed int64 }

// inquire answers all the partitions that have waited for it.
func (r *reclaimer) inquire(ctx context.Context, answers []*reckoning) error {
	now := time.Now().UnixNano()
	agreed, err := r.agreedTime(ctx)
	if err != nil {
		return err
	}
	renewed, err := r.latestRenewal(ctx, min(agreed, now))
	for _, answer := range answers {
		*answer = reckoning{agreed, renewed}
	}
	return err
}

// expiryTime returns the time by which the entries in a view of p may expire. It is zero while a renewal is due.
func (r *reclaimer) expiryTime(ctx context.Context, view kv.Tx, p paddock.Partition) (int64, error) {
	var found reckoning
	if err := r.inquiries.Join(ctx, &found); err != nil || found.renewed == schema.Undated {
		return 0, err
	}
	agreed, renewed := found.agreed, found.renewed
	if renewed <= schema.TrashRenewedAt.Read(view, p) {
		return agreed, nil
	}
	return 0, r.store.Update(ctx, p, func(tx kv.Tx) error {
		renew(tx, p, renewed)
		return nil
	})
}

func renew(tx kv.Tx, p paddock.Partition, at int64) (latest int64) {
	latest = max(at, schema.TrashRenewedAt.Read(tx, p))
	schema.TrashRenewedAt.Set(tx, p, latest)
	return latest
}

func (r *reclaimer) noteOutages(ctx context.Context, _ *wire.Empty) (*wire.Empty, error) {
	agreed, err := r.agreedTime(ctx)
	if err == nil {
		_, err = r.latestRenewal(ctx, agreed)
	}
	return &wire.Empty{}, err
}

// latestRenewal asks every partition. It returns Undated if one has yet to date its own.
func (r *reclaimer) latestRenewal(ctx context.Context, agreed int64) (int64, error) {
	began := time.Now()
	var asking errgroup.Group
	renewals := make([]int64, r.store.Partitions())
	for p := range paddock.Partition(len(renewals)) {
		asking.Go(func() error {
			reply, err := r.askRenewal(ctx, p, agreed)
			if waited := time.Since(began); err == nil && waited > trashRest { // the outage may have gone on meanwhile
				reply, err = r.askRenewal(ctx, p, agreed+int64(waited))
			}
			if err == nil {
				renewals[p] = reply.At
			}
			return err
		})
	}
	err := asking.Wait()
	return slices.Max(renewals), err
}

func (r *reclaimer) askRenewal(ctx context.Context, p paddock.Partition, agreed int64) (*renewalReply, error) {
	ctx, cancel := context.WithTimeout(ctx, trashTimeout)
	defer cancel()
	return route.Call(ctx, r.store.Router(), p, askRenewal, &renewalRequest{Partition: p, Agreed: agreed})
}

// answerRenewal also has the partition note when it serves, if it does not yet. That is a renewal, since it may have been out until now.
func (r *reclaimer) answerRenewal(ctx context.Context, request *renewalRequest) (*renewalReply, error) {
	p, reply := request.Partition, &renewalReply{}
	if !r.store.Leads(p) {
		return nil, paddock.ErrNotLeader
	}
	return reply, r.store.Update(ctx, p, func(tx kv.Tx) error {
		switch {
		case lastServed(tx, p) == 0:
			reply.At = renew(tx, p, request.Agreed)
			schema.TrashServedAt.Set(tx, p, request.Agreed)
		case hasBeenOut(tx, p, request.Agreed):
			reply.At = schema.Undated
		default:
			reply.At = schema.TrashRenewedAt.Read(tx, p)
		}
		return nil
	})
}

// lastServed returns zero for a partition that does not note it.
func lastServed(tx kv.Tx, p paddock.Partition) int64 {
	served := schema.TrashServedAt.Read(tx, p)
	if served == 0 {
		for _, k := range kv.ScanKeys(tx, schema.TrashEntries.In(p), 1) {
			served = schema.TrashLinkOf(k).Deleted
		}
	}
	return served
}

// keepTrashTime keeps p's TrashClockLag and TrashServedAt true, for as long as this server leads it. It also dates a renewal.
func (r *reclaimer) keepTrashTime(term context.Context, p paddock.Partition) {
	for isFirst := true; term.Err() == nil; {
		agreed, err := r.agreedTime(term)
		if err == nil {
			lag := max(time.Until(time.Unix(0, agreed)), 0).Truncate(time.Second)
			err = r.store.Update(term, p, func(tx kv.Tx) error {
				noteTime(tx, p, agreed, lag, isFirst)
				return nil
			})
		}
		if err != nil {
			r.trouble(term, "compare the clocks", err)
			wait.For(term, trashRest)
			continue
		}
		isFirst = false
		wait.For(term, schema.TrashServedEvery)
	}
}

// noteTime is told if the stored lag is another leader's.
func noteTime(tx kv.Tx, p paddock.Partition, agreed int64, lag time.Duration, isFirst bool) {
	grown := lag - time.Duration(schema.TrashClockLag.Read(tx, p))
	if grown != 0 {
		schema.TrashClockLag.Set(tx, p, int64(lag))
	}
	if schema.TrashRenewedAt.Read(tx, p) == schema.Undated || hasBeenOut(tx, p, agreed) || grown > time.Second && !isFirst {
		schema.TrashRenewedAt.Set(tx, p, agreed)
	}
	if lastServed(tx, p) != 0 {
		schema.TrashServedAt.Set(tx, p, agreed)
	}
}
