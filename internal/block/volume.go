package block

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/wait"
)

var errJournalMisleads = errors.New("its journal is damaged, and what is left tells of copies that are gone; empty it, and the server will be refilled from the other copies")

// A volume keeps copies of arenas on one disk. It knows nothing of tokens or peers.
//
// Arenas are cut into cells and the disk into chunks, and the index says which
// chunk has which cell and exactly which bytes are held. Data is written once, in
// place, by whoever brought it. Changes to the index are gathered into a batch,
// which goes to the journal and is made durable, with all its data, by one sync.
//
// A sync that is cut short may keep a record and lose its data. That is harmless for
// a mount's write, which was not confirmed and so will never be published. Bytes
// from another copy may be published already, so they are synced before their record.
//
// A chunk is used again only once the record that frees it is durable. Damage can still
// cut that record off, and the chunk then seems to hold what it did before. That is harmless
// if those bytes are dead, but those of a dropped copy live on, and would pass for a copy of them.
// So such chunks are withheld until the journal is rewritten, and no longer tells of that copy.
// If there is no room for that, a milestone is written first, and a disk with such damage is refused.
type volume struct {
	disk    Disk
	reads   wait.UnderWay
	diskID  uint64
	limit   uint64 // on heldBytes
	metrics *metrics
	// life ends when the disk fails or the volume is closed.
	life    context.Context
	stop    context.CancelCauseFunc
	running sync.WaitGroup
	// impatient says that the server is ending, so a journal that has no room fails.
	impatient atomic.Bool
	// Each bell wakes one goroutine.
	commitWanted, upkeepWanted, primeWanted wait.Bell

	// pinning is held to change the pin, or to do what a pin forbids.
	pinning chan struct{}

	mu sync.Mutex
	index
	pool   chunkPool
	ragged raggedCells
	// lastPieces are those that were written last before this start.
	lastPieces []summedPiece
	released   chan struct{} // non-nil while a claim waits; closed when any is released

	open, syncing *batch // syncing is nil between syncs
	head          head   // only upkeep uses it, and needs no lock
	tail          position
	chain         []chunk   // the journal's, from head to tail
	rewriteAt     int       // the length of chain that calls for a rewrite
	restsUntil    time.Time // before which drops do not call for one

	diskFree              uint64
	quota                 quota
	credits               credits
	keepSerial, keepBytes uint64    // see Kept
	capacity              uint64    // in chunks: those of the disk's Size, or fewer if its host could not hold them
	writingBytes          uint64    // admitted, and not yet synced
	progressAt            time.Time // when writing last began or a sync last ended
	writtenAt             time.Time // when a mount last wrote
	agedAt                time.Time // when the tally was last raised for its own sake
	owed                  int       // the writes and syncs under way, whoever asked for them
	owedSince             time.Time // when the first of those began or a sync last ended
}

// openVolume reads the disk's journal, and starts the goroutines that close ends.
func openVolume(disk Disk, filesystem, name string, limit uint64, metrics *metrics) (*volume, error) {
	if limit == 0 {
		limit = math.MaxUint64
	}
	v := &volume{
		disk: disk, limit: limit, metrics: metrics, pinning: make(chan struct{}, 1),
		commitWanted: wait.NewBell(), upkeepWanted: wait.NewBell(), primeWanted: wait.NewBell(),
		index:   index{holdings: map[paddock.ArenaID]*holding{}},
		credits: credits{byArena: map[paddock.ArenaID]*credit{}},
		open:    newBatch(), rewriteAt: minRewriteChunks,
	}
	if err := v.load(filesystem, name); err != nil {
		return nil, err
	}
	v.life, v.stop = context.WithCancelCause(context.Background())
	v.running.Go(v.commitLoop)
	v.running.Go(v.upkeepLoop)
	v.running.Go(v.primeLoop)
	return v, nil
}

func (v *volume) load(filesystem, name string) (err error) {
	if v.disk.Size() < minDiskBytes {
		return fmt.Errorf("it is smaller than %d MiB; give this server a larger one", minDiskBytes>>20)
	}
	// A run whose sync failed leaves writes that can be read and will never be durable.
	// Frames that were chained to those would be out of reach of the next replay.
	if err = v.disk.DropCache(); err != nil {
		return err
	}
	if v.diskID, err = identify(v.disk, filesystem, name); err != nil {
		return err
	}
	if err = allocateMilestone(v.disk); err != nil {
		return err
	}
	// A process that was killed leaves writes that can be read but are not yet durable.
	if err = v.disk.Sync(); err != nil {
		return err
	}
	if err = v.readJournal(); err != nil {
		return err
	}
	if v.head.Generation > 0 { // the last run may have ended between the two heads
		if err = v.copyHead(); err == nil {
			err = v.disk.Sync()
		}
		if err != nil && !isFull(err) {
			return err
		}
	}
	if err = v.findFreeChunks(); err != nil {
		return err
	}
	v.log(markRecord(randomID()))
	for arena, h := range v.holdings {
		v.tidyAll(arena, h) // the last run may have left trimming undone
	}
	v.rewriteAt += 2 * (v.records() * recordBytes / chunkBytes)
	return v.measureFree()
}

func (v *volume) readJournal() (err error) {
	if v.head, err = readHead(v.disk, v.diskID); err != nil {
		return err
	}
	mark, err := readMilestone(v.disk, v.head)
	if err != nil {
		return err
	}
	met := mark == 0
	v.applyAll(func(apply func(record)) {
		v.tail, v.chain, err = replay(v.disk, v.head.Start, func(r record) {
			met = met || r == markRecord(mark)
			apply(r)
			v.noteReplayed(r)
		})
	})
	if err == nil && !met {
		return errJournalMisleads
	}
	return err
}

func (v *volume) findFreeChunks() error {
	used := chunkSet{true} // the label's
	used.add(v.chain...)
	for _, h := range v.holdings {
		used.add(h.chunks...)
	}
	slices.Sort(v.withheld)
	v.withheld = slices.DeleteFunc(slices.Compact(v.withheld), used.has) // reused by a revert, or a release that withheld nothing
	used.add(v.withheld...)
	used.add(v.pin.findIdle(used)...)
	for k, inUse := range used {
		if !inUse {
			v.pool.giveWarm([]chunk{chunk(k)})
		}
	}
	rest := Range{uint64(len(used)), uint64(min(v.disk.Size()/chunkBytes, math.MaxUint32))}
	if rest.From >= rest.To {
		return nil
	}
	v.pool.giveCold(rest)
	return v.trimChunks(rest)
}

// close may be called once nothing else is using the volume.
func (v *volume) close() {
	v.stop(nil)
	v.running.Wait()
}

// fail stops the volume for good. After a failed write or sync, the kernel may have
// dropped the dirty pages, and a second try would only seem to work.
func (v *volume) fail(err error) error {
	v.stop(fmt.Errorf("the disk failed: %w", err))
	return v.failure()
}

// failure hides the disk's errno, which is no answer for an application.
func (v *volume) failure() error {
	return fmt.Errorf("%w: %v", paddock.ErrUnavailable, context.Cause(v.life))
}

// minDiskBytes leaves a little for data beside the label and the journal's reserve.
const minDiskBytes = 16 * chunkBytes

// One chunk in discardShare is left for the journal. A chunk's pages may die one by one, and
// their records, with those of a rewrite, take up to an eightieth of it before it is free.
const discardShare = 64

// Only compaction frees a device's chunks that are partly dead, and it must write before it can free.
// So mounts leave it one part in reserveShare of a device, within these bounds.
const (
	reserveShare    = 32
	minReserveBytes = 4 << 20
	maxReserveBytes = 64 << 20
)

func (v *volume) reserveBytes() uint64 {
	if v.disk.Sparse() {
		return 0
	}
	return min(max(v.capacity*chunkBytes/reserveShare, minReserveBytes), maxReserveBytes)
}

// freeBytes returns how much of unfilledBytes is neither being written nor set aside for a credit.
func (v *volume) freeBytes(reserve uint64) uint64 {
	free := v.unfilledBytes(reserve)
	return free - min(free, v.writingBytes+v.credits.setAsideBytes)
}

// unfilledBytes returns how much more data the disk may hold, leaving reserve. Enough is also kept back
// for the journal to grow and be rewritten, so that a full disk can still record discards.
func (v *volume) unfilledBytes(reserve uint64) uint64 {
	chunks := v.spareChunks()
	chunks -= min(chunks, v.capacity/discardShare)
	free := min(v.room(), chunks*chunkBytes)
	free -= min(free, uint64(minRewriteChunks+2*len(v.chain))*chunkBytes+reserve)
	return min(free, v.limit-min(v.limit, v.heldBytes+v.pin.deadBytes), v.quota.left(v.heldBytes))
}

// room returns how much more the disk can take, of data and journal together.
func (v *volume) room() uint64 {
	free := v.spareChunks() * chunkBytes
	if v.disk.Sparse() {
		free = min(free, v.diskFree+uint64(len(v.pool.warm))*chunkBytes)
	}
	return free
}

// spareChunks returns how many of the pool's the disk has room for. A chunk
// beyond all that were ever used is taken last, so those are the ones that it lacks.
func (v *volume) spareChunks() uint64 {
	return v.pool.count() - min(v.pool.count(), uint64(v.disk.Size())/chunkBytes-v.capacity)
}

func (v *volume) measureFree() error {
	free, err := v.disk.Free()
	capacity := v.disk.Size()
	if bounded, ok := v.disk.(boundedDisk); ok && err == nil && !v.disk.Sparse() {
		capacity, err = bounded.Capacity()
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.diskFree, v.capacity = uint64(free), uint64(min(capacity, v.disk.Size()))/chunkBytes
	return err
}

// describe fills in what the volume knows of the server.
func (v *volume) describe() *Description {
	v.mu.Lock()
	defer v.mu.Unlock()
	return &Description{
		Disk: v.diskID, Tally: v.tally, Backup: v.pin.backup, UsedBytes: v.heldBytes,
		FreeBytes: v.unkeptBytes(v.reserveBytes()), ReserveBytes: v.freeBytes(0) - v.freeBytes(v.reserveBytes()),
		CreditBytes: min(v.credits.setAsideBytes, v.unfilledBytes(v.reserveBytes())),
		Kept:        v.kept(),
		PinnedBytes: v.pin.deadBytes,
		GrainBytes:  v.grainBytes(),
		Stalled:     v.isStalled(),
	}
}

func (v *volume) arenas() []paddock.ArenaID {
	v.mu.Lock()
	arenas := slices.Collect(maps.Keys(v.holdings))
	v.mu.Unlock()
	slices.Sort(arenas)
	return arenas
}

// inspect calls look with the arena's copy, which is empty if there is none, and which look must not change.
func (v *volume) inspect(arena paddock.ArenaID, look func(*holding)) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if h := v.holdings[arena]; h != nil {
		look(h)
	} else {
		look(&holding{})
	}
}

func (v *volume) grainBytes() uint64 {
	if v.disk.Sparse() {
		return pageBytes
	}
	return chunkBytes
}

func (v *volume) listed(arena paddock.ArenaID) (listed Listed) {
	grain := v.grainBytes()
	v.inspect(arena, func(h *holding) { listed = Listed{arena, h.held.end(), h.heldBytes, h.allocated(grain)} })
	return listed
}
