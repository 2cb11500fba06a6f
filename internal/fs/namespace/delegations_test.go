package namespace

import (
	"fmt"
	"testing"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

func by(epoch paddock.Epoch) api.Change { return api.Change{ID: api.CallID{Epoch: epoch}} }

func (f *file) delegate(epoch paddock.Epoch, mode api.Delegation) error {
	return try(f.tree, (*Call).Delegate, api.DelegateRequest{Change: by(epoch), Inode: f.id, Mode: mode})
}

func (f *file) expectChanges(epoch paddock.Epoch, want error) {
	f.expect("publish", try(f.tree, (*Call).Publish, api.PublishRequest{Change: by(epoch), Inode: f.id, Writes: []api.Write{f.store(0, 1)}}), want)
	f.expect("truncate", try(f.tree, (*Call).SetAttr, api.SetAttrRequest{Change: by(epoch), Inode: f.id, Set: api.SetSize}), want)
	f.expect("allocate", try(f.tree, (*Call).Allocate, api.AllocateRequest{Change: by(epoch), Inode: f.id, Length: 1}), want)
}

func TestADelegationKeepsOthersFromChangingBytesUntilItsEpochIsFenced(t *testing.T) {
	for _, mode := range []api.Delegation{api.Shared, api.Exclusive} {
		t.Run(fmt.Sprint("mode ", mode), func(t *testing.T) {
			f := newFile(t)
			f.must(f.delegate(1, mode))
			f.expectChanges(1, nil)
			f.expectChanges(2, api.ErrDelegated)
			f.must(f.delegate(2, api.NoDelegation))
			f.expect("acquire", f.delegate(2, api.Exclusive), api.ErrDelegated)
			f.must(try(f.tree, (*Call).SetAttr, api.SetAttrRequest{Change: by(2), Inode: f.id, Set: api.SetMode, Mode: 0o600}))
			f.update(func(tx kv.Tx) {
				schema.Put(tx, schema.StandingKey(f.id.Partition(), 1), &schema.Standing{Fenced: true})
			})
			f.expectChanges(2, nil)
			f.must(f.delegate(2, api.Shared))
			f.must(f.delegate(3, api.Shared))
			f.expectChanges(2, api.ErrDelegated)
		})
	}
}

func TestAnExclusiveDelegationIsASharedOneAfterAnUnwarnedFence(t *testing.T) {
	revoke := func(f *file) { f.update(func(tx kv.Tx) { Revoke(tx, f.id, 1, 0) }) }
	for name, meanwhile := range map[string]func(*file){
		"nothing": func(*file) {},
		"a reader": func(f *file) {
			f.must(f.delegate(2, api.Shared))
			f.must(f.delegate(2, api.NoDelegation))
		},
		"a new map": func(f *file) {
			f.must(try(f.tree, (*Call).NoteMap, api.DelegateRequest{Change: by(2), Inode: f.id}))
		},
		"a lock": func(f *file) {
			f.must(try(f.tree, (*Call).SetLock, api.SetLockRequest{Change: by(2), Inode: f.id, Lock: schema.Lock{Epoch: 2}}))
		},
		"revocations that were overdue at the fence": func(f *file) {
			revoke(f)
			revoke(f)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFile(t)
			stand := func(s schema.Standing) {
				f.update(func(tx kv.Tx) { schema.Put(tx, schema.StandingKey(f.id.Partition(), 1), &s) })
			}
			f.must(f.delegate(1, api.Exclusive))
			f.must(try(f.tree, (*Call).NoteMap, api.DelegateRequest{Change: by(1), Inode: f.id}))
			f.setEpoch(1, schema.Fenced)
			stand(schema.Standing{Fenced: true, Unwarned: true})
			meanwhile(f)
			f.expectChanges(2, api.ErrDelegated)
			f.expect("acquire", f.delegate(2, api.Exclusive), api.ErrDelegated)
			stand(schema.Standing{Fenced: true})
			f.expectChanges(2, nil)
		})
	}
}

func TestOnlyASharedDelegationIsRevokedFromALiveEpochAndThenCannotBeUpgraded(t *testing.T) {
	f := newFile(t)
	f.setEpoch(1, schema.Live)
	revoke := func(tx kv.Tx) { Revoke(tx, f.id, 1, GrantOf(tx, f.id, 1)) }
	upgrade := api.DelegateRequest{Change: by(1), Inode: f.id, Mode: api.Exclusive, Upgrade: true}
	f.must(f.delegate(1, api.Shared))
	f.update(revoke)
	f.expect("upgrade", try(f.tree, (*Call).Delegate, upgrade), api.ErrRevoked)
	f.must(f.delegate(1, api.Shared))
	f.must(try(f.tree, (*Call).Delegate, upgrade))
	f.update(revoke)
	f.expectChanges(2, api.ErrDelegated)
}

func TestALateRevocationSparesALaterGrant(t *testing.T) {
	f := newFile(t)
	f.setEpoch(1, schema.Live)
	f.must(f.delegate(1, api.Exclusive))
	var grant int64
	f.update(func(tx kv.Tx) { grant = GrantOf(tx, f.id, 1) })
	f.must(f.delegate(1, api.NoDelegation))
	f.must(f.delegate(1, api.Shared))
	f.update(func(tx kv.Tx) { Revoke(tx, f.id, 1, grant) })
	f.expectChanges(2, api.ErrDelegated)
}

func TestAFreedFileLeavesNoDelegation(t *testing.T) {
	f := newFile(t)
	f.must(f.delegate(1, api.Shared))
	f.must(f.remove("d/f"))
	if f.free(f.id); len(f.table(schema.Readers)) > 0 {
		t.Errorf("%d rows are left", len(f.table(schema.Readers)))
	}
	f.must(f.delegate(1, api.NoDelegation))
}
