package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/grant"
	"github.com/paddockfs/paddock/internal/meta/snapshot"
	"github.com/paddockfs/paddock/internal/net/wire"
)

const (
	archiveDir                    = "archive"
	archivedShots, framesPerShot  = 12, 20
	tilesPerCache, linksPerPlate  = 600, 60
	archiveKeep, restAfterHealing = 4 * time.Second, 2 * time.Minute
)

// An archive gives every background job a backlog just as the faults begin. It has a trash, a quota for each shot and a snapshot, and is then overwritten and deleted.
type archive struct {
	*schedule
	snapshot schema.SnapshotNumber
}

func shotDir(n int) string { return fmt.Sprint(archiveDir, "/", n) }

// newArchive fills it, before any fault.
func newArchive(s *schedule) *archive {
	m := s.Mounts[0]
	s.AwaitHealth()
	s.Must(m.Mkdir(archiveDir))
	s.setTrash(m, archiveDir, archiveKeep)
	for n := range archivedShots {
		s.Must(m.Mkdir(shotDir(n)))
		for frame := range framesPerShot {
			s.Must(m.WriteFile(fmt.Sprint(shotDir(n), "/", frame), make([]byte, 100)))
		}
		s.Must(m.WriteFile(shotDir(n)+"/cache", make([]byte, 64<<10)))
		s.Must(m.setQuota(shotDir(n), schema.Quota{Files: uint64(framesPerShot + n%2*1000)}))
	}
	for n := range linksPerPlate {
		s.Must(m.Link(shotDir(0)+"/0", fmt.Sprint(shotDir(1), "/", strings.Repeat("plate", 48), n)))
	}
	s.Must(scatter(m, shotDir(1)+"/tiles", tilesPerCache, 2))
	_, err := control(s.Cluster, snapshot.Take, &snapshot.TakeRequest{Name: archiveDir, Nonce: s.fork().Uint64()})
	s.Must(err)
	listing, err := control(s.Cluster, snapshot.List, &wire.Empty{})
	s.Must(err)
	return &archive{s, listing.Snapshots[0].Number}
}

// scatter writes so many runs of a file, and leaves a gap after each.
func scatter(m *Mount, name string, runs, runBytes int) error {
	f, err := m.Open(name, os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	for run := 0; run < runs && err == nil; run++ {
		err = f.Write(make([]byte, runBytes), int64(2*run*runBytes))
	}
	return errors.Join(err, f.Close())
}

// tearDown goes on beside the faults. Whatever they keep it from is left to awaitRest.
func (a *archive) tearDown(random *rand.Rand) (wait func()) {
	var working sync.WaitGroup
	for n := range archivedShots {
		m, at := pick(random, a.Mounts...), time.Duration(random.Int64N(int64(stormLength)))
		working.Go(func() {
			_ = scatter(m, shotDir(n)+"/cache", 2, 16<<10)
			time.Sleep(at)
			_ = m.RemoveAll(shotDir(n))
			_ = m.Rmdir(shotDir(n))
		})
	}
	at := time.Duration(random.Int64N(int64(2 * stormLength)))
	working.Go(func() {
		time.Sleep(at)
		_, _ = control(a.Cluster, snapshot.Delete, &snapshot.DeleteRequest{Number: a.snapshot})
	})
	return working.Wait
}

// awaitRest fails on work that does not end once the cluster has healed.
func (a *archive) awaitRest() {
	time.Sleep(grant.Window(a.Shape.Lease)) // as in RemoveEverything
	a.Must(a.Mounts[0].RemoveAll(archiveDir))
	a.DeleteSnapshots()
	for began := time.Now(); ; time.Sleep(time.Second) {
		left, stuck := a.workLeft(), a.StuckJobs()
		if len(left)+len(stuck) == 0 {
			return
		}
		if time.Since(began) > restAfterHealing {
			a.Fatalf("the background work does not end: %q is left, and these jobs are stuck: %+v", left, stuck)
		}
	}
}

// workLeft returns the first row of each list of work that has any.
func (a *archive) workLeft() (left []kv.Key) {
	for p := range paddock.Partition(a.Shape.Partitions) {
		var rows []kv.Key
		a.Tamper(p, func(tx kv.Tx) {
			rows = nil
			for _, table := range []schema.Table{schema.TrashEntries, schema.TrashPolicies, schema.UnlinkedInodes, schema.DeadPieces, schema.Thinned,
				schema.Sweeps, schema.Prunes, schema.PendingUsage, schema.QuotaStates} {
				rows = append(rows, kv.ScanKeys(tx, table.In(p), 1)...)
			}
		})
		left = append(left, rows...)
	}
	return left
}
