package vfs_test

import (
	"sync"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/mount/vfs"
)

func TestEverySizeThatAReaderReplacesCountsUntilTheNextAnswerUnderTheLock(t *testing.T) {
	w := &world{size: 10, kernelSize: 10}
	w.changed = sync.NewCond(&w.mu)
	w.table = vfs.NewTable(w, w, step)
	w.table.Found(inode, w.size)
	w.file = w.table.Use(inode)
	if _, err := w.file.Open(t.Context(), true, false); err != nil {
		t.Fatal(err)
	}
	for range 40 {
		w.with(func() { w.size += 10 })
		if err := w.file.Extend(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	for size := uint64(0); size <= 400; size += 10 {
		if w.file.MayHaveHad(size, time.Time{}) != (size > 0) {
			t.Errorf("it is wrong about the size %d", size)
		}
	}
	if w.file.MayHaveHad(10, time.Now().Add(time.Second)) {
		t.Error("a size counts for a call that began after it was replaced")
	}
	if w.file.Answering(); w.file.MayHaveHad(10, time.Time{}) {
		t.Error("a size counts for a call that took the lock after it was replaced")
	}
}
