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
	// File data has one part in bufferShare of the memory, since each of its copies is encoded apart.
	bufferShare         = 4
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
	onFence        onFence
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
	flags.StringVar(&m.source, "source", "", "what the mount table shows as the device")
	flags.MarkHidden("source")
	flags.BoolVar(&m.setsid, "setsid", false, "leave the caller's process group and terminal once mounted")
	flags.MarkHidden("setsid")
	m.onFence.addFlag(command)
	m.addFlags(command)
	return command
}

func (m *mounter) run(ctx context.Context, mountpoint string) (err error) {
	if m.memory < minMountMemoryBytes {
		return usagef("--memory must be at least %d MiB", minMountMemoryBytes>>20)
	}
	tuneMount(int64(m.memory))
	survive(syscall.SIGPIPE) // whatever reads the log may end first, as after a hangup
	if m.mountpoint, err = filepath.Abs(mountpoint); err != nil {
		return err
	}
	if err := m.prepare(); err != nil {
		return err
	}
	disk, err := m.openDisk()
	if err != nil {
		return err
	}
	defer disk.Close()
	c, err := m.join(ctx)
	if err != nil {
		if ctx.Err() != nil {
			return nil // told to stop before there was anything to stop
		}
		return err
	}
	c.UseDisk(disk)
	go m.network.Keep(ctx, m.config.MetaAddrs(), mountComparePeriod)
	if m.metrics != nil {
		m.metrics.MustRegister(mount.Metrics()...)
	}
	err = mount.Run(ctx, c, mount.Config{Mountpoint: m.mountpoint, Source: m.source, Options: m.options, Ready: m.mounted, Log: m.log})
	farewell, cancel := context.WithTimeout(context.WithoutCancel(ctx), farewellTimeout)
	defer cancel()
	if errors.Is(err, mount.ErrPagesLeft) {
		defer c.Abandon()
		return errors.Join(err, c.FlushAll(farewell))
	}
	closeErr := c.Close(farewell)
	if errors.Is(closeErr, client.ErrUnpublished) {
		return errors.Join(err, closeErr)
	}
	if closeErr != nil {
		m.log.Warn("could not take leave of the servers; they will fence this mount when its lease ends", "err", closeErr)
	}
	return err
}

// openDisk returns nil if no cache on disk was asked for.
func (m *mounter) openDisk() (*diskcache.Cache, error) {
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
	disk, err := diskcache.Open(dir, int64(m.cacheSize), m.log)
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

func (m *mounter) mounted() {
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
	return mountpoint.Prepare(m.mountpoint)
}

func (m *mounter) join(ctx context.Context) (*client.Client, error) {
	if m.wait > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, m.wait)
		defer cancel()
	}
	if err := m.awaitServers(ctx); err != nil {
		return nil, cmp.Or(m.checkExpiry(m.config, cluster.MountName, m.network), err)
	}
	c, err := client.Start(ctx, client.Config{
		Name: m.name, Meta: m.config.MetaAddrs(), Network: m.network, Patience: m.patience, BufferBytes: int64(m.memory) / bufferShare,
		NoCache: m.noCache, Resume: m.onFence == resume, Log: m.log, Metrics: m.metrics,
	})
	switch {
	case errors.Is(err, paddock.ErrOffline):
		return nil, fmt.Errorf("%w; mount it when \"paddock fsck\" has finished", err)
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
	if err != nil && !refusal(err) && m.wait == 0 {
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
