package bench

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"syscall"
)

const (
	smallestBytes = 256
	smallBytes    = 64 << 10
	largestBytes  = 8 << 20
	// callBytes is the most that one read or write moves.
	callBytes = 1 << 20
)

// outputSize draws from the main job's mix: 95% small, and a mean of 30 KB.
func outputSize(random *rand.Rand) int64 {
	if random.IntN(100) < 95 {
		return smallSize(random)
	}
	// A Pareto distribution, cut off at largestBytes, with the shape that gives that mean.
	const shape = 0.9
	tail := math.Pow(float64(smallBytes)/largestBytes, shape)
	return int64(math.Ceil(smallBytes / math.Pow(1-random.Float64()*(1-tail), 1/shape)))
}

// smallSize makes every doubling of size equally likely.
func smallSize(random *rand.Rand) int64 {
	return int64(smallestBytes * math.Pow(smallBytes/smallestBytes, random.Float64()))
}

// A content names a file's bytes. They are an AES key stream, which never repeats,
// does not compress, and can be made again at gigabytes a second to check them.
type content struct {
	serial uint64
	size   int64
}

func newKey(seed uint64) cipher.Block {
	key := sha256.Sum256(binary.BigEndian.AppendUint64(nil, seed))
	block, _ := aes.NewCipher(key[:16]) // fails only for a key of the wrong length
	return block
}

// stream returns the bytes from an offset, which is a multiple of aes.BlockSize.
func (r *run) stream(c content, offset int64) cipher.Stream {
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[:], c.serial)
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	return cipher.NewCTR(r.key, counter[:])
}

// errWrong marks an answer that contradicts what was published, as opposed to a call that failed.
var errWrong = errors.New("wrong answer")

// blame names the call that failed. The file is known to exist, so ENOENT is a wrong answer.
func blame(call, path string, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, syscall.ENOENT):
		return fmt.Errorf("%w: %s %s: %w", errWrong, call, path, err)
	}
	return fmt.Errorf("%s %s: %w", call, path, err)
}

// room returns the worker's buffer, with space for n bytes or one call's worth.
func (w *worker) room(n int64) []byte {
	if n = min(n, callBytes); int64(cap(w.buffer)) < n {
		w.buffer = make([]byte, max(n, smallBytes))
	}
	return w.buffer[:n]
}

// write opens path with the extra flags, fills it and closes it.
func (w *worker) write(m Mount, path string, flags int, c content) error {
	file, err := m.Open(path, syscall.O_WRONLY|syscall.O_CREAT|flags)
	w.watch.lap(creating)
	if err != nil {
		return blame("create", path, err)
	}
	err = blame("write", path, w.writeTo(file, c))
	w.watch.lap(writing)
	defer w.watch.lap(closing)
	return errors.Join(err, blame("close", path, file.Close()))
}

func (w *worker) writeTo(file File, c content) (err error) {
	stream := w.stream(c, 0)
	for left := c.size; left > 0 && err == nil; left -= callBytes {
		part := w.room(left)
		clear(part)
		stream.XORKeyStream(part, part)
		_, err = file.Write(part)
	}
	return err
}

// read reads path to its end, and checks every byte.
func (w *worker) read(m Mount, path string, c content) error {
	file, err := m.Open(path, syscall.O_RDONLY)
	if err != nil {
		return blame("open", path, err)
	}
	defer file.Close()
	stream := w.stream(c, 0)
	for offset := int64(0); ; {
		part := w.room(c.size - offset + 1)
		n, err := file.Read(part)
		if err != nil && err != io.EOF {
			return blame("read", path, err)
		}
		if err := verify(stream, part[:n], path, offset); err != nil {
			return err
		}
		offset += int64(n)
		switch {
		case offset == c.size && n < len(part):
			return nil
		case offset > c.size || err == io.EOF:
			return fmt.Errorf("%w: %s does not end at offset %d", errWrong, path, c.size)
		}
	}
}

// verify checks that what was read is the stream's next bytes. It overwrites got.
func verify(stream cipher.Stream, got []byte, path string, offset int64) error {
	stream.XORKeyStream(got, got)
	if bytes.Count(got, []byte{0}) != len(got) {
		return fmt.Errorf("%w: %s has other bytes between offsets %d and %d", errWrong, path, offset, offset+int64(len(got)))
	}
	return nil
}

// absent checks that path does not exist.
func absent(m Mount, path string) error {
	_, err := m.Size(path)
	switch {
	case errors.Is(err, syscall.ENOENT):
		return nil
	case err == nil:
		return fmt.Errorf("%w: %s exists", errWrong, path)
	}
	return blame("stat", path, err)
}
