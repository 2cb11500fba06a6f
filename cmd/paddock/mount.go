package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/client/diskcache"
	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/lease"
	"github.com/paddockfs/paddock/internal/mount"
	"github.com/paddockfs/paddock/internal/mount/mountpoint"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// mountComparePeriod is how often a mount asks which servers have been revoked.
	mountComparePeriod = 5 * time.Minute
	// farewellTimeout bounds the wait, at the end, to publish what is buffered and give the epoch back.
	farewellTimeout = 8 * time.Second
	// handoverTimeout is how long the last process of a mount that was just unmounted may keep what the next one needs.
	handoverTimeout = farewellTimeout + 7*time.Second
	// File data has one part in bufferShare of the memory, since each of its copies is encoded apart.
	bufferShare = 4
	// The kernel's reads have one part in requestShare, and so have its writes. A long call takes as much again.
	requestShare        = 8
	minMountMemoryBytes = 128 << 20
)

var kernelOptions = []string{"ro", "suid", "nosuid", "dev", "nodev", "noexec", "nosymfollow", "allow_other"}

type mounter struct {
	node
	wait, patience time.Duration
	memory         byteCount
	cacheDir       string
	cacheSize      byteCount
	source         string
	options        []string
	noCache        bool
	setsid         bool
	supervised     bool
	linger         bool
	onFence        onFence

	note        *mountpoint.Note
	placeholder *mount.Placeholder // nil unless this process has mounted one
	announced   bool
}

func newMountCommand() *cobra.Command {
	m := mounter{memory: bufferShare * client.DefaultBufferBytes}
	command := &cobra.Command{
		Use:   "mount --dir DIR MOUNTPOINT",
		Short: "Mount the filesystem",
		Long: `Mount runs in the foreground until SIGTERM or until it is unmounted. Only root can make a mount,
and it serves every user. With this program linked as /sbin/mount.paddock, "mount -t paddock" and fstab
work too: the source is DIR or FILE, and these flags are the options.`,
		Example: `  paddock mount --dir /etc/paddock /mnt/farm
  mount -t paddock -o name=render042,ro /etc/paddock /mnt/farm`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error { return m.run(command.Context(), args[0]) },
	}
	flags := command.Flags()
	flags.StringVar(&m.name, "name", "", "the mount's own `NAME`, for status and fence (default HOST:MOUNTPOINT)")
	flags.StringSliceVarP(&m.options, "options", "o", nil, "for the kernel, as in mount(8): "+strings.Join(kernelOptions, ", "))
	flags.DurationVar(&m.wait, "wait", 15*time.Second, "how long to wait for the servers at the start; 0 is for ever")
	flags.DurationVar(&m.patience, "patience", client.DefaultPatience, "how long a call waits for servers before it fails")
	flags.Var(&m.memory, "memory", "the most that the process should take; a quarter is for file data on its way in or out, and a quarter for inputs that are read again")
	flags.BoolVar(&m.noCache, "no-cache", false, "ask a server at every call, so that no answer rests on the rate of a clock")
	flags.StringVar(&m.cacheDir, "cache-dir", "", "keep the bytes of inputs in this `DIR` on the node's own disk, for later mounts too")
	flags.Var(&m.cacheSize, "cache-size", "the most that --cache-dir may hold")
	command.MarkFlagsRequiredTogether("cache-dir", "cache-size")
	flags.BoolVar(&m.supervised, "supervised", false, "for a mount that is restarted automatically: stay held if the last process was fenced, and never leave the mount point bare")
	flags.BoolVar(&m.linger, "linger", false, "once --wait is over, report success and go on waiting behind a placeholder")
	flags.MarkHidden("linger")
	flags.StringVar(&m.source, "source", "", "what the mount table shows as the device")
	flags.MarkHidden("source")
	flags.BoolVar(&m.setsid, "setsid", false, "leave the caller's process group and terminal once mounted")
	flags.MarkHidden("setsid")
	m.onFence.addFlag(command)
	m.addFlags(command)
	return command
}

func (m *mounter) run(ctx context.Context, point string) (err error) {
	if m.memory < minMountMemoryBytes {
		return usagef("--memory must be at least %d MiB", minMountMemoryBytes>>20)
	}
	tuneMount(int64(m.memory))
	survive(syscall.SIGPIPE) // whatever reads the log may end first, as after a hangup
	if m.mountpoint, err = filepath.Abs(point); err != nil {
		return err
	}
	if err := m.prepare(); err != nil {
		return err
	}
	disk, err := m.openDisk(ctx)
	if err != nil {
		return err
	}
	defer disk.Close()
	c, err := m.joinInPlace(ctx)
	if err != nil {
		if ctx.Err() != nil || errors.Is(err, errUnmounted) {
			err = nil // told to stop before there was anything to stop
		}
		return errors.Join(err, m.removePlaceholder(err))
	}
	c.UseDisk(disk)
	go m.network.Keep(ctx, m.config.MetaAddrs(), mountComparePeriod)
	if m.metrics != nil {
		m.metrics.MustRegister(mount.Metrics()...)
	}
	err = mount.Run(ctx, c, mount.Config{Mountpoint: m.mountpoint, Source: m.source, Options: m.options, Note: m.note, Supervised: m.supervised,
		WasBare: m.placeholder != nil, RequestBytes: int64(m.memory) / requestShare, Ready: m.announce, Log: m.log})
	return errors.Join(err, m.leave(ctx, c, err), m.removePlaceholder(err))
}

// leave publishes what the client holds and gives its epoch back, unless the outcome of mount.Run forbids that.
func (m *mounter) leave(ctx context.Context, c *client.Client, outcome error) error {
	farewell, cancel := context.WithTimeout(context.WithoutCancel(ctx), farewellTimeout)
	defer cancel()
	if errors.Is(outcome, mount.ErrPagesLeft) {
		defer c.Abandon()
		return c.FlushAll(farewell)
	}
	left, _ := c.LeaseLeft()
	stands := time.Now().Add(left)
	err := c.Close(farewell)
	unfenced := err == nil && time.Now().Before(stands)
	if m.note.End(unfenced); unfenced && outcome == nil && !m.supervised {
		m.note.Remove()
	}
	if err != nil && !errors.Is(err, client.ErrUnpublished) {
		m.log.Warn("could not take leave of the servers; they will fence this mount when its lease ends", "err", err)
		return nil
	}
	return err
}

// removePlaceholder leaves the mount point as this process found it, unless a supervisor or a caller that was told of success expects a mount there.
func (m *mounter) removePlaceholder(failure error) error {
	if m.placeholder == nil || m.supervised || m.announced && failure != nil {
		return nil
	}
	return m.placeholder.Remove()
}

// outlast repeats a try for as long as the error says that a process which may be ending is in the way.
func outlast[T any](ctx context.Context, inTheWay error, try func() (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	for {
		if got, err := try(); !errors.Is(err, inTheWay) || !wait.For(ctx, 20*time.Millisecond) {
			return got, err
		}
	}
}

// openDisk returns nil if no cache on disk was asked for.
func (m *mounter) openDisk(ctx context.Context) (*diskcache.Cache, error) {
	if m.cacheDir == "" && m.cacheSize == 0 {
		return nil, nil
	}
	if err := checkCacheSize(m.cacheSize); err != nil {
		return nil, err
	}
	dir, err := filepath.Abs(m.cacheDir)
	if err != nil || m.cacheDir == "" || strings.HasPrefix(dir+"/", m.mountpoint+"/") {
		return nil, usagef("--cache-dir must be a directory outside the mount")
	}
	disk, err := outlast(ctx, diskcache.ErrInUse, func() (*diskcache.Cache, error) { return diskcache.Open(dir, int64(m.cacheSize), m.log) })
	if err != nil {
		return nil, fmt.Errorf("--cache-dir: %w", err)
	}
	return disk, nil
}

func checkCacheSize(size byteCount) error {
	if size < diskcache.MinBytes {
		return usagef("--cache-size must be at least %d MiB", diskcache.MinBytes>>20)
	}
	return nil
}

// announce tells whoever started this process that calls at the mount point reach the filesystem, or wait for it.
func (m *mounter) announce() {
	if m.announced {
		return
	}
	m.announced = true
	if m.setsid {
		if _, err := syscall.Setsid(); err != nil {
			m.log.Warn("could not leave the caller's process group, so its signals will reach this mount", "err", err)
		}
	}
	m.ready()
}

// prepare finds every local reason not to mount. Joining comes after, since it fences any mount of the same name.
func (m *mounter) prepare() (err error) {
	for _, option := range m.options {
		if !slices.Contains(kernelOptions, option) {
			return usagef("%q is not an option", option)
		}
	}
	if err := mount.CheckMachine(false); err != nil { // before the credential, which only root may be able to read
		return err
	}
	if m.config, err = m.load(); err != nil {
		return err
	}
	host, _ := os.Hostname()
	m.name = cmp.Or(m.name, host+":"+m.mountpoint)
	m.handover = handoverTimeout
	if err := m.start(cluster.MountName); err != nil {
		return err
	}
	m.network.Label = m.name
	if m.network.Credential().ReadOnly {
		m.options = append(m.options, "ro")
	}
	if err := mount.CheckMachine(!slices.Contains(m.options, "ro")); err != nil {
		return err
	}
	m.note = mountpoint.NewNote(m.mountpoint, m.config.Filesystem, m.name)
	return mountpoint.Check(m.mountpoint, m.note.HasEnded)
}

var errUnmounted = errors.New("the placeholder was unmounted")

// joinInPlace is join, and keeps the mount point from being bare if nobody is waiting for the outcome.
func (m *mounter) joinInPlace(ctx context.Context) (c *client.Client, err error) {
	var overdue <-chan time.Time
	ctx, callOff := context.WithCancelCause(ctx)
	defer callOff(nil)
	if m.linger {
		overdue = time.After(m.wait)
	} else if m.wait > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, m.wait)
		defer cancel()
	}
	var unmounted <-chan struct{}
	hold := func() (err error) {
		if m.placeholder, err = mount.HoldPlace(m.mountpoint, m.source); m.placeholder != nil {
			unmounted = m.placeholder.Unmounted
		}
		return err
	}
	if m.supervised || m.wait == 0 {
		if err := hold(); err != nil {
			return nil, err
		}
	}
	joined := make(chan struct{})
	go func() {
		defer close(joined)
		c, err = m.join(ctx)
	}()
	for {
		select {
		case <-joined:
			if cause := context.Cause(ctx); err != nil && errors.Is(ctx.Err(), context.Canceled) {
				err = cause
			}
			return c, err
		case <-unmounted:
			callOff(errUnmounted)
			unmounted = nil
		case <-overdue:
			m.log.Warn("the servers have not let this mount join yet, so calls at its mount point wait")
			if m.placeholder == nil {
				if err := hold(); err != nil {
					callOff(err)
					continue
				}
			}
			m.announce()
		}
	}
}

func (m *mounter) join(ctx context.Context) (_ *client.Client, err error) {
	var last *lease.Predecessor
	if m.supervised && m.onFence != resume {
		if last, err = outlast(ctx, mountpoint.ErrRunning, m.note.Inherit); err != nil {
			return nil, fmt.Errorf("%s: %w", m.mountpoint, err)
		}
	}
	if err := m.awaitServers(ctx); err != nil {
		return nil, cmp.Or(m.checkExpiry(m.config, cluster.MountName, m.network), err)
	}
	c, err := client.Start(ctx, client.Config{
		Name: m.name, Meta: m.config.MetaAddrs(), Network: m.network, Patience: m.patience, BufferBytes: int64(m.memory) / bufferShare,
		NoCache: m.noCache, Resume: m.onFence == resume, Succeeds: last, OnEpoch: m.note.SetEpoch, Notes: mount.NotesOfLosses(m.note, m.log),
		Log: m.log, Metrics: m.metrics,
	})
	switch {
	case errors.Is(err, paddock.ErrOffline):
		return nil, fmt.Errorf("%w; mount it when \"paddock fsck\" has finished", err)
	case errors.Is(err, paddock.ErrFenced) && last != nil:
		return nil, fmt.Errorf("this node was fenced, and its servers are too old to let it start held (%w); end its tasks, and mount it once without --supervised", err)
	case paddock.Transient(err):
		return nil, fmt.Errorf("the servers gave no epoch (%w); \"paddock status\" says why", err)
	}
	return c, err
}

// awaitServers tells servers that are not there yet from ones that will never have us.
func (m *mounter) awaitServers(ctx context.Context) error {
	pool := wire.NewPool(m.network)
	defer pool.Close()
	_, err := reach(ctx, m.config, pool)
	if err != nil && !refusal(err) && (m.wait == 0 || m.linger) {
		m.log.Info("waiting for the metadata servers", "addrs", m.config.MetaAddrs(), "why", err)
	}
	for err != nil && !refusal(err) {
		if !wait.For(ctx, 200*time.Millisecond) {
			return err
		}
		if _, again := reach(ctx, m.config, pool); again == nil || ctx.Err() == nil {
			err = again
		}
	}
	return err
}
