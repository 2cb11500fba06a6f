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
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store"
	"github.com/paddockfs/paddock/internal/store/host"
	"github.com/paddockfs/paddock/internal/wait"
)

// What leaves the trash is gone for good, so no single reading of a clock or a disk drops anything:
//
//   - An entry expires by a time that most of the metadata servers have reached, and is dated by that too.
//   - Its time begins anew after an outage, or once the clock that dated it has been set back.
//     A deleted tree lies in many partitions and its restore needs them all, so the outage of one counts for every one.
//   - It goes early only for a shortage that has lasted, and that dropping it would ease.
//     Room that is pinned, on an absent server, or on its way back from compaction is no shortage.

const (
	// The block servers must be short of room in shortReadings in a row, which are trashRest apart.
	shortReadings = 4
	// What compaction has moved is taken to be stored twice for movedReadings.
	movedReadings = 15
	// A partition has been out if it has not noted that it serves for outageAfter.
	outageAfter = 3 * schema.TrashServedEvery
)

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

// isBackupOpen says so too if it cannot tell. A backup takes room on every server, which its end gives back.
func (r *reclaimer) isBackupOpen(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, trashTimeout)
	defer cancel()
	var backup *schema.Backup
	err := r.store.View(ctx, paddock.Control, func(tx kv.Tx) error {
		backup = schema.Decoded[schema.Backup](tx.Get(schema.BackupKey()))
		return nil
	})
	return err != nil || backup != nil && backup.ID != 0
}

// isFullBesideABackup reports whether a metadata server that is short of room has a part of any backup, or may have.
// The parts are there before a backup is open, and after it has failed or ended.
func (r *reclaimer) isFullBesideABackup(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, trashTimeout)
	defer cancel()
	status, err := route.Call(ctx, r.store.Router(), paddock.Control, store.GetStatus, &wire.Empty{})
	return err != nil || slices.ContainsFunc(status.Members, func(m store.MemberStatus) bool {
		if !m.Full {
			return false
		}
		part, err := host.DescribeBackup.Call(ctx, r.pool.To(m.Addr), &host.BackupRequest{})
		return err != nil || len(part.Others) > 0
	})
}

// A cramp follows the room on the metadata servers of one partition.
type cramp struct{ since time.Time }

// hasLasted takes a reading, and reports whether all of them for evictionPause have found too little room.
func (c *cramp) hasLasted(ctx context.Context, r *reclaimer, p paddock.Partition) bool {
	if r.store.Room(p) == nil || r.isBackupOpen(ctx) || r.isFullBesideABackup(ctx) {
		c.since = time.Time{}
		return false
	}
	if c.since.IsZero() {
		c.since = time.Now()
	}
	return time.Since(c.since) >= evictionPause
}

// A shortage follows the room on the block servers.
type shortage struct {
	// Each has one figure for each of the latest readings.
	excess, moved []uint64
}

// note takes a reading, with the bytes that compaction has moved so far. It returns how much file data should go.
func (s *shortage) note(account *arena.Account, movedBytes uint64) (wanted uint64, urgent bool) {
	s.moved = latest(append(s.moved, movedBytes), movedReadings)
	usage, copies := account.AtBest, uint64(account.Copies)
	if account.IsRefusing { // writers wait for an absent server until it is lost, and no longer
		usage = account.Present
	}
	usage = usage.Without((movedBytes - s.moved[0]) * copies)
	var excess uint64
	if !account.IsPinned && usage.Above(evictAbove) > 0 {
		excess = usage.Above(evictDownTo) / copies
	}
	if s.excess = latest(append(s.excess, excess), shortReadings); len(s.excess) < shortReadings {
		return 0, false
	}
	return slices.Min(s.excess), usage.Above(urgentAbove) > 0
}

func latest(figures []uint64, count int) []uint64 { return figures[max(len(figures)-count, 0):] }

// hasBeenOut reports whether a partition has gone unserved, and has yet to renew that.
func hasBeenOut(tx kv.Tx, p paddock.Partition, agreed int64) bool {
	served := lastServed(tx, p)
	return served != 0 && agreed-served > int64(outageAfter)
}

// expiryTime returns the time by which the entries in a view of p, taken at now, may expire. It is zero while a renewal is due.
func (r *reclaimer) expiryTime(ctx context.Context, view kv.Tx, p paddock.Partition, now int64) (int64, error) {
	agreed, err := r.agreedTime(ctx)
	if err != nil {
		return 0, err
	}
	renewed, err := r.latestRenewal(ctx, min(agreed, now))
	if err != nil || renewed == schema.Undated {
		return 0, err
	}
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
