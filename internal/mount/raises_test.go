package mount_test

import (
	"context"
	"os"
	"testing"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/credential"
	"github.com/paddockfs/paddock/internal/mount"
)

func emptyFile(t *testing.T) *mount.GrowingFile {
	c := smallCluster(t, "--mounts", "0")
	network, err := credential.NewNetwork(c.CredentialPath(cluster.MountName))
	must(t, err)
	node, err := client.Start(t.Context(), client.Config{Name: "node", Meta: c.MetaAddrs(), Network: network})
	must(t, err)
	t.Cleanup(func() { node.Close(context.Background()) })
	handle, err := node.Create(t.Context(), client.Caller{}, paddock.Root, "log", 0o644, os.O_RDWR)
	must(t, err)
	return mount.NewGrowingFile(t, node, handle)
}

func TestASizeRisesNoFurtherUntilTheKernelHasDealtWithTheLast(t *testing.T) {
	t.Parallel()
	f := emptyFile(t)
	if size, _ := f.Tell(mount.ToProgram, 50); size != 0 {
		t.Errorf("a program, whose end cannot be seen, raised the size to %d", size)
	}
	_, first := f.Tell(mount.ToVisitor, 100)
	size, second := f.Tell(mount.ToVisitor, 200)
	if size != 100 {
		t.Fatalf("the size became %d while the kernel might still clear from 100 on", size)
	}
	first()
	second()
	if size, _ := f.Tell(mount.ToVisitor, 300); size != 300 {
		t.Errorf("afterwards the size became %d", size)
	}
}

func TestASizeDoesNotRiseBesideAChangeWhoseReplyWouldTakeItBack(t *testing.T) {
	t.Parallel()
	f := emptyFile(t)
	f.BeginChange()
	reply, _ := f.Tell(mount.ToLockHolder, 100)
	if size, _ := f.Tell(mount.ToVisitor, 200); size != reply {
		t.Errorf("the size became %d, and the reply will set it to %d", size, reply)
	}
}
