package wire

import (
	"math/bits"
	"sync"
)

// Buffers come in powers of two, each with some more for the other fields of a message.
const (
	minBufferShift, maxBufferShift = 12, 20
	bufferSlackBytes               = 1 << 10
)

var spareBuffers [maxBufferShift + 1]sync.Pool

// A Buffer is memory that is used again, which spares the clearing and collecting of a megabyte a message.
//
// A message whose fields point into its frame may embed one. It is then received into a
// Buffer, and a server frees that of a request once its handler has returned, and that of a
// reply once it is encoded. A caller frees that of its reply, or leaves it to the collector.
type Buffer struct{ bytes *[]byte }

// A buffered message embeds a Buffer.
type buffered interface{ buffer() *Buffer }

func (b *Buffer) buffer() *Buffer { return b }

func isBuffered[T any]() bool {
	_, ok := any((*T)(nil)).(buffered)
	return ok
}

// Take returns length bytes, which hold whatever they last did, and are the caller's until Free.
func (b *Buffer) Take(length int) []byte {
	shift := bufferShift(length)
	if shift > maxBufferShift {
		return make([]byte, length)
	}
	if b.bytes, _ = spareBuffers[shift].Get().(*[]byte); b.bytes == nil {
		b.bytes = new(make([]byte, 1<<shift+bufferSlackBytes))
	}
	return (*b.bytes)[:length]
}

// Free gives back what was taken, if anything was. Of the copies of a Buffer, only one may be freed.
func (b *Buffer) Free() {
	if b.bytes != nil {
		spareBuffers[bufferShift(len(*b.bytes))].Put(b.bytes)
		b.bytes = nil
	}
}

func bufferShift(length int) int {
	return bits.Len(uint(max(length-bufferSlackBytes, 1<<minBufferShift) - 1))
}
