package client_test

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/lab/sim"
)

// A mapping plays the kernel's part for a file's pages.
type mapping struct {
	bench
	handle *client.Handle
	pages  []byte
}

func (b bench) mapOn(mount int, name string, length int) mapping {
	b.Helper()
	h, err := b.Mounts[mount].Client().Create(b.Context(), root, paddock.Root, name, 0o644, os.O_RDWR)
	b.Must(err)
	m := mapping{b, h, make([]byte, length)}
	_, err = h.ReadPages(b.Context(), m.pages, 0)
	b.Must(err)
	return m
}

func (m mapping) store(offset int, text string) {
	m.Helper()
	copy(m.pages[offset:], text)
	m.Must(m.handle.WritePart(m.Context(), client.Part{Data: m.pages, Mapped: true}))
}

func (m mapping) sync() { m.Must(m.handle.Sync(m.Context())) }

func TestMapsOnTwoMountsKeepEachOthersStores(t *testing.T) {
	run(t, func(b bench) {
		b.Must(b.Mounts[0].WriteFile("f", []byte("........")))
		one, two := b.mapOn(0, "f", 8), b.mapOn(1, "f", 8)
		for round, want := range []string{"a.c..2..", "x.c..2.4"} {
			one.store(0, []string{"a.c", "x"}[round])
			two.store(5+2*round, []string{"2", "4"}[round])
			two.sync()
			one.sync()
			b.expectPublished("f", []byte(want))
		}
	})
}

func TestStoresThatAreNotPublishedHideNoOtherMountsBytes(t *testing.T) {
	run(t, func(b bench) {
		b.Must(b.Mounts[0].WriteFile("f", []byte("........")))
		m := b.mapOn(0, "f", 8)
		m.store(0, "aaa")
		b.Must(m.handle.WriteAt(b.Context(), []byte("ww"), 2))
		m.store(1, "b")
		other := b.mapOn(1, "f", 8)
		other.store(6, "2")
		other.sync()
		b.expectRead(b.create("f", os.O_RDONLY), 0, 8, []byte("abww..2."))
		m.sync()
		b.expectPublished("f", []byte("abww..2."))
	})
}

func TestStoresToEveryOtherByteOfASparseFileCostFewCalls(t *testing.T) {
	run(t, func(b bench) {
		const length = 1 << 16
		_, err := b.create("f", os.O_WRONLY).Truncate(b.Context(), length)
		b.Must(err)
		one, two := b.mapOn(0, "f", length), b.mapOn(1, "f", length)
		two.store(0, string(bytes.Repeat([]byte{0, 2}, length/4)))
		two.sync()
		counts := b.count(func() {
			one.store(0, string(bytes.Repeat([]byte{1, 0}, length/2)))
			one.sync()
		})
		b.expectPublished("f", append(bytes.Repeat([]byte{1, 2}, length/4), bytes.Repeat([]byte{1, 0}, length/4)...))
		if counts["Publish"] > 2 {
			t.Errorf("the calls were %v", counts)
		}
	})
}

func TestAMapDoesNotBringBackWhatAnotherMountCutOff(t *testing.T) {
	run(t, func(b bench) {
		b.Must(b.Mounts[0].WriteFile("f", []byte("........")))
		m := b.mapOn(0, "f", 8)
		b.Must(b.Mounts[1].WriteFile("f", []byte("new")))
		m.store(0, "N")
		m.sync()
		b.expectPublished("f", []byte("New"))
	})
}

func TestStoresThatOutliveTheirMapGiveWayOnlyToALaterTruncation(t *testing.T) {
	for name, test := range map[string]struct {
		flags, offset int
		later, want   string
	}{
		"other bytes":    {0, 4, "22", "dead22xx"},
		"the same value": {0, 0, "d", "dead..xx"},
		"afresh":         {os.O_TRUNC, 0, "........", "........"},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(b bench) {
				b.Must(b.Mounts[0].WriteFile("f", []byte("........")))
				m, mend := b.mapOn(0, "f", 8), b.cutOffBlocks()
				m.store(0, "dead..xx")
				m.handle.Release()
				time.Sleep(100 * time.Millisecond)
				h, err := b.Mounts[1].Client().Open(b.Context(), root, m.handle.Inode(), os.O_WRONLY|test.flags)
				b.Must(err)
				b.Must(h.WriteAt(b.Context(), []byte(test.later), uint64(test.offset)))
				b.Must(h.Close(b.Context()))
				mend()
				time.Sleep(10 * time.Second)
				b.expectPublished("f", []byte(test.want))
			})
		})
	}
}

func TestStoresThatOutliveTheirMapGiveWayToALaterTruncationBesideAWriter(t *testing.T) {
	run(t, func(b bench) {
		b.Must(b.Mounts[0].WriteFile("f", []byte("........")))
		bystander := b.create("f", os.O_RDWR)
		m, mend := b.mapOn(0, "f", 8), b.cutOffBlocks()
		m.store(0, "dead")
		m.handle.Release()
		time.Sleep(100 * time.Millisecond)
		b.Must(b.Mounts[1].WriteFile("f", []byte("the rerun")))
		mend()
		b.Must(bystander.Sync(b.Context()))
		b.expectPublished("f", []byte("the rerun"))
	})
}

func TestStoresThatOutliveTheirMapSurviveAnEarlierTruncationAndLengthenNothing(t *testing.T) {
	run(t, func(b bench) {
		b.Must(b.Mounts[0].WriteFile("f", []byte("........")))
		m, mend := b.mapOn(0, "f", 8), b.cutOffBlocks()
		b.Must(b.Mounts[1].WriteFile("f", []byte("........")))
		m.store(0, "12345678")
		m.handle.Release()
		time.Sleep(100 * time.Millisecond)
		_, err := b.openThere("f").Truncate(b.Context(), 3)
		b.Must(err)
		mend()
		time.Sleep(10 * time.Second)
		b.expectPublished("f", []byte("123"))
	})
}

func TestStoresThatOutliveTheirMapReplaceEarlierWrites(t *testing.T) {
	run(t, func(b bench) {
		b.Must(b.Mounts[0].WriteFile("f", []byte("........")))
		m := b.mapOn(0, "f", 8)
		b.Must(b.Mounts[1].WriteFile("f", []byte("earlier.")))
		m.store(0, "12")
		m.store(4, "56")
		m.handle.Release()
		time.Sleep(10 * time.Second)
		b.expectPublished("f", []byte("12rl56r."))
	})
}

func TestStoresThatOutliveTheirMapReplaceEarlierWritesBesideALaterOne(t *testing.T) {
	run(t, func(b bench) {
		b.Must(b.Mounts[0].WriteFile("f", []byte("........")))
		m, mend := b.mapOn(0, "f", 8), b.cutOffBlocks()
		other := b.openThere("f")
		b.Must(other.WriteAt(b.Context(), []byte("BUSY"), 0))
		b.Must(other.Sync(b.Context()))
		m.store(0, "done")
		m.handle.Release()
		time.Sleep(100 * time.Millisecond)
		b.Must(other.WriteAt(b.Context(), []byte("x"), 7))
		b.Must(other.Close(b.Context()))
		mend()
		time.Sleep(10 * time.Second)
		b.expectPublished("f", []byte("done...x"))
	})
}

func TestStoresThatOutliveTheirMapSurviveAnEarlierTruncationThatTheirReleaseCouldNotLearnOf(t *testing.T) {
	run(t, func(b bench) {
		b.Must(b.Mounts[0].WriteFile("f", []byte("........")))
		m := b.mapOn(0, "f", 8)
		b.Must(b.Mounts[1].WriteFile("f", []byte("........")))
		m.store(0, "done")
		mend := b.Net.Partition([]string{"mount1"}, sim.Names(b.Metas))
		m.handle.Release()
		time.Sleep(1500 * time.Millisecond)
		mend()
		time.Sleep(10 * time.Second)
		b.expectPublished("f", []byte("done...."))
	})
}

// A rerun that saw them would store the same bytes, and those would not count as stores.
func TestStoresThatHaveGivenWayAreNotShown(t *testing.T) {
	for want, size := range map[string]uint64{"\x00\x00\x00\x00": 4, "dea": 3} {
		run(t, func(b bench) {
			b.Must(b.Mounts[0].WriteFile("f", make([]byte, 8)))
			m, mend := b.mapOn(0, "f", 8), b.cutOffBlocks()
			m.store(0, "dead....")
			m.handle.Release()
			time.Sleep(100 * time.Millisecond)
			there := b.openThere("f")
			for _, size := range []uint64{size % 4, size} {
				_, err := there.Truncate(b.Context(), size)
				b.Must(err)
			}
			time.AfterFunc(time.Second, mend)
			defer time.Sleep(2 * time.Second)
			if got, err := b.Mounts[0].ReadFile("f"); string(got) != want {
				t.Errorf("it read %q: %v", got, err)
			}
		})
	}
}

func TestZerosThatTheKernelPutsInAPageAreNotPublished(t *testing.T) {
	run(t, func(b bench) {
		b.Must(b.Mounts[0].WriteFile("f", []byte("old.new.\x00")))
		m := b.mapOn(0, "f", 9)
		m.handle.MayBeCleared(4, 9)
		clear(m.pages[4:])
		m.store(2, "\x00")
		m.store(7, "xx")
		m.sync()
		b.expectPublished("f", []byte("ol\x00.newxx"))
		m.store(7, "\x00\x00") // over its own stores
		m.sync()
		b.expectPublished("f", []byte("ol\x00.new\x00\x00"))
	})
}

// The page was read with bytes beyond the kernel's size, which rises between two write-backs.
func TestZerosBeyondAShortWriteBackAreNotPublished(t *testing.T) {
	run(t, func(b bench) {
		b.Must(b.Mounts[0].WriteFile("f", []byte("old.new.")))
		m := b.mapOn(0, "f", 8)
		copy(m.pages, "O")
		clear(m.pages[4:])
		b.Must(m.handle.WritePart(b.Context(), client.Part{Data: m.pages[:4], Mapped: true}))
		m.store(2, "\x00")
		m.store(7, "x")
		m.sync()
		b.expectPublished("f", []byte("Ol\x00.newx"))
	})
}

// The kernel copies the append to its own end of the file, in a page that has another mount's record there.
func TestTheKernelsCopyOfAnAppendIsNotPublishedInItsPage(t *testing.T) {
	for name, settled := range map[string]bool{"read before the write": true, "read during the write": false} {
		t.Run(name, func(t *testing.T) {
			run(t, func(b bench) {
				b.Must(b.Mounts[0].WriteFile("f", []byte("head.old")))
				m := b.mapOn(0, "f", 8)
				if settled {
					m.handle.PagesSettled()
				}
				b.Must(m.handle.WritePart(b.Context(), client.Part{Data: []byte(".new"), Offset: 4, Append: true, Cached: true, Synced: true}))
				copy(m.pages[4:], ".new")
				m.store(0, "H")
				m.sync()
				b.expectPublished("f", []byte("Head.old.new"))
			})
		})
	}
}

func TestFillerHidesNoTruncationByAnotherMount(t *testing.T) {
	run(t, func(b bench) {
		b.Must(b.Mounts[0].WriteFile("f", []byte("........")))
		m := b.mapOn(0, "f", 8)
		m.store(0, "N")
		b.Must(b.Mounts[1].WriteFile("f", []byte("new")))
		attr, err := b.Mounts[0].Client().GetAttr(b.Context(), m.handle.Inode())
		if b.Must(err); attr.Size != 3 {
			t.Errorf("the size is %d after the truncation", attr.Size)
		}
		b.expectRead(m.handle, 0, 8, []byte("New"))
		m.store(1, "E")
		if size := m.handle.LastAttr().Size; size != 3 {
			t.Errorf("the size is %d after a further write-back", size)
		}
		m.sync()
		b.expectPublished("f", []byte("NEw"))
	})
}

// Bytes below the reach are never taken for new space, so a program's zeros over them are published.
func TestOnlyAMountsOwnBytesCountTowardsItsReach(t *testing.T) {
	run(t, func(b bench) {
		b.Must(b.Mounts[1].WriteFile("f", []byte("old.new.")))
		m := b.mapOn(0, "f", 8)
		expect := func(want uint64) {
			t.Helper()
			if m.sync(); m.handle.WrittenTo() != want {
				t.Errorf("the reach is %d, not %d", m.handle.WrittenTo(), want)
			}
		}
		m.store(2, "x") // the rest of the page is filler
		expect(3)
		b.Must(m.handle.WritePart(b.Context(), client.Part{Data: []byte("own"), Offset: 8}))
		expect(11)
		_, err := m.handle.Truncate(b.Context(), 5)
		b.Must(err)
		expect(5)
	})
}

func TestAWriteThatWasDroppedLeavesNoReach(t *testing.T) {
	run(t, func(b bench) {
		b.Must(b.Mounts[0].WriteFile("f", []byte("old.")))
		m, mend := b.mapOn(0, "f", 4), b.cutOffBlocks()
		defer mend()
		b.Must(m.handle.WritePart(b.Context(), client.Part{Data: []byte("own"), Offset: 8}))
		if err := m.handle.Flush(b.Context()); err == nil || m.handle.WrittenTo() > 4 {
			t.Errorf("the flush gave %v, and the reach is %d", err, m.handle.WrittenTo())
		}
	})
}
