package block

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/paddockfs/paddock/internal/lab/memdisk"
)

// A badSector makes one page unreadable until all of it is written. To write part of it, the kernel would have to read it.
type badSector struct {
	*memdisk.Disk
	offset int64
	cured  atomic.Bool
}

func (d *badSector) meets(offset int64, length int) bool {
	return !d.cured.Load() && offset < d.offset+pageBytes && d.offset < offset+int64(length)
}

func (d *badSector) ReadAt(into []byte, offset int64) (int, error) {
	if d.meets(offset, len(into)) {
		return 0, syscall.EIO
	}
	return d.Disk.ReadAt(into, offset)
}

func (d *badSector) WriteAt(data []byte, offset int64) (int, error) {
	if d.meets(offset, len(data)) {
		if offset > d.offset || offset+int64(len(data)) < d.offset+pageBytes {
			return 0, syscall.EIO
		}
		d.cured.Store(true)
	}
	return d.Disk.WriteAt(data, offset)
}

func TestABadSectorUnderPartOfAPieceIsMendedWithItsNeighbours(t *testing.T) {
	pieces := packed(3, 5000)
	for _, page := range []uint64{1, 2, 3} { // the first and the last of the second piece, and the last of all
		inRack(t, func(r *rack) {
			a, b := r.twins(pieces...)
			b.stop()
			v, err := openVolume(b.disk, "test", b.name, 0, newMetrics(nil))
			r.expect(err, nil)
			disk := &badSector{Disk: b.disk, offset: v.holdings[1].chunks[0].offset() + int64(page)*pageBytes}
			v.close()
			b = r.start(b.name, b.disk, func(c *Config) { c.Disk = disk })
			must(b, Mend, MendRequest{pieceOf(1, pieces[max(1, page-1)]), []string{a.name}})
			b.holds(1, pieces...)
		})
	}
}

func TestAFileThatIsDeletedOrCutUnderItsServerIsAFailedDisk(t *testing.T) {
	for name, harm := range map[string]func(string) error{
		"deleted": os.Remove,
		"moved":   func(path string) error { return os.Rename(path, path+".old") },
		"cut":     func(path string) error { return os.Truncate(path, 2*chunkBytes) },
	} {
		t.Run(name, func(t *testing.T) {
			dir, pieces := t.TempDir(), packed(2, 5000)
			file := openTestFile(t, dir)
			v := openTestVolume(t, file)
			if err := v.append(1, pieces[0], contents(1, pieces[0])); err != nil {
				t.Fatal(err)
			}
			if err := harm(filepath.Join(dir, FileName)); err != nil {
				t.Fatal(err)
			}
			if _, err := (&server{volume: v}).describe(t.Context(), nil); err == nil || v.life.Err() == nil {
				t.Errorf("the server describes itself with the error %v, and its volume has %v", err, v.life.Err())
			}
			if v.append(1, pieces[1], contents(1, pieces[1])) == nil {
				t.Error("a write was confirmed")
			}
		})
	}
}

func TestNoWriteHidesACutFromTheNextSync(t *testing.T) {
	const end = 3 * chunkBytes
	for _, writeEnd := range []int64{pageBytes, end - 1, end, end + 1} {
		dir := t.TempDir()
		file := openTestFile(t, dir)
		if _, err := file.WriteAt([]byte{1}, end-1); err != nil {
			t.Fatal(err)
		}
		if err := os.Truncate(filepath.Join(dir, FileName), chunkBytes); err != nil {
			t.Fatal(err)
		}
		file.WriteAt([]byte{1}, writeEnd-1) // either this or the sync may be the first to fail
		if file.Sync() == nil {
			t.Errorf("the sync succeeded after a write that ended at %d", writeEnd)
		}
	}
}
