package block

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/paddockfs/paddock/internal/lab/memdisk"
)

func TestADiskThatIsSignedOnlyFurtherInIsNotBlank(t *testing.T) {
	const size, md = 64 << 20, "\xfc\x4e\x2b\xa9"
	for name, c := range map[string]struct {
		offset int64
		bytes  string
		taken  bool
	}{
		"md 0.90":       {size - 64<<10, md, false},
		"md 1.0":        {size - 8<<10, md, false},
		"Intel":         {size - 1024, "Intel Raid ISM Cfg Sig. 1.0", false},
		"UFS":           {256<<10 + 1372, "\x19\x01\x54\x19", false},
		"old file data": {size - 64<<10, "a frame", true},
	} {
		path := filepath.Join(t.TempDir(), "image")
		if err := os.WriteFile(path, nil, 0o600); err != nil {
			t.Fatal(err)
		}
		for _, disk := range []Disk{sized{memdisk.New(size), size}, openTestFile(t, path)} {
			disk.WriteAt([]byte{0}, size-1)
			disk.WriteAt([]byte(c.bytes), c.offset)
			if _, err := identify(disk, "test", "block1"); c.taken != (err == nil) {
				t.Errorf("%s on a %T: %v", name, disk, err)
			}
		}
	}
}

type sized struct {
	Disk
	size int64
}

func (d sized) Size() int64 { return d.size }

type labelWatcher struct {
	Disk
	writes atomic.Int32
}

func (d *labelWatcher) WriteAt(data []byte, offset int64) (int, error) {
	if offset < pageBytes {
		d.writes.Add(1)
	}
	return d.Disk.WriteAt(data, offset)
}

func TestAMilestoneNeedsNoRoomAndSparesTheLabelsPage(t *testing.T) {
	memory := memdisk.New(diskBytes)
	disk := &labelWatcher{Disk: memory}
	v := openTestVolume(t, disk)
	if err := v.syncLog(); err != nil {
		t.Fatal(err)
	}
	memory.SetCapacity(0)
	if err := v.setMilestone(); err != nil {
		t.Fatal(err)
	}
	if mark, err := readMilestone(disk, head{}); mark == 0 || err != nil || disk.writes.Load() != 1 {
		t.Errorf("the mark is %d (%v), and the label's page was written %d times", mark, err, disk.writes.Load())
	}
}

func TestAMilestoneOfFormat1CountsUntilTheNext(t *testing.T) {
	disk := memdisk.New(diskBytes)
	for i, offset := range []int64{format1MilestoneOffset, milestoneOffset} {
		want := uint64(i + 7)
		writeSector(disk, offset, &milestone{Mark: want})
		if mark, err := readMilestone(disk, head{}); mark != want || err != nil {
			t.Errorf("got %d (%v), want %d", mark, err, want)
		}
	}
}
