package client_test

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
)

func TestAMountOpensNoMoreFilesThanItCanReport(t *testing.T) {
	defer client.SetMaxOpenFiles(2, 3)()
	run(t, func(b bench) {
		user, inodes := client.Caller{UID: 1000}, map[string]paddock.Inode{}
		for _, name := range []string{"a", "b", "c", "d"} {
			b.Must(b.Mounts[1].WriteFile(name, []byte(name)))
			attr, err := b.client.Lookup(b.Context(), root, paddock.Root, name)
			b.Must(err)
			inodes[name] = attr.Inode
		}
		open := func(who client.Caller, name string, want error) *client.Handle {
			h, err := b.client.Open(b.Context(), who, inodes[name], os.O_RDONLY)
			if !errors.Is(err, want) {
				t.Fatalf("user %d opens %s: got %v, want %v", who.UID, name, err, want)
			}
			return h
		}
		open(user, "a", nil)
		second := open(user, "b", nil)
		open(user, "c", syscall.ENFILE)
		open(user, "a", nil)
		open(root, "c", nil)
		open(root, "d", syscall.ENFILE)
		if _, err := b.client.Create(b.Context(), root, paddock.Root, "e", 0o644, os.O_WRONLY); !errors.Is(err, syscall.ENFILE) {
			t.Errorf("a create gave %v", err)
		}
		second.Release()
		open(root, "d", nil)
	})
}
