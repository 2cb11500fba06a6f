package access

import (
	"math"
	"syscall"
	"testing"

	"github.com/paddockfs/paddock/internal/api"
)

func TestAUserNamespacesCapabilitiesReachOnlyWhatItMaps(t *testing.T) {
	mapped := []api.IDRange{{First: 0, Count: 1}, {First: 3, Count: 1}, {First: 1000, Count: 100}}
	with := func(capabilities uint64) *api.Caller {
		return &api.Caller{UID: 3, GID: 3, HasGroups: true, UserNamespace: &api.UserNamespace{Capabilities: capabilities, UIDs: mapped, GIDs: mapped}}
	}
	all := with(math.MaxUint64)
	of := func(uid, gid uint32) *api.Attr { return &api.Attr{Mode: file, UID: uid, GID: gid} }
	failure := func(_ uint32, err error) error { return err }
	for name, test := range map[string]struct{ got, want error }{
		"a write":                {Check(of(1099, 3), all, Write), nil},
		"without the capability": {Check(of(1099, 3), with(0), Write), syscall.EACCES},
		"to an unmapped user's":  {Check(of(1100, 3), all, Write), syscall.EACCES},
		"to an unmapped group's": {Check(of(3, 999), all, Write), syscall.EACCES},
		"to root's":              {Check(of(0, 3), all, Write), syscall.EACCES},
		"a chmod":                {failure(Chmod(of(1000, 1000), all, 0o644)), nil},
		"a chown":                {failure(Chown(of(3, 3), all, 1000, 1001)), nil},
		"to an unmapped user":    {failure(Chown(of(3, 3), all, 4, 3)), syscall.EPERM},
		"to root":                {failure(Chown(of(3, 3), all, 0, 3)), syscall.EPERM},
		"from an unmapped user":  {failure(Chown(of(4, 3), all, 3, 3)), syscall.EPERM},
	} {
		if test.got != test.want {
			t.Errorf("%s: got %v, want %v", name, test.got, test.want)
		}
	}
}
