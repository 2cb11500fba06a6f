package hostile

import (
	"errors"
	"math"
	"syscall"
	"testing"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

func TestAQuotaIsSetOnlyByRootUnderItsOwnEpochAndWithinRange(t *testing.T) {
	onFarm(t, func(f *farm) {
		m, other := f.mount("node"), f.mount("other")
		set := func(change api.Change, dir paddock.Inode, bytes uint64) error {
			return errorOf(call(m, api.SetQuota, api.SetQuotaRequest{Change: change, Dir: dir, Limits: schema.Quota{Bytes: bytes}}))
		}
		as := func(caller api.Caller) api.Change { return api.Change{ID: m.change().ID, Caller: caller} }
		few := []api.IDRange{{First: 0, Count: 65536}}
		contained := api.Caller{UserNamespace: &api.UserNamespace{Capabilities: math.MaxUint64, UIDs: few, GIDs: few}}
		for attempt, outcome := range map[string]struct{ got, want error }{
			"as a user":              {set(as(api.Caller{UID: 7, HasGroups: true}), paddock.Root, 1), syscall.EPERM},
			"as root in a container": {set(as(contained), paddock.Root, 1), syscall.EPERM},
			"as another epoch":       {set(other.change(), paddock.Root, 1), paddock.ErrDenied},
			"on a file":              {set(m.change(), m.file, 1), syscall.ENOTDIR},
			"beyond any size":        {set(m.change(), paddock.Root, math.MaxUint64), syscall.EINVAL},
		} {
			if !errors.Is(outcome.got, outcome.want) {
				f.Errorf("%s: got %v, want %v", attempt, outcome.got, outcome.want)
			}
		}
		if set := must(m, api.ListQuotas, api.ListQuotasRequest{Dir: paddock.Root}).Quotas; len(set) > 0 {
			f.Errorf("these were set: %+v", set)
		}
	})
}
