package host

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store/disk"
	"github.com/paddockfs/paddock/internal/store/host/raftlog"
	"github.com/paddockfs/paddock/internal/wait"
)

// surveyPause is how long a command waits before it asks the servers again.
const surveyPause = 20 * time.Millisecond

// A survivor is a running server, and what it holds.
type survivor struct {
	addr string
	*endings
}

// askAll returns the servers that answer, in the order of their addresses, and the first failure.
func askAll(ctx context.Context, pool *wire.Pool, addrs []string) ([]survivor, error) {
	all, failures := make([]survivor, len(addrs)), make([]error, len(addrs))
	var calls sync.WaitGroup
	for i, addr := range addrs {
		calls.Go(func() {
			theirs, err := askEndings.Call(ctx, pool.To(addr), &wire.Empty{})
			if all[i] = (survivor{addr, theirs}); err != nil {
				failures[i] = fmt.Errorf("the metadata server at %s: %w", addr, err)
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(all, func(s survivor) bool { return s.endings == nil }), cmp.Or(failures...)
}

func checkJudged(servers []survivor) error {
	for _, s := range servers {
		if !s.Judged {
			return fmt.Errorf("%w from the witnesses of %s; start more metadata servers, or the block servers", paddock.ErrUnavailable, s.Name)
		}
	}
	return nil
}

// orderAll calls the servers together, since each may need the others as witnesses.
func orderAll[Request any](ctx context.Context, pool *wire.Pool, servers []survivor, method wire.Method[Request, wire.Empty], request func(survivor) *Request) error {
	failures := make([]error, len(servers))
	var calls sync.WaitGroup
	for i, s := range servers {
		calls.Go(func() {
			if _, err := method.Call(ctx, pool.To(s.addr), request(s)); err != nil {
				failures[i] = fmt.Errorf("%s: %w", s.Name, err)
			}
		})
	}
	calls.Wait()
	return cmp.Or(failures...)
}

// persist repeats a step while its failure is transient. If ctx ends, it returns the last one that ctx did not cause.
func persist(ctx context.Context, step func() error) error {
	err := step()
	for pause := surveyPause; paddock.Transient(err) && wait.For(ctx, pause); pause = min(2*pause, time.Second) {
		if again := step(); again == nil || ctx.Err() == nil {
			err = again
		}
	}
	return err
}

// endings reads the disk and not the groups, since a retired replica has none.
func (n *node) endings(ctx context.Context) (*endings, error) {
	own := n.panel.Own
	all, err := ask(ctx, n, func() *endings {
		// Salvaging comes first: if it is false, the disk shows all that an earlier salvage has done.
		return &endings{Salvaging: n.salvaging.Load(), Name: n.Name, Site: n.routes.Load().Site, Roster: n.roster, Judged: n.started, Current: n.started && !n.standingBy && !n.restoring.Load(),
			Founding: uint64(own.Founding()), LatestIncarnation: own.Incarnation(), HighWater: *n.highWater.Load(), Heard: own.Heard(), Seen: own.View().Seen, Renumbered: n.heardOf.Servers,
			OnSets: n.Founding.OnSets}
	})
	if err == nil {
		err = n.disk.Hold()
	}
	if err != nil {
		return nil, err
	}
	defer n.disk.Release()
	restoring, err := disk.LoadNumber(n.disk.Log, restoringKey)
	all.Uneven = restoring == restoringUneven
	found, unloaded := n.loadPast()
	err = cmp.Or(err, unloaded)
	if all.Mark, all.Incarnation, all.Lineage = found.mark, found.incarnation, found.lineage; n.mark.Load() == 0 {
		all.Lineage = found.lineage.EndedAt(found.mark)
	}
	for p := paddock.Partition(0); int(p) < len(n.slots) && err == nil; p++ {
		err = n.describeCopy(p, all)
	}
	sealed, unreadable := n.describeSealed(all)
	if sealed && err != nil {
		all.holdNothing(len(n.slots)) // a copy of a running store may open, and yet make no sense
		return all, nil
	}
	return all, cmp.Or(err, unreadable)
}

// describeCopy appends this server's copy of p to the endings. The replica may be at work meanwhile.
func (n *node) describeCopy(p paddock.Partition, to *endings) error {
	state, last, err := n.loadCopy(p, to.Roster.IDOf(n.Name))
	log, hard := raftlog.Of(n.disk, p, state.Replica), make(disk.Numbers, 3)
	if err := cmp.Or(err, disk.Load(n.disk.Log, log.Keys.HardState(), hard)); err != nil {
		return err
	}
	runs, voters, commit := []raftlog.Position{state.Applied}, state.Members.Voters, hard[2]
	for next := state.Applied.Index + 1; next <= last.Index; {
		entries, err := log.Read(next, last.Index+1, replayedBytes)
		if err != nil {
			return fmt.Errorf("%w: partition %d's log has changed or cannot be read: %v", paddock.ErrBusy, p, err)
		}
		for _, e := range entries {
			if e.GetIndex() <= commit || len(runs) > 1 && runs[len(runs)-1].Term == e.GetTerm() {
				runs = runs[:len(runs)-1]
			}
			runs, voters = append(runs, raftlog.Position{Index: e.GetIndex(), Term: e.GetTerm()}), votersAfter(voters, e)
		}
		next += uint64(len(entries))
	}
	to.Last, to.Runs, to.Voters = append(to.Last, runs[len(runs)-1]), append(to.Runs, runs), append(to.Voters, voters)
	return nil
}

func votersAfter(voters []uint64, e *pb.Entry) []uint64 {
	var change pb.ConfChange
	if e.GetType() != pb.EntryConfChange || proto.Unmarshal(e.GetData(), &change) != nil {
		return voters
	}
	voters = slices.DeleteFunc(voters, func(id uint64) bool { return id == change.GetNodeId() })
	if change.GetType() == pb.ConfChangeAddNode {
		voters = append(voters, change.GetNodeId())
	}
	return voters
}
