// Package block is the block server. It knows arenas, tokens and bytes, and no file.
//
// A gate checks every append against the tenures that the control partition's leader
// has opened, and a volume keeps the bytes on a Disk. The server decides nothing
// about what it should hold: the leader tells it what to merge from its peers and
// what to drop. It knows exactly which bytes it has, so it can answer reads while it
// is still catching up. What it lacks is ErrGone, and the reader tries another copy.
package block

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/speed"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/net/witness"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	maxUnsyncedBytes = 64 << 20
	maxReadingBytes  = 8 << 20
	// A shorter read costs a disk about as much.
	leastReadBytes = 64 << 10
)

const (
	// DefaultMergeBytesPerSecond leaves most of a disk and a network link to mounts.
	DefaultMergeBytesPerSecond = 100 << 20
	// MinFreeBytes is the room that a server needs to be given an arena.
	MinFreeBytes = schema.MaxPieceBytes

	listPage      = 1 << 14
	registerPause = 10 * time.Second
)

// A Config describes one block server.
type Config struct {
	Name, Addr string
	// Domain is its failure domain. Empty leaves it to the leader, which goes by the host.
	Domain     string
	Filesystem string
	// Meta has the addresses of metadata servers.
	Meta    []string
	Network wire.Network
	Disk    Disk
	// CapacityBytes, unless it is zero, limits the file data that the server holds.
	CapacityBytes uint64
	// MergeBytesPerSecond limits what it copies from its peers, and what they copy from it. Zero means the default.
	MergeBytesPerSecond int
	// VerifyBytesPerSecond limits what it reads to find rot. Zero means the default.
	VerifyBytesPerSecond int
	// Prepare, if set, is given the server once the disk is loaded, before any call is answered.
	Prepare func(*wire.Server)
	Log     *slog.Logger
	Metrics prometheus.Registerer
}

type server struct {
	// These have the bytes of the calls that are at the disk. The others wait in memory, so they
	// cost it nothing if they are given up, and its queue never grows long enough to pass for a hang.
	unsynced, reading *semaphore.Weighted

	name    string
	boot    uint64
	gate    gate
	damaged damageList
	volume  *volume
	witness *witness.Witness
	peers   *wire.Pool
	log     *slog.Logger
	metrics *metrics
	// These pace the bytes that merges and compaction take from peers, and give to them.
	receiving, sending *rate.Limiter
	// These are as in Description.
	path, mountPoint, mountRoot string
	firstTally, file            uint64
	failedSample                bool
}

// Run serves until ctx ends or the disk fails.
func Run(ctx context.Context, config Config) error {
	listener, err := config.Network.Listen(config.Addr)
	if err != nil {
		return err
	}
	defer listener.Close()
	mergeRate := rate.Limit(cmp.Or(config.MergeBytesPerSecond, DefaultMergeBytesPerSecond))
	s := &server{
		unsynced: semaphore.NewWeighted(maxUnsyncedBytes), reading: semaphore.NewWeighted(maxReadingBytes),
		name: config.Name, boot: randomID(),
		gate:      gate{doors: map[paddock.ArenaID]*door{}, openDoors: map[*door]bool{}},
		damaged:   damageList{arenas: map[paddock.ArenaID]bool{}},
		peers:     wire.NewPool(config.Network),
		receiving: rate.NewLimiter(mergeRate, MaxReadBytes), sending: rate.NewLimiter(mergeRate, MaxReadBytes),
		log: cmp.Or(config.Log, slog.New(slog.DiscardHandler)), metrics: newMetrics(config.Metrics),
	}
	defer s.peers.Close()
	if err := s.openDisk(ctx, config); err != nil {
		return fmt.Errorf("%s cannot use its disk: %w", config.Name, err)
	}
	defer s.volume.close()
	s.firstTally = s.volume.describe().Tally
	if disk, ok := config.Disk.(placedDisk); ok {
		s.path, s.mountPoint, s.mountRoot = disk.Place()
	}
	if disk, ok := config.Disk.(identifiedDisk); ok {
		s.file = disk.Identity()
	}
	if s.failedSample = s.volume.failsSample(); s.failedSample {
		s.log.Warn("a piece on the disk fails its checksum, so every copy here will be read and mended")
	}
	s.exportGauges(config.Metrics)

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(s.volume.life, cancel)
	context.AfterFunc(ctx, func() { s.volume.impatient.Store(true) })
	w := s.handlers(config.Network)
	s.witness, err = witness.Serve(w, &ledger{volume: s.volume})
	if err != nil {
		return fmt.Errorf("%s cannot use its disk: %w", config.Name, err)
	}
	s.witness.HoldsNothing = func() bool { return len(s.volume.arenas()) == 0 }
	var background sync.WaitGroup
	meter := speed.NewMeter(w, s.metrics.syncSeconds)
	background.Go(func() { meter.Run(ctx, nil) })
	var refusal error
	background.Go(func() {
		refusal = s.stayRegistered(ctx, config)
		if refusal != nil {
			cancel()
		}
	})
	background.Go(func() {
		s.patrol(ctx, rate.NewLimiter(rate.Limit(cmp.Or(config.VerifyBytesPerSecond, DefaultVerifyBytesPerSecond)), schema.MaxPieceBytes))
	})
	if config.Prepare != nil {
		config.Prepare(w)
	}
	w.Serve(ctx, listener)
	cancel()
	background.Wait()
	return cmp.Or(refusal, context.Cause(s.volume.life))
}

// openDisk waits for room if a blank disk has none even for its label.
func (s *server) openDisk(ctx context.Context, config Config) (err error) {
	for warned := false; ; warned = true {
		s.volume, err = openVolume(config.Disk, config.Filesystem, config.Name, config.CapacityBytes, s.metrics)
		if !isFull(err) || !wait.For(ctx, fullDiskPause) {
			return err
		}
		if !warned {
			s.log.Warn("the disk is full, so this server waits for room to start")
		}
	}
}

func (s *server) handlers(network wire.Network) *wire.Server {
	w := wire.NewServer(network)
	Write.Handle(w, s.write)
	Read.Handle(w, s.read)
	Waive.Handle(w, s.waive)
	Describe.Handle(w, s.describe)
	Keep.Handle(w, s.keep)
	Open.Handle(w, s.open)
	Close.Handle(w, s.close)
	Discard.Handle(w, s.discard)
	Drop.Handle(w, s.drop)
	List.Handle(w, s.list)
	Survey.Handle(w, s.survey)
	SurveyPage.Handle(w, s.surveyPage)
	Fetch.Handle(w, s.fetch)
	Merge.Handle(w, s.merge)
	Pack.Handle(w, s.pack)
	Resum.Handle(w, s.resum)
	WriteZeros.Handle(w, s.writeZeros)
	Verify.Handle(w, s.verify)
	Mend.Handle(w, s.mend)
	Digest.Handle(w, s.digest)
	ClearDamage.Handle(w, s.clearDamage)
	SetPin.Handle(w, s.setPin)
	GetPin.Handle(w, s.getPin)
	Revert.Handle(w, s.revert)
	VerifyPinned.Handle(w, s.verifyPinned)
	// At most 32 MiB of writes share a sync, so one mount's frames hold up the small files of the others for little.
	w.Ration(wire.Limits{Least: 64, Each: 4, Most: 1024, Span: time.Second}, Write.ID, Read.ID)
	return w
}

// register tells the control partition that the server exists. From then on its leader does the asking.
// It fails only if the disk has another filesystem's arenas, which that leader's orders would destroy, if its name is taken, or if its program is too old.
func (s *server) register(ctx context.Context, config Config, router *route.Router) error {
	request := &RegisterRequest{Name: config.Name, Addr: config.Addr, Domain: cmp.Or(config.Domain, config.Name), Disk: s.volume.diskID}
	request.DomainGiven, request.Level = config.Domain != "", paddock.Level
	for {
		attempt, cancel := context.WithTimeout(ctx, registerPause)
		request.Origin = uint64(s.witness.Founding())
		_, err := route.Call(attempt, router, paddock.Control, Register, request)
		if errors.Is(err, syscall.EXDEV) {
			cancel()
			return fmt.Errorf("%s's disk is from another founding of this filesystem than the metadata servers' are; "+
				"either it or they started on empty directories, so mount the right disks", config.Name)
		}
		if errors.Is(err, syscall.EEXIST) {
			cancel()
			return fmt.Errorf("%s cannot join, so stop the other, or give this one a name of its own: %w", config.Name, err)
		}
		if errors.Is(err, paddock.ErrVersion) {
			cancel()
			return err
		}
		if err == nil {
			err = s.witness.Join(attempt, router)
		}
		if err != nil {
			<-attempt.Done()
		}
		cancel()
		if err == nil || ctx.Err() != nil {
			return nil
		}
		s.log.Warn("still waiting for the metadata servers", "addrs", config.Meta, "err", err)
	}
}

func (s *server) write(ctx context.Context, request *WriteRequest) (*Credit, error) {
	r := rangeAt(request.Offset, len(request.Data))
	if err := checkPiece(r); err != nil {
		return nil, err
	}
	if !slices.Equal(request.Sums, schema.Sums(request.Data)) {
		return nil, fmt.Errorf("the piece does not match its checksums: %w", paddock.ErrCorrupt)
	}
	weight := int64(len(request.Data))
	if !s.unsynced.TryAcquire(weight) && s.unsynced.Acquire(ctx, weight) != nil { // only a call that has to wait is given up
		return nil, paddock.Interrupted(ctx)
	}
	defer s.unsynced.Release(weight)
	caller := wire.PeerOf(ctx).Name
	door, err := s.gate.admit(request, caller)
	if err != nil {
		s.metrics.refusedWrites.Inc()
		s.log.Info("refused a write", "from", caller, "err", err)
		return nil, err
	}
	defer s.gate.leave(door)
	if MayUseReserve(wire.PeerOf(ctx)) && request.InKeptRoom {
		err = s.volume.append(request.Arena, r, request.Data)
	} else if MayUseReserve(wire.PeerOf(ctx)) {
		err = s.volume.appendWithin(s.volume.foreignBytes, request.Arena, r, request.Data, false)
	} else if request.InKeptRoom {
		err = s.volume.appendWithin(s.volume.reservableBytes, request.Arena, r, request.Data, false)
	} else {
		err = s.volume.appendBesideReserve(request.Arena, r, request.Data, request.OnCredit)
	}
	if err != nil {
		return nil, err
	}
	s.volume.noteWritten(request.Arena, r, request.Sums)
	s.metrics.wrote(len(request.Data))
	return s.volume.topUpCredit(request.Arena), nil
}

// MayUseReserve reports whether a writer may have the room that is kept for compaction, which metadata servers do.
func MayUseReserve(writer wire.Peer) bool { return writer.Role == paddock.RoleServer }

func checkPiece(r Range) error {
	if r.Length() > schema.MaxPieceBytes {
		return fmt.Errorf("%d bytes are too many for one call: %w", r.Length(), syscall.EINVAL)
	}
	return r.check()
}

func (s *server) read(ctx context.Context, request *ReadRequest) (*ReadReply, error) {
	if err := checkPiece(rangeAt(request.Offset, int(request.Length))); err != nil {
		return nil, err
	}
	weight := max(int64(request.Length), leastReadBytes)
	switch {
	case s.reading.TryAcquire(weight):
	case s.volume.isCached(request.Arena, rangeAt(request.Offset, int(request.Length))):
		weight = 0
	case s.reading.Acquire(ctx, weight) != nil:
		return nil, paddock.Interrupted(ctx)
	}
	defer s.reading.Release(weight)
	reply := &ReadReply{}
	reply.Data = reply.Take(int(request.Length))
	if err := s.volume.read(request.Arena, request.Offset, reply.Data); err != nil {
		return nil, err
	}
	s.metrics.readBytes.Add(float64(request.Length))
	return reply, nil
}

func (s *server) describe(context.Context, *wire.Empty) (*Description, error) {
	if err := s.volume.measureFree(); err != nil {
		return nil, s.volume.fail(err) // this is how an idle server learns that its file is gone
	}
	s.volume.age()
	s.volume.storeLastSums()
	oldest := s.gate.oldestToken() // before the tally, which must count the writes of every tenure that had ended
	d := s.volume.describe()
	d.OldestToken, d.File, d.FailedSample, d.Damaged = oldest, s.file, s.failedSample, s.damaged.page()
	d.Name, d.Boot, d.Tenures = s.name, s.boot, s.gate.tenures()
	d.Origin = uint64(s.witness.Founding())
	d.Path, d.MountPoint, d.MountRoot, d.FirstTally = s.path, s.mountPoint, s.mountRoot, s.firstTally
	d.Floor = s.gate.newArenasFloor()
	d.Rollback, d.Marks = s.witness.Evidence()
	return d, nil
}

func (s *server) checkBoot(boot uint64) error {
	if boot != s.boot {
		return fmt.Errorf("%s has restarted since: %w", s.name, paddock.ErrBadToken)
	}
	return nil
}

func (s *server) open(_ context.Context, request *OpenRequest) (*Credit, error) {
	if err := s.checkBoot(request.Boot); err != nil {
		return nil, err
	}
	if err := s.volume.measureFree(); err != nil {
		return nil, err
	}
	if !s.volume.describe().Takes(request.Purpose) {
		return nil, errFull
	}
	if err := s.gate.open(request); err != nil || !request.WithCredit {
		return &Credit{}, err
	}
	s.volume.openCredit(request.Arena, request.Token)
	if token, _ := s.gate.tenure(request.Arena); token != request.Token { // a close came in between
		s.volume.closeCredit(request.Arena, request.Token)
	}
	return s.volume.topUpCredit(request.Arena), nil
}

func (s *server) close(ctx context.Context, request *CloseRequest) (*CloseReply, error) {
	drained, uninterrupted := s.gate.close(request.Arena, request.Token)
	s.volume.closeCredit(request.Arena, request.Token)
	if drained != nil {
		select {
		case <-drained:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	if s.volume.life.Err() != nil {
		return nil, s.volume.failure() // the writes left without being synced
	}
	reply := &CloseReply{Uninterrupted: uninterrupted}
	s.volume.inspect(request.Arena, func(h *holding) { reply.Length = max(h.held.end(), h.dead.end()) })
	return reply, nil
}

func checkRanges(ranges []Range) error {
	for _, r := range ranges {
		if err := r.check(); err != nil {
			return err
		}
	}
	return nil
}

func (s *server) discard(_ context.Context, request *DiscardRequest) (*DiscardReply, error) {
	for _, a := range request.Arenas {
		if err := checkRanges(a.Ranges); err != nil {
			return nil, err
		}
	}
	reply := &DiscardReply{Boot: s.boot, Backup: s.volume.pinned().Backup}
	for _, a := range request.Arenas {
		reply.FreedBytes += s.volume.bury(a.Arena, a.Ranges)
		reply.Copies = append(reply.Copies, s.volume.listed(a.Arena))
	}
	s.metrics.discardedBytes.Add(float64(reply.FreedBytes))
	return reply, s.volume.syncLog()
}

func (s *server) drop(_ context.Context, request *DropRequest) (*wire.Empty, error) {
	version := request.Version
	if version == 0 {
		version = math.MaxUint64
	} else if err := s.checkBoot(request.Boot); err != nil {
		return nil, err
	}
	s.gate.forget(request.Arena)
	s.volume.closeCredit(request.Arena, math.MaxUint64)
	return nil, s.volume.drop(request.Arena, version)
}

func (s *server) list(_ context.Context, request *ListRequest) (*ListReply, error) {
	arenas := s.volume.arenas()
	first, found := slices.BinarySearch(arenas, request.After)
	if found {
		first++
	}
	reply := &ListReply{More: len(arenas)-first > listPage}
	for _, arena := range arenas[first:min(first+listPage, len(arenas))] {
		reply.Copies = append(reply.Copies, s.volume.listed(arena))
	}
	return reply, nil
}
