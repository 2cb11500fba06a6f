package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/lab/simnet"
	"github.com/paddockfs/paddock/internal/net/speed"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store"
	"github.com/paddockfs/paddock/internal/store/host"
)

// One metadata server is sick for sickFor, and that excuses nothing. See "When things fail" in docs/store.md.
const (
	sickFor = 24 * time.Second
	// savePause is the rest between two saves in one partition.
	savePause = 400 * time.Millisecond
	// sicknessCosts is the longest that a save may take.
	sicknessCosts = 6 * time.Second
)

// A sickness is one way in which a server half works.
type sickness string

const (
	closedPort sickness = "a closed port"
	cutLink    sickness = "a port that is closed to one server"
	lossyLink  sickness = "a lossy link"
	hungDisk   sickness = "a hung disk"
	slowDisk   sickness = "a slow disk"
)

func (x *strike) infect(m *MetaServer, illness sickness) (cure func()) {
	switch illness {
	case closedPort:
		return x.Net.ClosePort(simnet.Everyone, m.Name)
	case cutLink:
		return x.Net.ClosePort(x.otherMember(m).Name, m.Name)
	case lossyLink:
		share := pick(x.random, 0.2, 0.3, 0.4)
		return all(x.Net.Lose(m.Name, simnet.Everyone, share), x.Net.Lose(simnet.Everyone, m.Name, share))
	case hungDisk:
		return m.Stall()
	}
	return m.Slow(pick(x.random, 100*time.Millisecond, 300*time.Millisecond))
}

// makeSickly gives the shape a server to spare, and leaves nothing else to blame.
func (s *Shape) makeSickly(random *rand.Rand) {
	s.Lease, s.Patience, s.Dawdle, s.Mounts, s.Spares = 10*time.Second, time.Minute, 0, 2, 1
	s.Block, s.Grace, s.ChunkBytes = max(s.Block, 3), pick(random, 3*time.Second, time.Minute), pick(random, 0, 1024)
	s.Replicas, s.Partitions, s.SyncTime = pick(random, 3, 3, 5), pick(random, 2, 3, 4, 6), min(s.SyncTime, 2*time.Millisecond)
	if s.Meta = s.Replicas + random.IntN(2); random.IntN(3) == 0 {
		s.putOnSets()
		s.Meta += random.IntN(2)
	}
}

func (x *strike) otherMember(m *MetaServer) *MetaServer {
	return pick(x.random, slices.DeleteFunc(slices.Clone(x.Metas[:x.Shape.Meta]), func(other *MetaServer) bool { return other == m })...)
}

// sicken makes one server sick, at about the time that replicas begin to move.
func (s *schedule) sicken(random *rand.Rand) {
	x := &strike{s, random}
	illness := pick(random, closedPort, cutLink, lossyLink, lossyLink, hungDisk, hungDisk, slowDisk)
	patient := x.drawPatient()
	if x.Shape.Sets != nil && illness == hungDisk && random.IntN(2) == 0 {
		for _, m := range x.Metas[slices.Index(x.Metas, patient)/3*3:][:3] {
			defer m.Slow(30 * time.Millisecond)()
		}
	}
	epochs, longestSave := x.epochs(), x.saveEverywhere()
	time.Sleep(5 * time.Second) // for the leads to settle

	upkeep := pick(random, nil, nil, x.addSpare, x.drainOne, x.refillOne, x.loseOne)
	isSickFirst := random.IntN(2) == 0
	if illness == slowDisk && random.IntN(2) == 0 {
		upkeep, isSickFirst = x.emptyDisk, false
	}
	before, ended := x.partitions(), x.note(fmt.Sprint(patient.Name, " has ", illness))
	var cure func()
	if isSickFirst {
		cure = x.infect(patient, illness)
	}
	pause, undo := time.Duration(random.Int64N(int64(pick(random, time.Millisecond, 50*time.Millisecond, time.Second)))), func() {}
	if time.Sleep(pause); upkeep != nil {
		undo = upkeep(patient)
	}
	if time.Sleep(pause); !isSickFirst {
		cure = x.infect(patient, illness)
	}
	isNamed := false
	for began := time.Now(); time.Since(began) < sickFor; time.Sleep(time.Second) {
		isNamed = isNamed || x.isNamed(patient)
	}
	x.judgeMoves(patient, illness)
	if !isNamed {
		x.Errorf("sick: status does not name %s, which has %s", patient.Name, illness)
	}
	if took := longestSave(); took > sicknessCosts {
		x.Errorf("sick: a save took %v beside %s", took, illness)
	} else {
		x.Logf("{the longest save took %v beside %s}", took, illness)
	}
	if now := x.epochs(); !slices.Equal(now, epochs) {
		x.Errorf("sick: the mounts had the epochs %v, and have %v beside %s", epochs, now, illness)
	}
	isBystander := upkeep == nil && x.Shape.Grace > 2*sickFor && leadsNone(patient, before)
	if now := x.partitions(); isBystander && !slices.EqualFunc(before, now, func(a, b store.PartitionStatus) bool { return a.Term == b.Term }) {
		x.Errorf("sick: a follower with %s has unseated a leader: %+v became %+v", illness, before, now)
	}
	all(cure, undo, ended)()
}

// drawPatient favours the leader of the control partition, and a server that leads nothing. A spare has nothing to fail at.
func (x *strike) drawPatient() *MetaServer {
	partitions := x.partitions()
	holders := slices.DeleteFunc(slices.Clone(x.Metas), func(m *MetaServer) bool {
		return !slices.ContainsFunc(partitions, func(p store.PartitionStatus) bool { return slices.Contains(p.Replicas, m.Name) })
	})
	idle := slices.IndexFunc(holders, func(m *MetaServer) bool { return leadsNone(m, partitions) })
	return pick(x.random, x.Leader(paddock.Control), pick(x.random, holders...), holders[max(idle, 0)])
}

func leadsNone(m *MetaServer, partitions []store.PartitionStatus) bool {
	return !slices.ContainsFunc(partitions, func(p store.PartitionStatus) bool { return p.Leader == m.Name })
}

func (c *Cluster) partitions() []store.PartitionStatus {
	status, err := control(c, store.GetStatus, &wire.Empty{})
	c.Must(err)
	return status.Partitions
}

func (c *Cluster) epochs() (epochs []paddock.Epoch) {
	for _, m := range c.Mounts {
		if client := m.Client(); client != nil {
			epochs = append(epochs, client.Epoch())
		}
	}
	return epochs
}

// saveEverywhere saves a file in each partition again and again, until it is asked how long the slowest took.
func (c *Cluster) saveEverywhere() (longest func() time.Duration) {
	dirs, done := c.dirsInEachPartition(c.Mounts[0], "saves"), make(chan struct{})
	took := make([]time.Duration, len(dirs))
	var savers sync.WaitGroup
	for p, dir := range dirs {
		savers.Go(func() {
			for i := 0; ; i++ {
				began := time.Now()
				if err := c.Mounts[p%len(c.Mounts)].WriteFile(fmt.Sprint(dir, "/frame", i), []byte(dir)); err != nil {
					c.Errorf("sick: a save in partition %d gave %v", p, err)
				}
				if took[p] = max(took[p], time.Since(began)); time.Since(began) > time.Second {
					c.log.Info("A SAVE WAS SLOW", "partition", p, "took", time.Since(began))
				}
				select {
				case <-done:
					return
				case <-c.ctx.Done():
					return
				case <-time.After(savePause):
				}
			}
		})
	}
	c.running.Go(savers.Wait)
	return func() time.Duration {
		close(done)
		savers.Wait()
		return slices.Max(took)
	}
}

func (x *strike) addSpare(*MetaServer) (undo func()) {
	spare := x.Metas[x.Shape.Meta].Name
	x.changeServers(store.ServerChange{Action: store.AddServer, Name: spare, Addr: spare})
	return func() {}
}

func (x *strike) drainOne(patient *MetaServer) (undo func()) {
	x.addSpare(patient)
	x.waitSteps(100)
	x.changeServers(store.ServerChange{Action: store.DrainServer, Name: pick(x.random, patient, x.otherMember(patient)).Name})
	return func() {}
}

// refillOne empties a disk. Three replicas do not outlast that and another's sickness.
func (x *strike) refillOne(patient *MetaServer) (undo func()) {
	if x.Shape.Replicas > 3 {
		return x.emptyDisk(x.otherMember(patient))
	}
	return func() {}
}

func (x *strike) emptyDisk(m *MetaServer) (undo func()) {
	defer m.Kill()()
	m.Wipe()
	return func() {}
}

func (x *strike) loseOne(patient *MetaServer) (undo func()) {
	if x.addSpare(patient); x.Shape.Replicas > 3 {
		return x.otherMember(patient).Kill()
	}
	return func() {}
}

// isNamed reports whether status has anything to say of the server.
func (c *Cluster) isNamed(m *MetaServer) bool {
	views := c.views()
	if views[m.Name] == nil {
		return true
	}
	// One that has been drained no longer uses its disk.
	if own := views[m.Name].MemberAt(m.Name); own.Hung || own.Draining || slices.Contains(views.Unsteady(), m.Name) ||
		slices.ContainsFunc(views.Cuts(), func(cut host.Cut) bool { return cut.Server == m.Name || slices.Contains(cut.From, m.Name) }) {
		return true
	}
	readings := map[string]speed.Reading{}
	for name := range views {
		if reading, err := speed.Get.Call(c.ctx, c.pool.To(name), &wire.Empty{}); err == nil {
			readings[name] = *reading
		}
	}
	own := readings[m.Name]
	delete(readings, m.Name)
	return own.WhySlow(slices.Collect(maps.Values(readings))) != ""
}

// judgeMoves expects a server that takes nothing to have been given up, and every other to have what it is meant to.
func (x *strike) judgeMoves(patient *MetaServer, illness sickness) {
	var status *store.Status
	isLate := func(m store.MemberStatus) bool {
		others := slices.DeleteFunc(slices.Clone(status.Members), func(other store.MemberStatus) bool {
			return other.Name == m.Name || !other.Works() || other.Draining || other.Lost
		})
		isDue := x.Shape.Grace < sickFor/2
		switch {
		case m.Name == patient.Name && (illness == closedPort || illness == hungDisk):
			return isDue && !m.Lost && !m.Draining && len(others) >= x.Shape.Replicas
		case illness == cutLink && !isDue:
			return false
		}
		return m.Works() && m.CatchingUp
	}
	for began := time.Now(); time.Since(began) < sickFor/4; time.Sleep(rollPause) {
		var err error
		if status, err = control(x.Cluster, store.GetStatus, &wire.Empty{}); err == nil && !slices.ContainsFunc(status.Members, isLate) {
			return
		}
	}
	x.Errorf("sick: replicas do not move beside %s of %s: %+v", illness, patient.Name, status)
}
