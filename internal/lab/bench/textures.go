package bench

import (
	"fmt"
	"io"
	"math/rand/v2"
	"path"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
)

const (
	textureFiles                      = 64
	tileBytes                         = 64 << 10
	minTextureBytes, fullTextureBytes = 64 << 10, 1 << 30
)

// textures are the large inputs, of which a task reads only a tile at a time.
type textures struct {
	files []input
	// size is that of each. Copy 0 decides it, and the others ask the filesystem once.
	size atomic.Int64
}

func (r *run) addTextures(random *rand.Rand, t *tree) (*textures, error) {
	var size int64
	if r.Copy == 0 {
		total, err := r.textureBytes()
		if err != nil {
			return nil, err
		}
		size = int64(total / textureFiles)
		r.book.result.TextureBytes = size * textureFiles
		fmt.Fprintf(r.Progress, "making %s of textures\n", humanize.IBytes(total))
	}
	for i := range textureFiles {
		name := fmt.Sprintf("%s/%s.%d.tx", path.Dir(t.inputs[i].path), word(random), 1001+i)
		t.textures = append(t.textures, input{name, content{serial: uint64(len(t.inputs) + i), size: size}})
	}
	all := &textures{files: t.textures}
	all.size.Store(size)
	return all, nil
}

// textureBytes is what was asked for. Otherwise it is a gigabyte, unless the run
// lacks the room for that, the time to write it, or the length to read it.
func (r *run) textureBytes() (uint64, error) {
	const (
		shareOfRoom = 0.1
		// Before a start time, the textures get what the other inputs leave, at the pace of a slow filesystem.
		otherInputsTime = 10 * time.Second
		bytesPerSecond  = 10 << 20
	)
	if r.TextureBytes > 0 {
		return r.TextureBytes, nil
	}
	m := r.Mounts[r.survivors[0]]
	free, err := m.FreeBytes()
	if err != nil {
		return 0, blame("statfs", m.Name(), err)
	}
	total := min(fullTextureBytes, shareOfRoom*float64(free))
	if r.Rate > 0 {
		total = min(total, r.Rate*float64(r.Copies)*(r.Warmup+r.Duration).Seconds()*tileBytes)
	}
	if !r.Start.IsZero() {
		total = min(total, (time.Until(r.Start)-otherInputsTime).Seconds()*bytesPerSecond)
	}
	return uint64(max(total, minTextureBytes)), nil
}

// readTile opens texture i, reads any one tile and checks every byte.
func (t *textures) readTile(w *worker, i int) error {
	m, texture := w.Mounts[w.mount], t.files[i]
	size, err := t.sizeOfEach(m)
	if err != nil {
		return err
	}
	offset := w.random.Int64N(size) / tileBytes * tileBytes
	file, err := m.Open(texture.path, syscall.O_RDONLY)
	if err != nil {
		return blame("open", texture.path, err)
	}
	defer file.Close()
	tile := w.room(min(tileBytes, size-offset))
	n, err := file.ReadAt(tile, offset)
	switch {
	case n == len(tile):
		return verify(w.stream(texture.content, offset), tile, texture.path, offset)
	case err == io.EOF:
		return fmt.Errorf("%w: %s ends at offset %d, not %d", errWrong, texture.path, offset+int64(n), size)
	}
	return blame("read", texture.path, err)
}

func (t *textures) sizeOfEach(m Mount) (int64, error) {
	if size := t.size.Load(); size > 0 {
		return size, nil
	}
	last := t.files[len(t.files)-1].path
	size, err := m.Size(last)
	if err != nil {
		return 0, blame("stat", last, err)
	}
	if size == 0 {
		return 0, fmt.Errorf("%w: %s is empty", errWrong, last)
	}
	t.size.Store(size)
	return size, nil
}
