package client_test

import (
	"bytes"
	"os"
	"testing"
)

// The file has two windows of extents. Another mount overwrites it all while the reader holds only the first.
func TestOneReadSeesOneState(t *testing.T) {
	run(t, func(b bench) {
		const size = 1040
		ctx, h := b.Context(), b.create("f", os.O_RDWR)
		b.Must(h.WriteAt(ctx, bytes.Repeat([]byte("o"), size), 0))
		for offset := uint64(0); offset < size; offset += 2 {
			b.Must(h.WriteAt(ctx, []byte("o"), offset))
		}
		b.Must(h.Sync(ctx))
		_, err := h.ReadAt(ctx, make([]byte, 1), 0)
		b.Must(err)
		other, err := b.Mounts[1].Client().Open(ctx, root, h.Inode(), os.O_WRONLY)
		b.Must(err)
		want := bytes.Repeat([]byte("n"), size)
		b.Must(other.WriteAt(ctx, want, 0))
		b.Must(other.Close(ctx))
		got := make([]byte, size)
		_, err = h.ReadAt(ctx, got, 0)
		b.Must(err)
		if old := bytes.Count(got, []byte("o")); old != 0 && old != size {
			t.Fatalf("one read gave %d old bytes and %d new", old, size-old)
		}
	})
}
