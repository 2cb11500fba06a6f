package client_test

import (
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/client"
)

func TestATornCallIsDroppedAlone(t *testing.T) {
	for _, test := range []struct {
		finished, torn, flags int
		alike                 bool // the finished call has the thread and the serial of the torn one
	}{
		{0, 100, 0, false}, {100, 100, 0, false}, {100, 100, 0, true}, {100, 3 << 20, 0, true}, {2 << 20, 1 << 20, 0, false}, {3<<20 + 7, 2 << 20, os.O_APPEND, true},
	} {
		for _, next := range []string{"close", "write", "unmount"} {
			t.Run(fmt.Sprint(test, next), func(t *testing.T) {
				run(t, func(b bench) {
					ctx, h, always := b.Context(), b.create("f", os.O_WRONLY|test.flags), func() bool { return true }
					b.Must(b.Mounts[1].WriteFile("good", []byte("good")))
					offset := 0
					write := func(length int, call *client.Call) {
						for data := range slices.Chunk(noise(length), 700_000) {
							b.Must(h.WritePart(ctx, client.Part{Data: data, Offset: uint64(offset), Append: test.flags != 0, Call: call}))
							offset += len(data)
						}
					}
					torn := &client.Call{Thread: 7, Serial: 1, Returned: always, Torn: always}
					if test.alike {
						torn.Serial, torn.Begins = 0, uint64(test.finished)
					}
					write(test.finished, &client.Call{Thread: 7, Returned: always})
					write(test.torn, torn)
					switch next {
					case "close":
						b.expectErrno("the close", h.Flush(ctx), syscall.EIO)
					case "write":
						b.expectErrno("the next write", h.WriteAt(ctx, []byte("next"), 1<<30), syscall.EIO)
					case "unmount":
						_ = b.Mounts[0].Unmount() // it reports the loss
					}
					b.expectPublished("f", noise(test.finished))
					b.expectErrno("a rename over another file", b.Mounts[1].Rename("f", "good", 0), syscall.EIO)
				})
			})
		}
	}
}

// tearSlowly tears a call of "f" while the block servers are out of reach, so that the one before it is published only 3 s later.
func (b bench) tearSlowly() {
	ctx, h, always := b.Context(), b.create("f", os.O_WRONLY), func() bool { return true }
	b.Must(b.Mounts[1].WriteFile("good", []byte("good")))
	b.Must(h.WriteAt(ctx, []byte("header"), 0))
	b.Must(h.WritePart(ctx, client.Part{Data: []byte("torn"), Offset: 6, Call: &client.Call{Thread: 7, Returned: always, Torn: always}}))
	time.AfterFunc(3*time.Second, b.cutOffBlocks())
	b.client.Between(h.Inode(), 0)
	h.Release()
	time.Sleep(time.Second)
}

func TestATornFileReplacesNothingWhileItsEarlierCallsAreUnpublished(t *testing.T) {
	run(t, func(b bench) {
		b.tearSlowly()
		b.expectErrno("a rename over another file", b.Mounts[1].Rename("f", "good", 0), syscall.EIO)
		time.Sleep(time.Minute)
		b.expectPublished("f", []byte("header"))
		b.expectErrno("a later one", b.Mounts[1].Rename("f", "good", 0), syscall.EIO)
	})
}

func TestARerunDoesNotFailWithATornCall(t *testing.T) {
	run(t, func(b bench) {
		b.tearSlowly()
		b.Must(b.Mounts[0].WriteFile("f", []byte("rerun")))
		b.Must(b.Mounts[1].Rename("f", "good", 0))
		b.expectPublished("good", []byte("rerun"))
	})
}
