package mount

import (
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client/cache"
	"github.com/paddockfs/paddock/internal/fs/access"
)

// A request leaves out its caller's supplementary groups, and /proc does not show a caller outside the mount's PID namespace.
// But the kernel has checked the call with those groups before it asks us. If only a member of
// some group could have passed, the caller is one, and the servers are told so.

// passed notes that the kernel has allowed the caller these permissions on the inode.
func (r *request) passed(inode paddock.Inode, want uint32) {
	if uid := r.caller.UID; r.thread() == 0 {
		r.inferGroup(inode, func(attr *api.Attr) bool { return access.OnlyMembersMay(attr, uid, want) })
	}
}

// passedChange notes that the kernel has allowed the caller to change the names in the directories.
func (r *request) passedChange(dirs ...paddock.Inode) {
	for _, dir := range dirs {
		r.passed(dir, access.Write|access.Search)
	}
}

// passedXattr is for an extended attribute. The kernel checks the mode only for a user's.
func (r *request) passedXattr(name string, want uint32) {
	if strings.HasPrefix(name, "user.") {
		r.passed(r.inode, want)
	}
}

// passedSetAttr is for a change of attributes, which the kernel judges by the group that it last heard of.
// That may be an old one, so it is not believed about a setgid bit that could run a program.
// ESTALE says that the kernel must judge again.
func (r *request) passedSetAttr(node uint64, change api.SetAttrRequest, throughOpenFile bool) error {
	switch {
	case r.thread() != 0:
	case r.caller.UID == 0: // the kernel passes root whatever its groups, and the servers may squash it
	case change.Set&api.SetGID != 0:
		switch holds, held := r.fs.toldGroups.judge(node, change.GID, r.fs.keepsGroup); {
		case held && r.caller.GID != change.GID:
			return syscall.ESTALE
		case !holds:
			r.addGroups(func() []uint32 { return []uint32{change.GID} })
		}
	case change.Set&api.SetMode != 0 && change.Mode&syscall.S_ISGID != 0:
		r.inferGroup(r.inode, (*api.Attr).IsDir)
	case change.Set&api.SetSize != 0 && !throughOpenFile, change.Set&api.SetAtimeNow != 0 && change.Set&api.SetMtimeNow != 0:
		r.passed(r.inode, access.Write)
	}
	return nil
}

// inferGroup counts the caller into the inode's group, if the attributes prove that.
// They are read only if a rule needs the groups, and prove nothing once the request is over.
func (r *request) inferGroup(inode paddock.Inode, proves func(*api.Attr) bool) {
	ctx, client := r.ctx, r.fs.client
	r.addGroups(func() []uint32 {
		if ctx.stopped.Load() {
			return nil
		}
		if attr, err := client.GetAttr(ctx, inode); err == nil && proves(&attr) {
			return []uint32{attr.GID}
		}
		return nil
	})
}

func (r *request) addGroups(more func() []uint32) {
	known := r.caller.Groups
	r.caller.Groups = sync.OnceValue(func() []uint32 { return append(more(), known()...) })
}

// toldGroups has the group that the kernel was last told for each node. It lets an owner name that one without being a member.
type toldGroups struct {
	mu     sync.Mutex
	byNode map[uint64]toldGroup
}

type toldGroup struct {
	gid, old uint32
	// replaced is when the old one gave way, if a call that it judged may still be on its way.
	replaced time.Time
	// doubted says that the kernel may have an earlier group still: it ignores a reply that a write has overtaken.
	doubted bool
}

// note is for a reply with attributes. If that holds the node's lock, no call has been judged by the old group.
func (t *toldGroups) note(node uint64, gid uint32, locked bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byNode == nil {
		t.byNode = map[uint64]toldGroup{}
	}
	if last, known := t.byNode[node]; !known || locked {
		t.byNode[node] = toldGroup{gid: gid}
	} else if last.gid != gid {
		t.byNode[node] = toldGroup{gid, last.gid, time.Now(), true}
	}
}

// judge reports whether the kernel holds the group as it was last told, or else held it until just now or keeps it still.
// It is for a request that has the node's lock.
func (t *toldGroups) judge(node uint64, gid uint32, keeps func(node uint64, gid uint32) bool) (holds, held bool) {
	t.mu.Lock()
	last, known := t.byNode[node]
	if known {
		t.byNode[node] = toldGroup{gid: last.gid, doubted: last.doubted}
	}
	t.mu.Unlock()
	holds, held = known && last.gid == gid, last.old == gid && time.Since(last.replaced) < cache.Slack
	return holds, held || last.doubted && !holds && keeps(node, gid)
}

// keepsGroup reports whether the kernel is seen to hold that group for the node. It offers no attributes, which would spoil the look.
func (fs *filesystem) keepsGroup(node uint64, gid uint32) bool {
	keeps := make(chan bool, 1)
	go func() {
		var held unix.Statx_t
		noFile := func() (api.Attr, error) { return api.Attr{}, unix.ENOENT }
		err := fs.approach(paddock.Inode(node), noFile, func(fd int) error {
			return unix.Statx(fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_GID, &held)
		})
		keeps <- err == nil && held.Gid == gid
	}()
	select {
	case does := <-keeps:
		return does
	case <-time.After(visitorPatience):
		return false
	}
}

func (t *toldGroups) forget(node uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.byNode, node)
}
