package proc

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/paddockfs/paddock/internal/api"
)

// Has reports whether the thread is seen to have the capability over every user, and not just those of its container.
func (t Thread) Has(capability int) bool {
	return t.capabilities()&(1<<capability) != 0 && t.ReachesAllUsers()
}

// ReachesAllUsers reports whether the thread's user namespace has every user of the machine, as the first one does.
func (t Thread) ReachesAllUsers() bool {
	return slices.Equal(strings.Fields(string(t.read("uid_map"))), []string{"0", "0", "4294967295"})
}

var ownUsers = sync.OnceValue(func() []byte { return Thread(os.Getpid()).read("uid_map") })

// UserNamespace returns nil unless the thread is in another than the mount's, as in a rootless container.
func (t Thread) UserNamespace() *api.UserNamespace {
	users := t.read("uid_map")
	if len(users) == 0 || bytes.Equal(users, ownUsers()) {
		return nil
	}
	return t.Privileges()
}

// Privileges returns the thread's capabilities, and whom they reach, in whichever namespace.
func (t Thread) Privileges() *api.UserNamespace {
	return &api.UserNamespace{Capabilities: t.capabilities(), UIDs: outerIDs(t.read("uid_map")), GIDs: outerIDs(t.read("gid_map"))}
}

func (t Thread) capabilities() uint64 {
	effective, _ := strconv.ParseUint(field(t.read("status"), "CapEff"), 16, 64)
	return effective
}

func outerIDs(idMap []byte) (ranges []api.IDRange) {
	for line := range strings.Lines(string(idMap)) {
		var r api.IDRange
		if _, err := fmt.Sscan(line, new(uint32), &r.First, &r.Count); err == nil {
			ranges = append(ranges, r)
		}
	}
	return ranges
}
