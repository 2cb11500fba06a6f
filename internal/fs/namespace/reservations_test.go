package namespace

import (
	"errors"
	"math/rand/v2"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

const punchHole = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE

func (f *file) allocate(mode uint32, offset, length int) error {
	return try(f.tree, (*Call).Allocate, api.AllocateRequest{Inode: f.id, Mode: mode, Offset: uint64(offset), Length: uint64(length)})
}

func (f *file) keepRoom(bytes uint64) {
	f.update(func(tx kv.Tx) { schema.KeptFor(f.id.Partition()).Set(tx, paddock.Control, int64(bytes)) })
}

// reservation returns the file's, and checks that the partition's sum agrees.
func (f *file) reservation() (r *schema.Reservation) {
	f.Helper()
	var sum int64
	f.update(func(tx kv.Tx) {
		r, sum = schema.Get[schema.Inode](tx, schema.InodeKey(f.id)).Reserved, schema.ReservedBytes.Read(tx, f.id.Partition())
	})
	if uint64(sum) != r.Cost() {
		f.Fatalf("the partition's sum is %d, and the file has %+v", sum, r)
	}
	return r
}

func TestAFileReservesTheBytesThatWereAllocatedAndAreNotWritten(t *testing.T) {
	f, random := newFile(t), rand.New(rand.NewPCG(3, 4))
	var reserved, written [400]bool
	for step := range 1000 {
		start, length := random.IntN(300), 1+random.IntN(1+random.IntN(100))
		set := func(model *[400]bool, to int, value func(int) bool) {
			for i := start; i < to; i++ {
				model[i] = value(i)
			}
		}
		yes, no := func(int) bool { return true }, func(int) bool { return false }
		switch end := start + length; random.IntN(8) {
		case 0:
			if uint64(start) <= f.stat(f.id).Size {
				set(&reserved, len(reserved), no)
				set(&written, len(written), no)
			}
			do(f.tree, (*Call).SetAttr, api.SetAttrRequest{Inode: f.id, Set: api.SetSize, Size: uint64(start)})
		case 1:
			f.must(f.allocate(punchHole, start, length))
			set(&reserved, end, no)
			set(&written, end, no)
		case 2:
			f.must(f.allocate(unix.FALLOC_FL_ZERO_RANGE, start, length))
			set(&reserved, end, yes)
			set(&written, end, no)
		case 3, 4:
			f.must(f.allocate(uint32(random.IntN(2))*unix.FALLOC_FL_KEEP_SIZE, start, length))
			set(&reserved, end, func(i int) bool { return !written[i] })
		default:
			f.must(f.publish(f.store(uint64(start), length)))
			set(&reserved, end, no)
			set(&written, end, yes)
		}
		r, want := f.reservation(), uint64(0)
		for i, is := range reserved {
			if has := r.Overlap(schema.Span{From: uint64(i), To: uint64(i + 1)}) == 1 && !written[i]; has != is {
				t.Fatalf("after step %d byte %d is reserved: %t, want %t", step, i, has, is)
			} else if is {
				want++
			}
		}
		if got := f.stat(f.id).Reserved; got != want || want == 0 && r != nil {
			t.Fatalf("after step %d %d bytes are reserved, want %d: %+v", step, got, want, r)
		}
	}
}

func TestAnAllocationBeyondTheKeptRoomChangesNothingAndSaysWhatItNeeds(t *testing.T) {
	f := newFile(t)
	f.keepRoom(0)
	f.must(f.publish(f.store(0, 100)))
	f.must(f.allocate(0, 0, 100))
	wanted, short := errors.AsType[RoomError](f.allocate(0, 0, 1000))
	if attr := f.stat(f.id); !short || attr.Size != 100 || f.reservation() != nil {
		t.Fatalf("it asked for room: %t, and left %+v", short, attr)
	}
	f.keepRoom(wanted.Bytes - 1)
	f.expect("a byte too little", f.allocate(0, 0, 1000), wanted)
	f.keepRoom(wanted.Bytes)
	f.must(f.allocate(0, 0, 1000))
	f.keepRoom(0)
	f.must(f.allocate(0, 0, 1000))
}

func TestAFileOfTooManySpansReservesMoreAndNeverLess(t *testing.T) {
	f := newFile(t)
	for i := range maxSpans {
		f.must(f.allocate(0, 100*i, 10))
	}
	f.must(f.allocate(0, 180, 10))
	f.must(f.allocate(punchHole, 4, 2))
	if r := f.reservation(); len(r.Spans) != maxSpans || r.Bytes != 10*maxSpans+20 || r.Overlap(schema.Span{From: 180, To: 210}) != 30 {
		t.Errorf("%d bytes are reserved in %d spans", r.Bytes, len(r.Spans))
	}
}

func TestOnlyAWriteThatFillsReservedBytesMayTakeKeptRoom(t *testing.T) {
	f := newFile(t)
	f.must(f.allocate(0, 10_000, 90_000))
	f.must(f.publish(f.store(50_000, 10_000)))
	for _, test := range []struct{ from, to, through uint64 }{
		{10_000, 20_000, 50_000},
		{8192, 20_000, 50_000},
		{8191, 20_000, 0},
		{45_000, 55_000, 55_000},
		{50_000, 60_000, 0},
		{60_000, 70_000, 100_000},
		{90_000, 102_400, 102_400},
		{90_000, 102_401, 0},
		{100_000, 100_001, 0},
	} {
		if got := do(f.tree, (*Call).Reserved, api.ReservedRequest{Inode: f.id, From: test.from, To: test.to}).Through; got != test.through {
			t.Errorf("%+v: got %d", test, got)
		}
	}
}
