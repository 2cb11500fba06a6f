package client_test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/fs/acl"
)

// No kernel stands before these calls.
func TestTheServersAndTheCacheEnforceAnInheritedACL(t *testing.T) {
	run(t, func(b bench) {
		ctx, other := b.Context(), b.Mounts[1].Client()
		staff, crew := client.Caller{UID: 1}, client.Caller{UID: 2, GID: 2, Groups: func() []uint32 { return []uint32{7} }}
		forCrew := func(permissions uint32) []byte {
			return []byte(acl.Encode(acl.Entry{Tag: acl.Owner, Permissions: 7}, acl.Entry{Tag: acl.OwningGroup},
				acl.Entry{Tag: acl.Group, ID: 7, Permissions: permissions}, acl.Entry{Tag: acl.Mask, Permissions: 7}, acl.Entry{Tag: acl.Other}))
		}
		b.Must(other.SetXattr(ctx, root, api.SetXattrRequest{Inode: paddock.Root, Name: acl.DefaultName, Value: forCrew(7)}))
		made, err := other.Create(ctx, client.Caller{Umask: 0o77}, paddock.Root, "plate", 0o644, os.O_WRONLY)
		b.Must(err)
		b.Must(made.Close(ctx))
		open := func(who client.Caller, flags int) error {
			found, err := b.client.Lookup(ctx, who, paddock.Root, "plate")
			b.Must(err)
			h, err := b.client.Open(ctx, who, found.Inode, flags)
			if err == nil {
				h.Release()
			}
			return err
		}
		for range 5 { // by then it is cached
			b.Must(open(crew, os.O_RDONLY))
			b.expectErrno("the crew's write", open(crew, os.O_WRONLY), syscall.EACCES)
			b.expectErrno("the owning group's read", open(staff, os.O_RDONLY), syscall.EACCES)
			time.Sleep(time.Second)
		}
		change := api.SetXattrRequest{Inode: made.Inode(), Name: acl.AccessName, Value: forCrew(0)}
		b.expectErrno("the crew's change", other.SetXattr(ctx, crew, change), syscall.EPERM)
		b.Must(other.SetXattr(ctx, root, change))
		b.expectErrno("the crew's next read", open(crew, os.O_RDONLY), syscall.EACCES)
		change.Value = forCrew(8)
		b.expectErrno("a misshapen list", other.SetXattr(ctx, root, change), syscall.EINVAL)
	})
}
