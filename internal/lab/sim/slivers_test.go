package sim

import (
	"bytes"
	"os"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

func overwrite(m *Mount, name string, data []byte, offset int) error {
	file, err := m.Open(name, os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	if err := file.Write(data, int64(offset)); err != nil {
		return err
	}
	return file.Close()
}

func TestOverwrittenBytesGiveTheirRoomBack(t *testing.T) {
	t.Parallel()
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		want := make([]byte, 200_000)
		for i := range 50 {
			middle := want[i*100 : len(want)-i*100]
			copy(middle, bytes.Repeat([]byte{byte(i + 1)}, len(middle)))
			c.Must(overwrite(a, "archive", middle, i*100))
		}
		c.Await("the room is back", time.Minute, func() bool { return c.LiveBytes() <= uint64(2*c.Shape.Copies*len(want)) })
		c.expectBytes(b, "archive", want)
		c.CheckOffline()
	})
}

func TestASliverThatIsWrittenAgainUndoesNoOtherMountsWrite(t *testing.T) {
	t.Parallel()
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		header, body := []byte("header"), bytes.Repeat([]byte("b"), 100_000)
		for delay := range time.Duration(40) {
			c.Must(a.WriteFile("archive", make([]byte, len(header)+len(body))))
			var writers errgroup.Group
			writers.Go(func() error { return overwrite(a, "archive", body, len(header)) })
			time.Sleep(delay * time.Millisecond)
			c.Must(overwrite(b, "archive", header, 0))
			c.Must(writers.Wait())
			c.expectBytes(a, "archive", append(header, body...))
		}
	})
}
