package hostile

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// forMounts is all that a mount's credential may call. Think of docs/security.md before adding to it.
var forMounts = strings.Fields(`
	route.GetMap route.AwaitMap store.GetStatus witness.Confront
	Join Renew Hail Leave Held TakeArena Seal Locate Space ReportDamage
	Lookup GetAttr Open Extents List Beneath Make Link Remove Rename SetAttr Publish Allocate Reserved HasRoom SetIntent SetRunning
	GetXattr ListXattrs SetXattr SetLock TestLock Clock Delegate Claim Recalls SetTrash ListTrash Restore Purge
	Usage SetQuota ListQuotas AdmitWrite Limits
	NameSnapshots PastLookup PastGetAttr PastOpen PastExtents PastList PastGetXattr PastListXattrs Changes Exclude
	grant.Poll grant.Polls grant.Fetch grant.FetchShelf grant.Hold
	block.Write block.Read block.Waive`)

func TestAMountIsRefusedRaftFencesRepairsAndEveryOtherServersMethod(t *testing.T) {
	onFarm(t, func(f *farm) {
		m := f.mount("vandal")
		var refused []string
		for _, method := range f.methods {
			denied := errors.Is(m.send(method, nil), paddock.ErrDenied)
			if denied == slices.Contains(forMounts, method.Name) {
				f.Errorf("%s on %s: denied is %v", method.Name, method.addr, denied)
			}
			if denied {
				refused = append(refused, method.Name)
			}
		}
		for _, name := range []string{"Fence", "block.Open", "block.Discard", "block.Mend"} {
			if !slices.Contains(refused, name) {
				f.Errorf("%s was not tried", name)
			}
		}
	})
}

func errorOf[T any](_ T, err error) error { return err }

func TestAMountCannotUseAnothersEpochOrArenaEvenKnowingTheToken(t *testing.T) {
	onFarm(t, func(f *farm) {
		victim, vandal := f.mount("victim"), f.mount("vandal")
		unpublished := victim.piece
		unpublished.Piece.Offset += 1 << 12
		for attempt, err := range map[string]error{
			"renew":        errorOf(call(vandal, api.Renew, api.RenewRequest{Epoch: victim.epoch})),
			"leave":        errorOf(call(vandal, api.Leave, api.LeaveRequest{Epoch: victim.epoch})),
			"take":         errorOf(call(vandal, api.TakeArena, api.TakeArenaRequest{Epoch: victim.epoch})),
			"seal":         errorOf(call(vandal, api.Seal, api.SealRequest{Epoch: victim.epoch, Through: victim.arena.Token})),
			"change":       errorOf(call(vandal, api.SetAttr, api.SetAttrRequest{Change: victim.change(), Inode: victim.file, Set: api.SetSize})),
			"release":      errorOf(call(vandal, api.Delegate, api.DelegateRequest{Change: victim.change(), Inode: victim.file})),
			"claim":        errorOf(call(vandal, api.Claim, api.ClaimRequest{Epoch: victim.epoch, Inode: victim.file, Mode: api.Shared})),
			"recalls":      errorOf(call(vandal, api.Recalls, api.RecallsRequest{Epoch: victim.epoch})),
			"write":        errorOf(block.Write.Call(f.Context(), vandal.pool.To("block"), victim.write(1))),
			"publish":      errorOf(call(vandal, api.Publish, api.PublishRequest{Change: vandal.change(), Inode: vandal.file, Writes: []api.Write{unpublished}})),
			"join as fsck": errorOf(call(vandal, api.Join, api.JoinRequest{Name: "fsck", Purpose: schema.ForCheck, Level: paddock.Level})),
		} {
			if !errors.Is(err, paddock.ErrDenied) && !errors.Is(err, paddock.ErrBadToken) {
				f.Errorf("%s: got %v", attempt, err)
			}
		}
		must(vandal, api.Join, api.JoinRequest{Name: "victim", Nonce: 1, Level: paddock.Level}) // which must not displace its namesake
		must(victim, api.Renew, api.RenewRequest{Epoch: victim.epoch})
		victim.publish(1)
	})
}

func TestAMountCannotOverwriteWhatItHasPublished(t *testing.T) {
	onFarm(t, func(f *farm) {
		m := f.mount("vandal")
		again := m.write(0)
		again.Data = []byte("rubble")
		again.Sums = schema.Sums(again.Data)
		_, writeErr := block.Write.Call(f.Context(), m.pool.To("block"), again)
		reply, err := block.Read.Call(f.Context(), m.pool.To("block"), &block.ReadRequest{Arena: again.Arena, Offset: again.Offset, Length: 6})
		if writeErr == nil || err != nil || string(reply.Data) != "pixels" {
			f.Errorf("the write gave %v, and the read %v, %v", writeErr, reply, err)
		}
	})
}

func TestPublishingWhatWasNeverWrittenDoesNotHurtTheArenasNextTenant(t *testing.T) {
	onFarm(t, func(f *farm) {
		vandal := f.mount("vandal")
		forged := vandal.piece
		forged.Piece.Offset += 1 << 12
		must(vandal, api.Publish, api.PublishRequest{Change: vandal.change(), Inode: vandal.file, Writes: []api.Write{forged}})
		must(vandal, api.Leave, api.LeaveRequest{Epoch: vandal.epoch})
		time.Sleep(time.Second) // for the arena to be taken back
		if next := f.mount("next"); next.arena.Arena == vandal.arena.Arena {
			f.Error("the arena was handed on")
		}
	})
}
