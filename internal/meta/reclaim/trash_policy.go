package reclaim

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// Each level of a tree waits for one policyPause.
	policyPause = 5 * time.Millisecond
	// policiesAtOnce bounds the directories that are seen to at once, and the entries of each.
	policiesAtOnce = 8
)

// handDownPolicies carries changes of trash policy down from p's directories, for as long as this server leads it.
func (r *reclaimer) handDownPolicies(term context.Context, p paddock.Partition) {
	b := r.lookout.follow(term, r.store, p, schema.TrashPolicies)
	absent := newAbsences(term, r.store, b)
	defer absent.waiting.Wait()
	b.drain(term, policyPause, func(keys []kv.Key) {
		var running errgroup.Group
		running.SetLimit(policiesAtOnce)
		for _, k := range keys {
			running.Go(func() error {
				err := r.handDown(term, k, absent)
				if err != nil {
					b.add(k)
				}
				return err
			})
		}
		if err := running.Wait(); err != nil {
			r.trouble(term, "hand a trash policy down", err)
			wait.For(term, trashRest)
		}
	})
}

// handDown sees to the entries that a directory has now. Whatever comes into it later takes the policy as it comes.
func (r *reclaimer) handDown(ctx context.Context, request kv.Key, absent *absences) error {
	changes, heirs, err := r.readHeirs(ctx, request)
	if err != nil {
		return err
	}
	// One partition's failure ends only its own share.
	var partitions errgroup.Group
	var isParked atomic.Bool
	for p, names := range heirs {
		partitions.Go(func() error {
			if p != request.Partition() && absent.park(request, p) {
				isParked.Store(true)
				return nil
			}
			running, inTime := errgroup.WithContext(ctx)
			running.SetLimit(max(1, policiesAtOnce/len(heirs)))
			for _, name := range names {
				running.Go(func() error { return r.inherit(inTime, name) })
			}
			return running.Wait()
		})
	}
	if err := partitions.Wait(); err != nil || isParked.Load() {
		return err
	}
	return r.store.Update(striking(ctx, schema.TrashPolicies), request.Partition(), func(tx kv.Tx) error {
		if kv.Counter(tx.Get(request)) == changes { // or else the Lookout has heard of another
			tx.Delete(request)
		}
		return nil
	})
}

func (r *reclaimer) readHeirs(ctx context.Context, request kv.Key) (changes int64, heirs map[paddock.Partition][]schema.Link, err error) {
	dir := schema.Number[paddock.Inode](request, 0)
	snapshot, err := r.store.SnapshotOf(ctx, request.Partition(), kv.Only(request), schema.Entries.Of(dir))
	if err != nil {
		return 0, nil, err
	}
	defer snapshot.Close()
	view := snapshot.Tx(request.Partition())
	changes, heirs = kv.Counter(view.Get(request)), map[paddock.Partition][]schema.Link{}
	rows := snapshot.Iterate(schema.Entries.Of(dir))
	for rows.Next() {
		if entry := schema.Decoded[schema.Entry](rows.Value()); entry != nil && namespace.MayInheritTrash(dir, entry) {
			p := entry.Inode.Partition()
			heirs[p] = append(heirs[p], schema.Link{Dir: dir, Name: schema.Name(rows.Key())})
		}
	}
	return changes, heirs, errors.Join(rows.Close(), view.Err())
}

// inherit passes over a damaged inode, which is for the checker.
func (r *reclaimer) inherit(ctx context.Context, name schema.Link) error {
	ctx, cancel := context.WithTimeout(ctx, trashTimeout)
	defer cancel()
	err := r.store.Update(ctx, name.Dir.Partition(), func(tx kv.Tx) error {
		call := namespace.Call{Tx: tx, Now: time.Now().UnixNano()}
		call.InheritTrash(name)
		return nil
	})
	if errors.Is(err, paddock.ErrCorrupt) {
		r.trouble(ctx, "hand a trash policy down", err)
		return nil
	}
	return err
}

func (r *reclaimer) answerPolicies(ctx context.Context, request *PoliciesRequest) (*PoliciesReply, error) {
	p := request.Partition
	snapshot, err := r.store.Snapshot(ctx, p)
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	view, rows := snapshot.Tx(p), snapshot.Iterate(schema.TrashPolicies.In(p))
	reply := &PoliciesReply{Count: schema.ThoroughPolicies.Read(view, p)}
	for !reply.IsPending && rows.Next() {
		reply.IsPending = kv.Counter(rows.Value()) >= schema.ThoroughPolicy
	}
	return reply, errors.Join(rows.Close(), view.Err())
}
