package mount_test

import (
	"os"
	"testing"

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
