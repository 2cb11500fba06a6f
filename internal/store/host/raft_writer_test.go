package host

import (
	"errors"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/store/disk"
	"github.com/paddockfs/paddock/internal/store/host/raftlog"
)

// diskWith returns a disk on which a replica has written entries from index 1, and
// then others over them from index 2. Entries are given by their terms.
func diskWith(t *testing.T, first, second []uint64) *disk.Disk {
	d, err := disk.Open(disk.Config{FS: vfs.NewMem(), Dir: "/", MemoryBytes: 4 << 20, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { d.Close() })
	g := &group{log: raftlog.Of(d, 0, 0), node: &node{}}
	for from, terms := range [][]uint64{first, second} {
		m := &pb.Message{}
		for i, term := range terms {
			m.Entries = append(m.Entries, (&raftlog.Entry{Term: term, Index: uint64(1 + from + i)}).Unpack())
		}
		g.queueWrite(m, false)
	}
	batch := d.Log.NewBatch()
	for _, w := range g.node.logWrites {
		w.addTo(batch, nil)
	}
	d.Log.Commit(batch, pebble.Sync)
	return d
}

func TestALogIsReadBackInLineWithTheState(t *testing.T) {
	for name, test := range map[string]struct {
		second []uint64
		state  raftlog.Progress
		want   []uint64 // from the entry before the first; nil if the log is damaged
	}{
		"entries that were replaced stay gone":  {second: []uint64{3}, want: []uint64{0, 1, 3}},
		"a snapshot within the log keeps it":    {state: raftlog.Progress{Applied: raftlog.Position{Index: 2, Term: 1}, Transplanted: true}, want: []uint64{0, 1, 1, 2, 2}},
		"a snapshot that disagrees empties it":  {state: raftlog.Progress{Applied: raftlog.Position{Index: 3, Term: 5}, Transplanted: true}, want: []uint64{5}},
		"a snapshot beyond its end empties it":  {state: raftlog.Progress{Applied: raftlog.Position{Index: 9, Term: 2}, Transplanted: true}, want: []uint64{2}},
		"an applied entry that it lacks is bad": {state: raftlog.Progress{Applied: raftlog.Position{Index: 9, Term: 2}}},
	} {
		t.Run(name, func(t *testing.T) {
			log, err := raftlog.Open(diskWith(t, []uint64{1, 1, 2, 2}, test.second), 0, test.state, 0)
			if (test.want == nil) != errors.Is(err, paddock.ErrCorrupt) {
				t.Fatalf("got %v", err)
			}
			var got []uint64
			if err == nil {
				for index := log.Start.Index; index <= log.Last(); index++ {
					term, _ := log.Term(index)
					got = append(got, term)
				}
			}
			if err == nil && log.Hard.Commit != test.state.Applied.Index {
				t.Errorf("no commit index was stored, and it is taken for %d", log.Hard.Commit)
			}
			if !slices.Equal(got, test.want) {
				t.Errorf("the terms are %v, want %v", got, test.want)
			}
		})
	}
}

func TestEntriesKeepWithinTheirLimitButForTheFirst(t *testing.T) {
	log, err := raftlog.Open(diskWith(t, slices.Repeat([]uint64{1 << 63}, 8), nil), 0, raftlog.Progress{}, 1<<20)
	if err != nil {
		t.Fatal(err)
	}
	for _, source := range []string{"the disk", "memory"} {
		var entries []*pb.Entry
		for limit := range 300 {
			entries, err = log.Entries(1, 9, uint64(limit))
			size := 0
			for _, e := range entries {
				size += proto.Size(e)
			}
			if err != nil || len(entries) == 0 || len(entries) > 1 && size > limit {
				t.Fatalf("%s gave %d entries of %d bytes for a limit of %d: %v", source, len(entries), size, limit, err)
			}
		}
		if len(entries) != 8 {
			t.Fatalf("%s gave %d entries, where all would fit", source, len(entries))
		}
		log.Append(entries)
	}
}
