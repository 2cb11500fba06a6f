package client_test

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
)

func TestAServerAsksOnlyOnceForTheGroupsOfABusyUser(t *testing.T) {
	run(t, func(b bench) {
		const crew = 3000
		ctx := b.Context()
		dir, err := b.client.Make(ctx, client.Caller{GID: crew}, api.MakeRequest{Dir: paddock.Root, Name: "shot", Mode: syscall.S_IFDIR | 0o770})
		b.Must(err)
		create := func(name string, groups ...uint32) error {
			who := client.Caller{UID: 7, GID: 7, Groups: func() []uint32 { return groups }}
			_, err := b.client.Create(ctx, who, dir.Inode, name, 0o644, os.O_WRONLY)
			return err
		}
		counts := b.count(func() {
			for n := range 10 {
				b.Must(create(fmt.Sprint(n), crew))
			}
		})
		if counts[api.Make.Name] != 11 {
			t.Errorf("the calls were %v; want 11 creates", counts)
		}
		b.expectErrno("a create by the same user's process that lacks the group", create("other"), syscall.EACCES)
	})
}
