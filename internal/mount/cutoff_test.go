package mount_test

import (
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

func TestAMountThatGetsNoAnswerDropsItsPages(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--copies", "1")
	put(t, c.Mount(2), "sent", []byte("old"))
	put(t, c.Mount(2), "mapped", []byte("old"))
	sentFile := open(t, c.Mount(1), "sent", os.O_RDWR)
	sent, _ := mapShared(t, sentFile) // and never touched, so it only shows what the kernel holds
	mapped, _ := mapShared(t, open(t, c.Mount(1), "mapped", os.O_RDWR))
	_, err := unix.Sendfile(int(open(t, "/dev", "null", os.O_WRONLY).Fd()), int(sentFile.Fd()), new(int64), 3)
	must(t, err)
	if mapped[0] != 'o' {
		t.Fatalf("the map shows %q", mapped[:3])
	}
	c.Pause("meta1")
	defer c.Resume("meta1")
	clustertest.Eventually(t, "the page that was sent is gone", func() bool { return !holdsAny(t, sent) })
	clustertest.Eventually(t, "the page that is mapped is gone", func() bool { return !holdsAny(t, mapped) })
}

// The stores are more than the mount buffers for one file, so their write-backs wait for the servers.
func TestAMountThatGetsNoAnswerDropsDirtyPagesAndKeepsTheirStores(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--copies", "1", "--partitions", "1")
	want := randomBytes(24 << 20)
	file := open(t, c.Mount(1), "table", os.O_RDWR|os.O_CREATE)
	must(t, file.Truncate(int64(len(want))))
	pages, err := unix.Mmap(int(file.Fd()), 0, len(want), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	must(t, err)
	defer unix.Munmap(pages)
	copy(pages, want)
	c.Pause("block1")
	c.Pause("meta1")
	defer c.Resume("block1")
	defer c.Resume("meta1")
	clustertest.Eventually(t, "the pages are gone", func() bool { return !holdsAny(t, pages) })
	synced := make(chan error)
	go func() { synced <- unix.Syncfs(int(file.Fd())) }() // which names no file, and finds no dirty page
	time.Sleep(500 * time.Millisecond)
	c.Resume("meta1")
	c.Resume("block1")
	must(t, <-synced)
	expectContent(t, c.Mount(2), "table", want)
}
