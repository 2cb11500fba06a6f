package reclaim

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/job"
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
	j := b.begin(term, "hand a trash policy down", "directory %d")
	defer j.End()
	b.drain(term, policyPause, func(keys []kv.Key) {
		spread(term, keys, 1, policiesAtOnce, 0, func(one []kv.Key) {
			j.Try(one[0], func() error { return r.handDown(term, one[0], j) })
		})
	})
}

// handDown sees to the entries that a directory has now. Whatever comes into it later takes the policy as it comes.
func (r *reclaimer) handDown(ctx context.Context, request kv.Key, j *job.Job[kv.Key]) error {
	changes, heirs, err := r.readHeirs(ctx, request)
	if err != nil {
		return err
	}
	// One partition's failure ends only its own share.
	var partitions errgroup.Group
	for p, names := range heirs {
		partitions.Go(func() error {
			if p != request.Partition() {
				if err := j.Needs(r.store, p); err != nil {
					return err
				}
			}
			running, inTime := errgroup.WithContext(ctx)
			running.SetLimit(max(1, policiesAtOnce/len(heirs)))
			for _, name := range names {
				running.Go(func() error { return r.inherit(inTime, name) })
			}
			return running.Wait()
		})
	}
	if err := partitions.Wait(); err != nil {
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
	snapshot, err := r.store.SnapshotAfter(ctx, schema.TrashPolicies.In(p))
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
