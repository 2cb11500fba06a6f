// Package host runs the Raft groups of one metadata server. It knows keys and
// values, and nothing of transactions.
//
// What it offers is the Term: for as long as this server leads a partition, the
// right to append writes to it, to read it, and to confirm that it still leads.
//
// One goroutine, the node's loop, steps every group and never waits for a sync.
// One more writes the logs of all groups, so they share their syncs. Each group
// has an applier, which copies committed writes into the state at its leisure.
// Whatever the groups have to say to a peer in one turn of the loop leaves in one envelope.
// Package raftlog stores each log, and package roster says where replicas belong.
//
//	a write       raft_term.go, raft_pace.go, raft_group.go, raft_writer.go, raft_apply.go, raft_stages.go
//	a read        raft_confirm.go
//	an election   peers.go, raft_election.go
//	a wrong row   compare.go, compare_hash.go
//	a move        steer.go, balance.go, snapshot.go, slot.go
//	an old disk   disk_mark.go, disk_empty.go, disk_highwater.go, disk_lastwrite.go, disk_gap.go, disk_attest.go, disk_outsiders.go, disk_wary.go, disk_lastcopy.go
//	a backup      backup_cut.go, backup_backups.go, copies.go, parked.go, backup_revert.go
//	a command     survey.go, orders.go, format.go, backup_restore.go, backup_salvage.go
package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/speed"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/net/witness"
	"github.com/paddockfs/paddock/internal/store/disk"
	"github.com/paddockfs/paddock/internal/store/host/roster"
)

const ledgerFile = "witness"

// Config describes a host.
type Config struct {
	Name       string
	Filesystem string
	// Addr is as in store.Config.
	Addr string
	// Founding is the roster that the filesystem was made with.
	Founding *roster.Roster
	// ReplicasGrow is as in store.Config.
	ReplicasGrow bool
	// BlockServers are the addresses of those that share a seat on the panel of witnesses.
	BlockServers []string
	// SpreadBlockServers, if any, are a second choice for that seat.
	SpreadBlockServers []string
	// NearBlockServers, DomainOf, Peers, HighWater and NoteHighWater are as in store.Config.
	NearBlockServers []string
	DomainOf         func(name, addr string) string
	Peers            []string
	HighWater        HighWater
	NoteHighWater    func(HighWater) error
	// So is LastWrite.
	LastWrite disk.File

	Disk   disk.Config
	Pool   *wire.Pool
	Server *wire.Server
	// Router is told of every leader that the host hears of.
	Router *route.Router
	// Lead runs in a goroutine of its own for each term that this server leads.
	Lead func(*Term)
	// Salvaged adds to the batch that makes this server's copy of a partition the only one, in the given term.
	// Uneven means that the other partitions may be of other moments.
	Salvaged func(_ paddock.Partition, _ *pebble.Batch, term uint64, uneven bool) error
	// MigrateRow is given each row on a disk of an older format.
	MigrateRow disk.Rewrite
	// ShowsChange is as in store.Config.
	ShowsChange func(key []byte) bool
	// Busy is as in store.Config.
	Busy func(paddock.Partition) bool
	// ChunkBytes is how much of a snapshot goes in one call.
	ChunkBytes int
	// Grace is as in store.Config.
	Grace time.Duration

	Seed    uint64
	Log     *slog.Logger
	Metrics prometheus.Registerer
}

// A Host is a metadata server's share of the Raft groups. It outlives its nodes:
// when a disk turns out to be damaged or out of date, a new node takes over.
type Host struct {
	Config
	fingerprint uint64
	hashPace    *hashPace
	complaint   sync.Once
	confronted  sync.Once
	foreigners  sync.Map // the addresses that complainOfFounding has named
	lock        io.Closer
	ledger      disk.HotFile
	panel       *witness.Panel
	metrics     *metrics
	meter       *speed.Meter
	node        atomic.Pointer[node]
	salvaging   atomic.Bool
	// sealed is the last backup that this process wrote a manifest for.
	sealed atomic.Uint64
	// foundStopped says that the disk has a backup, and that the last process on it stopped cleanly.
	foundStopped bool
	// pending is an order that no node has answered yet.
	pending   atomic.Pointer[order]
	highWater atomic.Pointer[HighWater]
	// noting admits one writer of the note.
	noting chan struct{}
	// notingSince is when the write of the note began, if one is under way or has failed.
	notingSince atomic.Pointer[time.Time]
	// writeCopy is kept at LastWrite, and held foundWrite as the process began.
	writeCopy  disk.HotFile
	foundWrite lastWrite
}

// errBehind ends a node that has been shown to lack entries which it acknowledged.
var errBehind = errors.New("this disk has lost entries that it once confirmed")

// Open claims the data directory and registers the host's methods with the server.
// If the disk is full, it waits for room until ctx ends.
func Open(ctx context.Context, config Config) (*Host, error) {
	founding := config.Founding.Describe()
	h := &Host{Config: config, fingerprint: xxhash.Sum64String(founding), metrics: newMetrics(config.Metrics), hashPace: newHashPace()}
	h.noting = make(chan struct{}, 1)
	h.panel = witness.NewPanel(config.Pool, config.Name, config.BlockServers)
	h.panel.AlsoSeat(config.SpreadBlockServers)
	err := h.givenRoom(ctx, func() (err error) {
		h.lock, err = disk.Claim(config.Disk, disk.Stamp{Filesystem: config.Filesystem, Server: config.Name, Founding: founding})
		return err
	})
	if err != nil {
		return nil, err
	}
	files := config.Disk.FS
	h.panel.Foreign = h.complainOfFounding
	h.ledger.File = disk.File{FS: files, Path: files.PathJoin(config.Disk.Dir, ledgerFile)}
	err = h.openLastWrite()
	h.highWater.Store(&h.HighWater)
	if err == nil {
		h.panel.Own, err = witness.Serve(config.Server, ledger{&h.ledger, h})
	}
	if err == nil {
		h.foundStopped, err = takeNoteOfStop(h.Disk)
	}
	if err == nil {
		err = h.openNode(ctx, false)
	}
	if errors.Is(err, paddock.ErrCorrupt) {
		err = h.startAfresh(ctx, err)
	}
	if err != nil {
		h.ledger.Close()
		h.lock.Close()
		return nil, err
	}
	h.handle()
	return h, nil
}

// A ledger has the other servers' marks. A write to it that fails is the disk's failure, as any other is.
type ledger struct {
	*disk.HotFile
	host *Host
}

func (l ledger) Save(contents []byte) error {
	err := l.HotFile.Save(contents)
	if err != nil && !disk.IsFull(err) && !errors.Is(err, fs.ErrClosed) {
		l.host.node.Load().disk.Fail(fmt.Errorf("writing %s: %w", l.Path, err))
	}
	return err
}

func (h *Host) openNode(ctx context.Context, behind bool) error {
	o := h.takeOrder()
	return h.givenRoom(ctx, func() error {
		d, err := disk.Open(h.Disk)
		if err != nil {
			return err
		}
		if err := h.migrate(ctx, d); err != nil {
			return cmp.Or(d.Close(), err)
		}
		d.Patient.Store(true)
		n, err := newNode(h, d, behind, o)
		if err != nil || d.Err() != nil {
			d.Patient.Store(false)
			return cmp.Or(d.Close(), err)
		}
		if o.restore != nil && o.restore.Backup != 0 {
			// The backup's roster has just been loaded, with the founders' present addresses. It must outrank
			// the later ones in the copied databases, which servers that stand by have passed on to each other.
			o.restore.Roster = n.roster.Leaped(o.restore.Incarnation)
		}
		h.node.Store(n)
		return nil
	})
}

// startAfresh gives up a damaged disk, unless nobody else has what is on it.
func (h *Host) startAfresh(ctx context.Context, damage error) error {
	others := slices.Concat(h.Founding.AddrsExcept(h.Name), h.Peers)
	if n := h.node.Load(); n != nil {
		others = n.roster.AddrsExcept(h.Name)
	}
	if backup, _ := findBackup(h.Disk); backup != nil {
		return h.park(damage, others, backup)
	}
	if !h.mayHaveOtherReplicas(others) {
		return fmt.Errorf("%w; there is no other replica to rebuild it from", damage)
	}
	if !h.awaitOtherCopies(ctx, damage, others) {
		return fmt.Errorf("%w; no running server had another copy to rebuild it from", damage)
	}
	return h.giveUpDisk(ctx, damage)
}

func (h *Host) giveUpDisk(ctx context.Context, damage error) error {
	h.Log.Error("the store is damaged, and will be rebuilt from the other servers", "damage", damage)
	if err := h.givenRoom(ctx, func() error { return disk.SetAside(h.Disk) }); err != nil {
		return err
	}
	return h.openNode(ctx, true)
}

// Run serves until ctx ends or the disk refuses a write, and closes the directory.
func (h *Host) Run(ctx context.Context) error {
	defer h.lock.Close()
	defer h.ledger.Close()
	defer h.writeCopy.Close()
	for {
		n := h.node.Load()
		err := n.run(ctx)
		switch {
		case errors.Is(err, errRestart):
			h.Router.ForgetLeaders() // their terms may be of a history that is abandoned
			err = h.openNode(ctx, n.behind && n.mark.Load() == 0)
			if errors.Is(err, paddock.ErrCorrupt) {
				err = h.startAfresh(ctx, err)
			}
		case errors.Is(err, errCopiesFound):
			err = h.giveUpDisk(ctx, n.parked.damage)
		case errors.Is(err, errBehind):
			err = h.openNode(ctx, true)
		case errors.Is(err, paddock.ErrCorrupt):
			err = h.startAfresh(ctx, err)
		case err == nil:
			n.noteStop()
			return nil
		default:
			return err
		}
		if err != nil {
			return err
		}
	}
}

func (h *Host) handle() {
	h.handleBackups()
	h.handleLoads()
	h.Router.Serve(h.Server, func() *route.Map { return h.node.Load().routes.Load() })
	witness.Confront.Handle(h.Server, h.confront)
	h.Pool.Hear(h.Server)
	deliver.Handle(h.Server, func(ctx context.Context, e *envelope) (*wire.Empty, error) {
		n, back := h.node.Load(), wire.BackOf(ctx)
		n.post(func() { n.receive(e, back) })
		return nil, nil
	})
	askTerms.Handle(h.Server, func(_ context.Context, p *probe) (*wire.Empty, error) {
		h.node.Load().answerProbe(p)
		return nil, nil
	})
	tellTerms.Handle(h.Server, func(_ context.Context, p *probe) (*wire.Empty, error) {
		h.node.Load().probeAnswered(p)
		return nil, nil
	})
	sendChunk.Handle(h.Server, func(ctx context.Context, c *chunk) (*chunkReceipt, error) {
		return h.node.Load().receiveChunk(ctx, c)
	})
	askDigest.Handle(h.Server, func(_ context.Context, r *digestRequest) (*digest, error) {
		return h.node.Load().lastDigest(r), nil
	})
	orderFound.Handle(h.Server, func(ctx context.Context, r *foundRequest) (*wire.Empty, error) {
		return nil, h.Found(ctx, witness.Founding(r.Founding))
	})
	orderRestore.Handle(h.Server, func(ctx context.Context, r *restoreRequest) (*wire.Empty, error) {
		if r.Roster == nil || len(r.Roster.Placement) != len(h.Founding.Placement) {
			return nil, fmt.Errorf("the roster is not of this filesystem: %w", syscall.EINVAL)
		}
		return nil, h.obey(ctx, &order{restore: r})
	})
	orderTakeOver.Handle(h.Server, func(ctx context.Context, r *takeOverRequest) (*wire.Empty, error) { return nil, h.takeOver(ctx, r) })
	askEndings.Handle(h.Server, func(ctx context.Context, _ *wire.Empty) (*endings, error) {
		return h.node.Load().endings(ctx)
	})
}

// Adopt makes a committed roster this server's, and soon every other's, unless it has a newer one.
func (h *Host) Adopt(r *roster.Roster) {
	n := h.node.Load()
	n.post(func() { n.adopt(r) })
}

// Roster returns the newest roster that this server has heard of.
func (h *Host) Roster(ctx context.Context) (*roster.Roster, error) {
	n := h.node.Load()
	return ask(ctx, n, func() *roster.Roster { return n.roster })
}

// Cramped reports whether a disk that holds p is nearly full.
func (h *Host) Cramped(p paddock.Partition) bool { return h.node.Load().slots[p].cramped.Load() }

// Status returns this server's view of the store.
func (h *Host) Status(ctx context.Context) (status *Status, err error) {
	n := h.node.Load()
	return ask(ctx, n, n.status)
}
