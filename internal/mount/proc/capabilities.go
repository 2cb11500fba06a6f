package proc

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/api"
)

// Has reports whether the caller is seen to have the capability over every user, and not just those of its container.
func (c *Caller) Has(capability int) bool {
	return c.capabilities()&(1<<capability) != 0 && c.ReachesAllUsers()
}

// ReachesAllUsers reports whether the caller's user namespace has every user of the machine, as the first one does.
func (c *Caller) ReachesAllUsers() bool {
	return slices.Equal(strings.Fields(string(c.userMap())), []string{"0", "0", "4294967295"})
}

var ownUsers = sync.OnceValue(func() []byte { return Thread(os.Getpid()).read("uid_map") })

// UserNamespace returns nil unless the caller has capabilities in another than the mount's, as in a rootless container.
func (c *Caller) UserNamespace() *api.UserNamespace {
	if c.Thread == 0 || c.Thread.lacksCapabilities() {
		return nil
	}
	users := c.userMap()
	if len(users) == 0 || bytes.Equal(users, ownUsers()) {
		return nil
	}
	return c.Privileges()
}

// MountersNamespace returns nil unless an overlay makes the request as the user who mounted it, for another user in a container.
// Nothing shows the mounter's capabilities, but the kernel has judged the request by them already. They reach the users of the container.
func (c *Caller) MountersNamespace(uid uint32) *api.UserNamespace {
	if users := c.userMap(); len(users) == 0 || bytes.Equal(users, ownUsers()) || c.HasUser(uid) || !c.Stack().IsOverlays() {
		return nil
	}
	namespace := c.Privileges()
	namespace.Capabilities |= 1 << unix.CAP_DAC_OVERRIDE
	return namespace
}

// lacksCapabilities reports whether the thread is seen to have none in effect. That takes no look in /proc.
func (t Thread) lacksCapabilities() bool {
	header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3, Pid: int32(t)}
	var sets [2]unix.CapUserData
	return unix.Capget(&header, &sets[0]) == nil && sets[0].Effective|sets[1].Effective == 0
}

// Privileges returns the caller's capabilities, and whom they reach, in whichever namespace.
func (c *Caller) Privileges() *api.UserNamespace {
	var groups []byte
	return &api.UserNamespace{Capabilities: c.capabilities(), UIDs: outerIDs(c.userMap()), GIDs: outerIDs(c.once("gid_map", &groups))}
}

func (c *Caller) capabilities() uint64 {
	effective, _ := strconv.ParseUint(c.field("CapEff"), 16, 64)
	return effective
}

func (c *Caller) userMap() []byte { return c.once("uid_map", &c.users) }

func outerIDs(idMap []byte) (ranges []api.IDRange) {
	for line := range strings.Lines(string(idMap)) {
		var r api.IDRange
		if _, err := fmt.Sscan(line, new(uint32), &r.First, &r.Count); err == nil {
			ranges = append(ranges, r)
		}
	}
	return ranges
}
