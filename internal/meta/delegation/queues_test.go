package delegation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
)

const file paddock.Inode = 7

var start = time.Unix(1000, 0)

func claimAt(t *testing.T, qs *queues, epoch paddock.Epoch, mode api.Delegation, now time.Time) *claim {
	t.Helper()
	c, err := qs.join(api.ClaimRequest{Inode: file, Epoch: epoch, Mode: mode}, "farm", now)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestSharedClaimsGoTogetherButPassNoExclusiveOne(t *testing.T) {
	qs := newQueues()
	var turns []bool
	for i, mode := range []api.Delegation{api.Shared, api.Shared, api.Exclusive, api.Shared} {
		c := claimAt(t, qs, paddock.Epoch(i+1), mode, start)
		turns = append(turns, qs.isTurnOf(file, c.Epoch, mode))
	}
	if !slices.Equal(turns, []bool{true, true, false, false}) || qs.isTurnOf(file, 9, api.Shared) {
		t.Errorf("the turns are %v, or a newcomer has one", turns)
	}
}

func TestAClaimantThatNeverTakesItsTurnLosesIt(t *testing.T) {
	qs := newQueues()
	for now := start; !now.After(start.Add(keepPlace + claimHold)); now = now.Add(claimHold) {
		qs.recall(claimAt(t, qs, 1, api.Shared, now), nil, nil, now, time.Minute)
		claimAt(t, qs, 2, api.Exclusive, now)
		qs.expire(now)
	}
	if qs.byFile[file].claimOf(2) == nil || !qs.isTurnOf(file, 2, api.Exclusive) {
		t.Error("the second claim is not at the head")
	}
}

func TestAHolderIsOverdueOnlyOnceItsOwnRecallIsOld(t *testing.T) {
	qs := newQueues()
	c := claimAt(t, qs, 1, api.Exclusive, start)
	qs.recall(c, []paddock.Epoch{2, 3}, nil, start, time.Minute)
	qs.changed(file, 2, api.NoDelegation)
	qs.changed(file, 3, api.Shared)
	if overdue := qs.recall(c, []paddock.Epoch{2, 3, 4}, nil, start.Add(time.Hour), time.Minute); !slices.Equal(overdue, []paddock.Epoch{3}) {
		t.Errorf("%v are overdue", overdue)
	}
}

func TestClaimsAreBoundedByCredentialAndLeaveNothingBehind(t *testing.T) {
	qs := newQueues()
	for i := range paddock.Inode(maxClaims + 1) {
		_, err := qs.join(api.ClaimRequest{Inode: file + 1 + i, Epoch: 1, Mode: api.Shared}, "flood", start)
		if errors.Is(err, paddock.ErrBusy) != (i == maxClaims) {
			t.Fatalf("claim %d: %v", i, err)
		}
	}
	qs.recall(claimAt(t, qs, 2, api.Exclusive, start), []paddock.Epoch{3}, nil, start, time.Minute)
	qs.expire(start.Add(time.Hour))
	if left := len(qs.byFile) + len(qs.inboxes) + len(qs.claims) + qs.recalls; left != 0 {
		t.Errorf("%d records are left", left)
	}
}

func TestALaterGrantHasItsOwnTimeThoughNoReleaseWasHeard(t *testing.T) {
	qs := newQueues()
	c, holders := claimAt(t, qs, 2, api.Exclusive, start), []paddock.Epoch{1}
	var overdue []int
	for hour, grant := range []int64{5, 6, 6} {
		now := start.Add(time.Duration(hour) * time.Hour)
		overdue = append(overdue, len(qs.recall(c, holders, map[paddock.Epoch]int64{1: grant}, now, time.Minute)))
	}
	if !slices.Equal(overdue, []int{0, 0, 1}) {
		t.Errorf("these many were overdue: %v", overdue)
	}
}
