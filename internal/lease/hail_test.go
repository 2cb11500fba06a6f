package lease_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/lease"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/wait"
)

func TestAMountThatOwesAReportAnswersOnlyForFilesOfOtherPartitions(t *testing.T) {
	onFarm(t, func(f *farm) {
		var owes atomic.Bool
		l := f.take(f.router("writer", paddock.RoleMount), lease.Request{
			Name:   "writer",
			Open:   func(time.Time) ([]paddock.Inode, bool) { return nil, !owes.Load() },
			Unsure: func(time.Time) []paddock.Partition { return []paddock.Partition{1} },
			Vouch: func(ctx context.Context) bool {
				for owes.Load() && wait.For(ctx, time.Millisecond) {
				}
				return ctx.Err() == nil
			},
		})
		admin := f.router("meta2", paddock.RoleServer)
		expect := func(what string, p paddock.Partition, among []paddock.Inode, want bool) {
			ctx, cancel := context.WithTimeout(f.Context(), length/2)
			defer cancel()
			_, err := route.Call(ctx, admin, paddock.Control, api.Census, &api.CensusRequest{Partition: p, Among: among, Of: l.Epoch(), Hail: true})
			if (err == nil) != want {
				t.Errorf("the hail for %s gave %v", what, err)
			}
		}
		file := []paddock.Inode{7}
		owes.Store(true)
		expect("a file of the partition that lacks the report", 1, file, false)
		expect("a file of another", 2, file, true)
		expect("a tree", 2, nil, false)
		owes.Store(false)
		expect("the file, once the report is stored", 1, file, true)
		expect("the tree, once the report is stored", 2, nil, true)
	})
}
