package check_test

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/sim"
	"github.com/paddockfs/paddock/internal/meta/check"
)

// withOddReplica has one server of three forget a file, while all are down. The test starts them.
func withOddReplica(t *testing.T, odd int, test func(f *farm, start []func())) {
	shape := sim.Usual()
	shape.Meta, shape.Replicas, shape.Mounts, shape.NoCache, shape.LogLevel = 3, 3, 1, true, slog.LevelError+1
	withFarmOf(t, shape, func(f *farm) {
		remount := f.unmount()
		rows := []kv.Key{f.ownerKey("top"), f.extent("top").Key, f.entryKey("top"), f.inodeKey("top")}
		makeRoom := f.Metas[odd].Fill() // which makes it flush
		time.Sleep(5 * time.Second)
		makeRoom()
		var start []func()
		for _, m := range f.Metas {
			start = append(start, m.Kill())
		}
		f.Metas[odd].Forget(rows...)
		test(f, start)
		remount()
		f.expectUnchanged()
	})
}

func TestAReplicaThatLacksAFileIsReplacedWhetherOrNotItLeads(t *testing.T) {
	for odd := range 3 {
		withOddReplica(t, odd, func(f *farm, start []func()) {
			for _, begin := range start {
				begin()
			}
			time.Sleep(time.Minute)
			for _, m := range f.Metas {
				restart := m.Kill()
				time.Sleep(2 * time.Second)
				if f.scrubOnce().ReclaimedBytes > 0 || len(f.rows(schema.Owners)) == 0 || get[schema.Inode](f, f.inodeKey("top")) == nil {
					t.Fatalf("with server %d odd and %s down, the file is gone", odd+1, m.Name)
				}
				restart()
				time.Sleep(10 * time.Second)
			}
		})
	}
}

func TestNothingIsFreedOrRepairedWhileTwoReplicasDiffer(t *testing.T) {
	for absent := 1; absent < 3; absent++ {
		withOddReplica(t, 0, func(f *farm, start []func()) {
			before := f.LiveBytes()
			for _, begin := range slices.Delete(slices.Clone(start), absent, absent+1) {
				begin()
			}
			f.Await("the odd replica leads", time.Minute, func() bool { return f.Leader(paddock.Control) == f.Metas[0] })
			f.add(schema.SweepKey(1), 1)
			if _, err := check.ScrubOnce(f.Context(), f.router, check.Options{}); !errors.Is(err, paddock.ErrCorrupt) {
				t.Errorf("the scrub gave %v", err)
			}
			time.Sleep(15 * time.Second)
			if after := f.LiveBytes(); after < before {
				t.Fatalf("%d bytes were freed", before-after)
			}
			start[absent]()
			time.Sleep(2 * time.Minute)
		})
	}
}
