package sim

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/lab/history"
	"github.com/paddockfs/paddock/internal/meta/check"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

const (
	// Faults begin within stormLength of one another. Many outlast it.
	stormLength = 6 * time.Second
	// recovery is how long after the last fault a call may still wait. A wait can
	// be for a dead mount's fence, which begins again with each new leader.
	recovery  = 15 * time.Second
	rollPause = 250 * time.Millisecond
	// An impatient mount gives up on calls while it still holds its lease, and so leaves outcomes unknown.
	shortPatience = 1500 * time.Millisecond
)

// A schedule is one seeded run: a cluster of some shape, the load, and a storm of faults.
type schedule struct {
	// removals has, by the name of a block server, when its latest removal was called off.
	removals sync.Map
	// caches has each *cache that a strike has written.
	caches sync.Map
	*Cluster
	load *history.Load
	// Disks are lost only as far as the promises allow.
	metaDiskLost, blockDiskLost atomic.Bool
	rotted                      atomic.Bool
	// backedUpAt is when the backup was asked for, if there is one.
	backedUpAt time.Time
}

// A Mix says which faults a seed draws from.
// All but the first crowd together faults that would otherwise seldom meet.
type Mix string

const (
	// Anything draws from all of them alike.
	Anything Mix = "anything"
	// Rebuilds hurts block servers while their copies move.
	Rebuilds Mix = "rebuilds"
	// Healing hurts a block server or the leader at one step or another of healing.
	Healing Mix = "healing"
	// Replicas hurts metadata servers while their replicas move, in slow snapshots.
	Replicas Mix = "replicas"
	// Fences hurts mounts, and the servers that are fencing them.
	Fences Mix = "fences"
	// Holds is Fences with mounts that stay held until they are released, as they do by default.
	Holds Mix = "holds"
	// Rollbacks brings metadata servers back on disks that lack only their last moments.
	Rollbacks Mix = "rollbacks"
	// FixedSets restarts whole sets of metadata servers, beside old disks and moves.
	FixedSets Mix = "sets"
	// Backups hurts servers while a backup is taken and copied, and then restores it.
	Backups Mix = "backups"
	// Compaction is Features with faults at one step or another of splitting and moving pieces.
	Compaction Mix = "compaction"
	// Features adds a show, with some of the trash, ACLs, snapshots, a backup and small disks.
	Features Mix = "features"
	// Sickness has one metadata server half work, while replicas move. That excuses no error, and little delay.
	Sickness Mix = "sickness"
	// Backlogs deletes an archive with a trash, quotas and a snapshot during any faults. All the work that this leaves must end.
	Backlogs Mix = "backlogs"
	// Margins stops whatever status calls safe to stop, for as long as there is any.
	Margins Mix = "margins"
)

// Play runs the seed's schedule, and hands its record to judge, outside the bubble.
// It fails the test itself if the cluster does not heal, or the checker finds damage.
func Play(t *testing.T, seed uint64, mix Mix, level slog.Level, judge func(*history.Record)) {
	record := new(history.Record)
	defer func() { judge(record) }()
	random := rand.New(rand.NewPCG(seed, 0))
	shape := drawShape(random)
	shape.Seed, shape.NoCache, shape.LogLevel = seed, seed%7 == 0, level
	shape.Mapped, shape.NotesStay = float64(seed%3)/4, seed%5 < 2
	var show *show
	switch mix {
	case Compaction:
		show, shape.Block = drawShow(random, &shape), max(shape.Block, 3)
		t.Logf("{keep:%v ACL:%t backup:%t}", show.keep, show.hasACL, show.hasBackup)
	case Features:
		if show, mix = drawShow(random, &shape), Anything; show.hasBackup {
			mix = Backups
		}
		t.Logf("{keep:%v ACL:%t backup:%t}", show.keep, show.hasACL, show.hasBackup)
	case Sickness:
		shape.makeSickly(random)
	case Margins:
		playMargins(t, random, shape)
		return
	case Anything, Fences, Rollbacks, Backups, Backlogs:
	case FixedSets:
		shape.putOnSets()
	case Holds:
		shape.Hold = true
	case Rebuilds, Healing:
		shape.Block, shape.Grace = max(shape.Block, 3), pick(random, time.Second, 3*time.Second)
	case Replicas:
		shape.Meta, shape.Grace = max(shape.Meta, pick(random, 3, 4)), pick(random, time.Second, 3*time.Second)
		shape.MetaDiskBytes, shape.ChunkBytes = 256<<10, pick(random, 64, 256, 1024)
	default:
		t.Fatalf("there is no mix named %q", mix)
	}
	t.Logf("%+v", shape)
	Run(t, shape, func(c *Cluster) {
		if shape.Hold {
			defer c.releaseHeldMounts()()
		}
		s, restore := &schedule{Cluster: c}, func() {}
		if show != nil {
			show.open(s)
		}
		var backlog *archive
		if mix == Backlogs {
			backlog = newArchive(s)
		}
		record = s.underLoad(pick(random, 40_000, 40_000, 40_000, 40_000, 200_000, 1_200_000), func() {
			if backlog != nil {
				defer backlog.tearDown(c.fork())()
			}
			if show != nil {
				defer show.run()()
			}
			if mix == Backups || show != nil && show.hasBackup {
				restore = s.stormWithBackup(random, mix)
			} else if mix == Sickness {
				s.sicken(random)
			} else {
				s.storm(random, mix)
			}
		})
		c.AwaitHealth()
		s.judgeCaches()
		restore()
		if backlog != nil {
			backlog.awaitRest()
		}
		if show != nil {
			show.judge(cmp.Or(s.backedUpAt, time.Now()))
		}
		// Every schedule ends with empty disks. Most have their files checked first, and the rest delete with the mounts that came through.
		if random.IntN(4) != 0 {
			c.CheckOffline(s.plantedKinds()...)
			c.remountAll()
		}
		if show != nil && show.album != nil {
			c.RemoveEverything(func() { show.album.judgeSnapshots(cmp.Or(s.backedUpAt, time.Now())) })
		} else {
			c.RemoveEverything()
		}
		c.CheckOffline(s.plantedKinds()...)
	})
}

func pick[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

func drawShape(random *rand.Rand) Shape {
	shape := Shape{
		Meta: pick(random, 3, 3, 3, 3, 3, 3, 4, 5), Replicas: 3, Partitions: pick(random, 1, 2, 2, 3, 3, 4),
		Block: pick(random, 2, 3, 3, 3, 4), Copies: pick(random, 1, 2, 2, 2, 2, 2, 2, 3),
		Mounts:   pick(random, 2, 2, 3),
		Spares:   pick(random, 0, 0, 0, 0, 0, 1),
		Lease:    5 * time.Second,
		Patience: pick(random, time.Minute, time.Minute, time.Minute, shortPatience),
		Latency:  pick(random, 200*time.Microsecond, time.Millisecond, 5*time.Millisecond),
		SyncTime: pick(random, 200*time.Microsecond, 2*time.Millisecond, 10*time.Millisecond),
	}
	shape.MetaDiskBytes = pick[uint64](random, 256<<10, 2<<20, 100<<30)
	shape.Grace = pick(random, 0, 0, 3*time.Second)
	shape.Block = max(shape.Block, shape.Copies)
	if shape.Meta == 5 {
		shape.Replicas = pick(random, 3, 5)
	}
	if shape.Patience != shortPatience {
		shape.Dawdle = pick(random, 0, 0, 3*time.Second)
	}
	return shape
}

// putOnSets gives the shape two fixed sets of three.
func (s *Shape) putOnSets() {
	s.Meta, s.Replicas, s.Partitions = 6, 3, max(s.Partitions, 2)
	s.Sets = [][]string{{"meta1", "meta2", "meta3"}, {"meta4", "meta5", "meta6"}}
}

// underLoad records the load while trouble runs.
func (s *schedule) underLoad(maxWriteBytes int, trouble func()) *history.Record {
	s.AwaitHealth()
	config := history.Config{Seed: s.Shape.Seed, Pause: 2 * time.Second, Hold: s.Shape.Lease * 3 / 2,
		MaxWriteBytes: maxWriteBytes, Recovery: recovery}
	for _, m := range s.Mounts {
		config.Mounts = append(config.Mounts, history.Mount{Name: m.Name, FS: m})
	}
	var err error
	s.load, err = history.Start(config)
	s.Must(err)

	var polling sync.WaitGroup
	defer polling.Wait()
	ctx, cancel := context.WithTimeout(s.ctx, timeLimit/4)
	defer cancel()
	polling.Go(func() { s.pollEpochs(ctx) })
	trouble()
	return s.load.Finish(ctx)
}

func (s *schedule) pollEpochs(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(rollPause) {
		asked := s.load.Now()
		if reply, err := route.Call(ctx, s.router, paddock.Control, api.Epochs, &wire.Empty{}); err == nil {
			s.load.SawEpochs(asked, reply.Epochs)
		}
	}
}

// draw picks only a few kinds of fault, so that some schedules are all of one
// sort, and many have no fault that would excuse an error.
func (mix Mix) draw(random *rand.Rand) (kinds []func(*strike), count int) {
	switch mix {
	case Replicas:
		hurt := func(x *strike) { x.hurt(x.anyMeta().Node) }
		return []func(*strike){hurt, (*strike).interruptSnapshot, (*strike).moveReplicas, pick(random, (*strike).loseMetaDisk, (*strike).amnesia),
			pick(random, (*strike).removeMetaServer, (*strike).flap), pick(random, faults()...)}, 5 + random.IntN(5)
	case Rollbacks:
		hurt := func(x *strike) { x.hurt(x.anyMeta().Node) }
		return []func(*strike){(*strike).briefAmnesia, (*strike).briefAmnesia, hurt, pick(random, faults()...)}, 1 + random.IntN(4)
	case FixedSets:
		hurt := func(x *strike) { x.hurt(x.anyMeta().Node) }
		return []func(*strike){(*strike).cutPowerOfSet, hurt, pick(random, (*strike).loseMetaDisk, (*strike).amnesia, (*strike).briefAmnesia),
			pick(random, faults()...), pick(random, faults()...)}, 3 + random.IntN(5)
	case Backups:
		return []func(*strike){(*strike).interruptBackup, (*strike).interruptBackup, pick(random, (*strike).moveCopies, (*strike).moveReplicas),
			pick(random, faults()...), pick(random, faults()...)}, 2 + random.IntN(6)
	case Fences, Holds:
		hurt := func(x *strike) { x.hurt(x.anyMount().Node) }
		return []func(*strike){hurt, hurt, (*strike).interruptFence, (*strike).cutMountFromServers, (*strike).ambush, pick(random, faults()...)}, 5 + random.IntN(5)
	case Healing:
		hurt := func(x *strike) { x.hurt(x.anyBlock().Node) }
		return []func(*strike){hurt, (*strike).interruptHealing, (*strike).interruptHealing, (*strike).interruptHealing,
			pick(random, (*strike).rot, (*strike).loseBlockDisk), pick(random, (*strike).removeBlockServer, (*strike).moveCopies)}, 6 + random.IntN(5)
	case Compaction:
		return []func(*strike){(*strike).interruptMoves, (*strike).interruptMoves, (*strike).interruptMoves, (*strike).interruptHealing,
			pick(random, (*strike).rot, (*strike).loseBlockDisk), pick(random, (*strike).scrub, (*strike).moveCopies)}, 6 + random.IntN(5)
	case Rebuilds:
		hurt := func(x *strike) { x.hurt(x.anyBlock().Node) }
		return []func(*strike){hurt, hurt, (*strike).removeBlockServer, pick(random, (*strike).rot, (*strike).loseBlockDisk),
			pick(random, (*strike).scrub, (*strike).moveCopies), pick(random, faults()...)}, 5 + random.IntN(5)
	}
	for range 1 + random.IntN(5) {
		kinds = append(kinds, pick(random, faults()...))
	}
	return kinds, 2 + random.IntN(6)
}

func (s *schedule) storm(random *rand.Rand, mix Mix) {
	kinds, count := mix.draw(random)
	var strikes sync.WaitGroup
	for range count {
		kind, at := pick(random, kinds...), time.Duration(random.Int64N(int64(stormLength)))
		x := &strike{s, rand.New(rand.NewPCG(random.Uint64(), 0))}
		strikes.Go(func() {
			time.Sleep(at)
			s.load.Hurry()
			x.waitSteps(12)
			kind(x)
			s.load.Hurry()
		})
	}
	strikes.Wait()
	time.Sleep(time.Second) // for those who wake to do their worst
}

func (s *schedule) plantedKinds() []check.Kind {
	if s.rotted.Load() {
		return []check.Kind{check.BadCopy}
	}
	return nil
}

// A strike is one fault, from its beginning to its end.
type strike struct {
	*schedule
	random *rand.Rand
}

// waitSteps waits for up to n messages or syncs.
func (x *strike) waitSteps(n int) {
	time.Sleep(time.Duration(x.random.Int64N(int64(n) * int64(x.Shape.Latency+x.Shape.SyncTime/2))))
}

// waitAWhile is as likely to end within an election as to outlast a lease.
func (x *strike) waitAWhile() {
	between := func(least, most time.Duration) time.Duration {
		return least + time.Duration(x.random.Int64N(int64(most-least)))
	}
	time.Sleep(pick(x.random, between(0, 300*time.Millisecond), between(0, 3*time.Second), between(x.Shape.Lease, x.Shape.Lease*3/2)))
}

// note tells the log and the judge of a fault. It excuses the errors of the mounts among its victims.
func (x *strike) note(what string, victims ...string) (ended func()) {
	if x.Shape.Patience == shortPatience {
		victims = Names(x.Mounts)
	}
	x.log.Info("FAULT BEGINS: " + what)
	return all(x.load.Fault(what, victims...), func() { x.log.Info("FAULT ENDS: " + what) })
}

// inflict keeps a fault up for a while.
func (x *strike) inflict(what string, victims []string, begin func() (end func())) {
	defer x.note(fmt.Sprint(what, " ", victims), victims...)()
	defer begin()()
	x.waitAWhile()
}
