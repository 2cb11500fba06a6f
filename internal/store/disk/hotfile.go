package disk

import (
	"encoding/binary"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A HotFile is a small file that is saved so often that replacing it each time would cost too much.
//
// Only a process's first save replaces the File. Later ones overwrite two slots beside it in turn, so
// that a torn write leaves the one before. That takes one write and one sync, and changes no directory.
//
//	checksum (8) | checksum of the File (8) | generation (8) | length (8) | contents
//
// A slot counts only beside the File that it followed. So a crash between replacing the File and emptying the slots brings back nothing older.
type HotFile struct {
	File

	mu sync.Mutex
	// slots are open from the first save on.
	slots            []vfs.File
	base, generation uint64
	closed           atomic.Bool
}

const (
	slotCount       = 2
	slotHeaderBytes = 32
)

func (h *HotFile) slot(i int) File { return File{h.FS, fmt.Sprint(h.Path, ".", i)} }

// Load returns what was last saved, or nil.
func (h *HotFile) Load() ([]byte, error) {
	contents, err := h.File.Load()
	base, newest := xxhash.Sum64(contents), uint64(0)
	for i := 0; i < slotCount && err == nil; i++ {
		var saved []byte
		saved, err = h.slot(i).Load()
		if generation, later := decodeSlot(saved, base); generation > newest {
			newest, contents = generation, later
		}
	}
	return contents, err
}

// Save is atomic and durable.
func (h *HotFile) Save(contents []byte) error {
	defer h.closeIfAsked()
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.closed.Load() {
		return fs.ErrClosed
	}
	if h.slots == nil {
		return h.replace(contents)
	}
	slot := h.slots[h.generation%slotCount]
	_, err := slot.WriteAt(encodeSlot(h.base, h.generation+1, contents), 0)
	if err == nil {
		err = slot.SyncData()
	}
	if err != nil {
		slot.WriteAt(make([]byte, slotHeaderBytes), 0) // or a restart would believe the page cache
		return err
	}
	h.generation++
	return nil
}

// replace saves the File, and then opens empty slots.
func (h *HotFile) replace(contents []byte) (err error) {
	if err := h.File.Save(contents); err != nil {
		return err
	}
	for i := 0; i < slotCount && err == nil; i++ {
		var slot vfs.File
		if slot, err = h.FS.Create(h.slot(i).Path, vfs.WriteCategoryUnspecified); err == nil {
			h.slots = append(h.slots, slot)
		}
	}
	if err == nil {
		err = syncDir(h.FS, h.FS.PathDir(h.Path))
	}
	if err != nil {
		h.closeSlots()
		return err
	}
	h.base = xxhash.Sum64(contents)
	return nil
}

// Close makes later saves fail. It does not wait for one that the disk is holding up.
func (h *HotFile) Close() {
	h.closed.Store(true)
	h.closeIfAsked()
}

func (h *HotFile) closeIfAsked() {
	if h.closed.Load() && h.mu.TryLock() {
		defer h.mu.Unlock()
		h.closeSlots()
	}
}

func (h *HotFile) closeSlots() {
	for _, slot := range h.slots {
		slot.Close() // whatever counts has been synced
	}
	h.slots = nil
}

func encodeSlot(base, generation uint64, contents []byte) []byte {
	saved := make([]byte, 8, slotHeaderBytes+len(contents))
	for _, field := range []uint64{base, generation, uint64(len(contents))} {
		saved = binary.LittleEndian.AppendUint64(saved, field)
	}
	saved = append(saved, contents...)
	binary.LittleEndian.PutUint64(saved, xxhash.Sum64(saved[8:]))
	return saved
}

// decodeSlot returns generation 0 for a slot that is empty, torn, or left from another File.
func decodeSlot(saved []byte, base uint64) (generation uint64, contents []byte) {
	if len(saved) < slotHeaderBytes {
		return 0, nil
	}
	field := func(i int) uint64 { return binary.LittleEndian.Uint64(saved[8*i:]) }
	end := slotHeaderBytes + min(field(3), uint64(len(saved)-slotHeaderBytes))
	if field(0) != xxhash.Sum64(saved[8:end]) || field(1) != base {
		return 0, nil
	}
	return field(2), saved[slotHeaderBytes:end]
}
