package mount

import (
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/access"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

func isSpecial(attr *api.Attr) bool {
	kind := attr.Mode & unix.S_IFMT
	return kind != unix.S_IFREG && kind != unix.S_IFDIR && kind != unix.S_IFLNK
}

// checkSpecial refuses the look-up of a FIFO, socket or device if the caller is
// about to use it without permission. The kernel opens those itself, with no further request.
func (fs *filesystem) checkSpecial(attr *api.Attr, who client.Caller, caller proc.Thread) error {
	if !isSpecial(attr) || fs.client.May(who, attr, access.Read|access.Write) == nil {
		return nil
	}
	call, ok := caller.AwaitBlocked()
	if !ok {
		return nil
	}
	return fs.client.May(who, attr, wantedBy(call))
}

// wantedBy returns the permissions that a system call needs on the last component of its path.
func wantedBy(call proc.Call) uint32 {
	switch {
	case call.Number == unix.SYS_OPENAT:
		return wantedByOpen(int(call.Args[2]))
	case call.Number == unix.SYS_OPENAT2: // its flags are out of sight
		return access.Read | access.Write
	case call.Number == unix.SYS_CONNECT || call.Number == unix.SYS_SENDTO || call.Number == unix.SYS_SENDMSG:
		return access.Write
	}
	return 0
}

func wantedByOpen(flags int) uint32 {
	const exclusive = unix.O_CREAT | unix.O_EXCL
	if flags&(unix.O_PATH|unix.O_DIRECTORY) != 0 || flags&exclusive == exclusive {
		return 0
	}
	return client.Wants(flags &^ client.OpenToExecute)
}
