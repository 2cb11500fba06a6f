package hostile

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
)

func TestTheTrashRefusesOtherUsersOtherEpochsAndFencedOnes(t *testing.T) {
	onFarm(t, func(f *farm) {
		victim, vandal, fenced := f.mount("victim"), f.mount("vandal"), f.mount("fenced")
		must(victim, api.SetTrash, api.SetTrashRequest{Change: victim.change(), Dir: paddock.Root, Keep: time.Hour})
		must(victim, api.Link, api.LinkRequest{Change: victim.change(), Dir: paddock.Root, Name: "plate", Inode: victim.file})
		must(victim, api.Remove, api.RemoveRequest{Change: victim.change(), Dir: paddock.Root, Name: "plate"})
		must(fenced, api.Leave, api.LeaveRequest{Epoch: fenced.epoch})
		time.Sleep(time.Second) // for the fence to be installed
		plate, user := must(victim, api.ListTrash, api.ListTrashRequest{Dir: paddock.Root}).Entries[0].TrashName, api.Caller{UID: 7, GID: 7, HasGroups: true}
		asUser := func() api.Change { return api.Change{ID: vandal.change().ID, Caller: user} }
		restore := func(m *mount, change api.Change, as string, via ...api.TrashName) error {
			return errorOf(call(m, api.Restore, api.RestoreRequest{Change: change, Dir: paddock.Root, Via: via, Entry: plate, As: as}))
		}
		turnOff := func(m *mount, change api.Change) error {
			return errorOf(call(m, api.SetTrash, api.SetTrashRequest{Change: change, Dir: paddock.Root}))
		}
		for attempt, outcome := range map[string]struct{ got, want error }{
			"restore as another user":   {restore(vandal, asUser(), "plate"), syscall.ENOENT},
			"restore as another epoch":  {restore(vandal, victim.change(), "plate"), paddock.ErrDenied},
			"restore when fenced":       {restore(fenced, fenced.change(), "plate"), paddock.ErrFenced},
			"restore to a path":         {restore(vandal, vandal.change(), "../plate"), syscall.EINVAL},
			"restore from over the top": {restore(vandal, vandal.change(), "plate", plate), syscall.ENOENT},
			"purge when fenced":         {errorOf(call(fenced, api.Purge, api.PurgeRequest{Change: fenced.change(), Dir: paddock.Root, Entries: []api.TrashName{plate}})), paddock.ErrFenced},
			"turn off as another user":  {turnOff(vandal, asUser()), syscall.EPERM},
			"turn off when fenced":      {turnOff(fenced, fenced.change()), paddock.ErrFenced},
			"list a file":               {errorOf(call(vandal, api.ListTrash, api.ListTrashRequest{Dir: paddock.Root, Via: []api.TrashName{plate}})), syscall.ENOTDIR},
		} {
			if !errors.Is(outcome.got, outcome.want) {
				f.Errorf("%s: got %v, want %v", attempt, outcome.got, outcome.want)
			}
		}
		if seen := must(vandal, api.ListTrash, api.ListTrashRequest{Dir: paddock.Root, Caller: user}).Entries; len(seen) > 0 {
			f.Errorf("another user sees %+v", seen)
		}
		change := victim.change()
		if err := errors.Join(restore(victim, change, "plate"), restore(victim, change, "plate")); err != nil {
			f.Errorf("a restore that is sent twice: %v", err)
		}
	})
}
