package history

import (
	"sync"
	"testing"
	"time"
)

// judgeLoad runs the load until it has made many calls.
func judgeLoad(t *testing.T, a, b FS) *Verdict {
	load, err := Start(Config{Seed: 1, Mounts: []Mount{{"a", a}, {"b", b}},
		Pause: time.Millisecond, Hold: 10 * time.Millisecond, MaxWriteBytes: 50_000, Recovery: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	for calls := 0; calls < 5000; load.note(func(r *Record) { calls = len(r.Calls) }) {
		time.Sleep(10 * time.Millisecond)
		load.Hurry()
	}
	return load.Finish(t.Context()).Judge(time.Minute)
}

// inOneStep makes each read and write of a local file atomic, which Linux does not promise.
type inOneStep struct {
	FS
	mu *sync.Mutex
}

func (fs inOneStep) Open(path string, flags int) (File, error) {
	f, err := fs.FS.Open(path, flags)
	return lockedFile{f, fs.mu}, err
}

func (fs inOneStep) Stat(path string) (Info, error) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.FS.Stat(path)
}

type lockedFile struct {
	File
	mu *sync.Mutex
}

func (f lockedFile) Read(into []byte, offset int64) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.File.Read(into, offset)
}

func (f lockedFile) Write(data []byte, offset int64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.File.Write(data, offset)
}

func localDisk(t *testing.T) FS { return inOneStep{Directory(t.TempDir()), new(sync.Mutex)} }

func TestLocalDiskPasses(t *testing.T) {
	disk := localDisk(t)
	if err := judgeLoad(t, disk, disk).Err(); err != nil {
		t.Fatal(err)
	}
}

// forgetful confirms every unlink, and makes none.
type forgetful struct{ FS }

func (forgetful) Unlink(string) error { return nil }

func TestMountThatDropsChangesFails(t *testing.T) {
	disk := localDisk(t)
	if judgeLoad(t, disk, forgetful{disk}).Err() == nil {
		t.Fatal("it passed")
	}
}
