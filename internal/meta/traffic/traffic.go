// Package traffic finds the busiest mounts and directories, for "paddock top".
//
// Servers count only while somebody watches, so the rest of the time it costs a
// call one atomic load, and nothing is kept for directories that nobody asks about.
package traffic

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// MaxWatch bounds one watch, and so the memory that it takes.
	MaxWatch = 10 * time.Second
	// A report has this many rows of each kind at most.
	maxRows  = 4096
	maxDepth = 256
)

// A Tally adds up calls, or reports. Its zero value is not usable.
type Tally struct {
	mounts      map[string]Mount
	directories map[paddock.Inode]Directory
}

// NewTally returns a tally of nothing.
func NewTally() *Tally { return &Tally{map[string]Mount{}, map[paddock.Inode]Directory{}} }

// Add counts a report.
func (t *Tally) Add(r *Report) {
	for _, m := range r.Mounts {
		sum := t.mounts[m.Name]
		t.mounts[m.Name] = Mount{m.Name, sum.Reads + m.Reads, sum.Changes + m.Changes, sum.ReadBytes + m.ReadBytes, sum.WrittenBytes + m.WrittenBytes}
	}
	for _, d := range r.Directories {
		sum := t.directories[d.Inode]
		t.directories[d.Inode] = Directory{d.Inode, sum.Reads + d.Reads, sum.Changes + d.Changes}
	}
}

// Report returns the busiest rows of each kind.
func (t *Tally) Report(rows int) *Report {
	// Moving 64 KiB is about as much work as a call.
	weight := func(m Mount) uint64 { return m.Reads + m.Changes + (m.ReadBytes+m.WrittenBytes)>>16 }
	mounts := slices.SortedFunc(maps.Values(t.mounts), func(a, b Mount) int {
		return cmp.Or(cmp.Compare(weight(b), weight(a)), cmp.Compare(a.Name, b.Name))
	})
	directories := slices.SortedFunc(maps.Values(t.directories), func(a, b Directory) int {
		return cmp.Or(cmp.Compare(b.Reads+b.Changes, a.Reads+a.Changes), cmp.Compare(a.Inode, b.Inode))
	})
	return &Report{mounts[:min(rows, len(mounts))], directories[:min(rows, len(directories))]}
}

type meter struct {
	watched atomic.Int32
	mu      sync.Mutex
	tallies map[*Tally]bool
}

// Serve answers Watch. Call it before the server serves.
func Serve(server *wire.Server) {
	m := &meter{tallies: map[*Tally]bool{}}
	server.Overhear = m.overhear
	Watch.Handle(server, m.watch)
}

func (m *meter) watch(ctx context.Context, request *WatchRequest) (*Report, error) {
	tally := NewTally()
	m.mu.Lock()
	m.tallies[tally] = true
	m.mu.Unlock()
	m.watched.Add(1)
	wait.For(ctx, min(request.For, MaxWatch))
	m.watched.Add(-1)
	m.mu.Lock()
	delete(m.tallies, tally)
	m.mu.Unlock()
	return tally.Report(maxRows), nil
}

func (m *meter) overhear(_ string, peer wire.Peer, request any, _ error) {
	if m.watched.Load() == 0 {
		return
	}
	call, dir := classify(request)
	if peer.Role == paddock.RoleServer || call == (Mount{}) {
		return
	}
	call.Name = cmp.Or(peer.Label, peer.Name)
	one := Report{Mounts: []Mount{call}}
	if dir != 0 {
		one.Directories = []Directory{{dir, call.Reads, call.Changes}}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for tally := range m.tallies {
		tally.Add(&one)
	}
}

// classify says what a request counts as, and in which directory, if it names one.
func classify(request any) (call Mount, dir paddock.Inode) {
	read, change := Mount{Reads: 1}, Mount{Changes: 1}
	switch r := request.(type) {
	case *api.LookupRequest:
		return read, r.Dir
	case *api.ListRequest:
		return read, r.Dir
	case *api.InodeRequest, *api.OpenRequest, *api.ExtentsRequest, *api.XattrRequest:
		return read, 0
	case *api.MakeRequest:
		return change, r.Dir
	case *api.LinkRequest:
		return change, r.Dir
	case *api.RemoveRequest:
		return change, r.Dir
	case *api.RenameRequest:
		return change, r.ToDir
	case interface{ Header() *api.Change }:
		return change, 0
	case *block.ReadRequest:
		return Mount{ReadBytes: uint64(r.Length)}, 0
	case *block.WriteRequest:
		return Mount{WrittenBytes: uint64(len(r.Data))}, 0
	}
	return Mount{}, 0
}

// ServePaths answers Paths.
func ServePaths(server *wire.Server, db kv.DB) {
	Paths.Handle(server, func(ctx context.Context, request *PathsRequest) (*PathsReply, error) {
		reply := &PathsReply{}
		for _, inode := range request.Inodes {
			path, err := pathOf(ctx, db, inode)
			if err != nil {
				return nil, err
			}
			reply.Paths = append(reply.Paths, path)
		}
		return reply, nil
	})
}

// pathOf follows each inode's first link upwards. The steps need not hold at one moment.
func pathOf(ctx context.Context, db kv.DB, inode paddock.Inode) (path string, err error) {
	for depth := 0; inode != paddock.Root; depth++ {
		var record *schema.Inode
		if int(inode.Partition()) < db.Partitions() && depth < maxDepth {
			err = db.View(ctx, inode.Partition(), func(tx kv.Tx) error {
				record = schema.Get[schema.Inode](tx, schema.InodeKey(inode))
				return nil
			})
		}
		if err != nil || record == nil || len(record.Links) == 0 {
			return fmt.Sprintf("(inode %d)%s", inode, path), err
		}
		inode, path = record.Links[0].Dir, "/"+record.Links[0].Name+path
	}
	return cmp.Or(path, "/"), nil
}
