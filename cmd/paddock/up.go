package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/mount"
	"github.com/paddockfs/paddock/internal/net/credential"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	maxLocalServers = 64
	// upTimeout is generous because servers may have a long log to replay.
	upTimeout = 3 * time.Minute
)

type up struct {
	target              target
	shape               shapeFlags
	meta, block, mounts int
	detach, pprof       bool
	cacheSize           byteCount
	onFence             onFence
	changed             func(flag string) bool
}

func newUpCommand() *cobra.Command {
	var u up
	command := &cobra.Command{
		Use:   "up --dir DIR",
		Short: "Make or start a whole cluster on this machine",
		Long: `Up makes a filesystem if DIR is new or empty, and otherwise starts the one that is there.
Each node is a process, which DIR/cluster.json describes. The mounts are in DIR/mnt, and the
logs in DIR/logs. A node that dies is not restarted; running up again starts those that are missing.`,
		Example: `  paddock up --dir /tmp/farm --detach
  echo hello > /tmp/farm/mnt/mount1/greeting
  cat /tmp/farm/mnt/mount2/greeting`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return u.run(command.Context()) },
	}
	flags := command.Flags()
	u.changed = flags.Changed
	u.target.addPlaceFlags(command)
	flags.IntVar(&u.meta, "meta", 3, "how many metadata servers")
	flags.IntVar(&u.block, "block", 3, "how many block servers")
	flags.IntVar(&u.mounts, "mounts", 4, "how many mounts; a cluster that was up before keeps its number")
	u.shape.addFlags(command, 4)
	u.onFence.addFlag(command)
	flags.Var(&u.cacheSize, "cache-size", "give each mount a cache of this size on disk, in DIR/cache")
	flags.BoolVar(&u.detach, "detach", false, "return once every mount is usable, and leave the cluster running")
	flags.BoolVar(&u.pprof, "pprof", false, "serve /debug/pprof beside every node's metrics")
	return command
}

func (u *up) run(ctx context.Context) error {
	config, err := u.start(ctx)
	if err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Up: %d metadata servers, %d block servers, and %d mounts in %s.\n", len(config.Meta), len(config.Block), u.mounts, filepath.Join(config.Dir(), "mnt"))
	if u.detach {
		return nil
	}
	fmt.Fprintln(os.Stderr, "Press Ctrl-C to stop.")
	for slices.ContainsFunc(config.Nodes, func(n cluster.Node) bool { return n.Pid() != 0 }) {
		if !wait.For(ctx, 500*time.Millisecond) {
			return cluster.StopAll(config.Residents())
		}
	}
	return nil
}

func (u *up) start(ctx context.Context) (*cluster.Config, error) {
	path, err := u.target.path()
	if err != nil {
		return nil, err
	}
	config, isNew, err := u.describe(path)
	if err != nil {
		return nil, err
	}
	if u.mounts > 0 {
		if err := mount.CheckMachine(true); err != nil {
			return nil, fmt.Errorf("%w; --mounts 0 starts only the servers", err)
		}
	}
	unlock, err := cluster.LockDir(config.Dir())
	if err != nil {
		return nil, err
	}
	defer unlock()
	if isNew {
		if err := cluster.Init(config); err != nil {
			return nil, err
		}
	}
	missing, err := u.plan(config)
	if err != nil {
		return nil, err
	}
	if err := u.launch(ctx, missing, isNew); err != nil {
		return nil, errors.Join(err, cluster.StopAll(missing))
	}
	return config, nil
}

// describe returns the filesystem at path, or else the one that the flags ask for. It writes nothing.
func (u *up) describe(path string) (config *cluster.Config, isNew bool, err error) {
	if u.mounts < 0 || min(u.meta, u.block) < 1 || max(u.meta, u.block) > maxLocalServers {
		return nil, false, usagef("--meta and --block must be from 1 to %d, and --mounts at least 0", maxLocalServers)
	}
	if err := checkCacheSize(u.cacheSize); err != nil && u.cacheSize != 0 {
		return nil, false, err
	}
	if config, err = cluster.Load(path); err == nil {
		return config, false, u.adopt(config)
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return nil, false, err
	}
	if config, err = cluster.NewLocal(path, u.meta, u.block); err != nil {
		return nil, false, err
	}
	return config, true, u.shape.apply(config)
}

// adopt reconciles the flags with a filesystem that exists.
func (u *up) adopt(config *cluster.Config) error {
	if err := config.CheckServersAreHere(); err != nil {
		return fmt.Errorf("%w; \"paddock up\" would start a double of it, so start each server on its own host", err)
	}
	for _, fixed := range []struct {
		flag       string
		given, has int
	}{
		{"meta", u.meta, len(config.Meta)},
		{"block", u.block, len(config.Block)},
		{"partitions", u.shape.partitions, config.Partitions},
		{"replicas", u.shape.replicas, config.Replicas},
		{"sets", u.shape.sets, len(config.Sets)},
		{"copies", u.shape.copies, config.Copies},
	} {
		if u.changed(fixed.flag) && fixed.given != fixed.has {
			return fmt.Errorf("the filesystem in %s was made with --%s %d; leave that flag out, or choose a new directory", config.Dir(), fixed.flag, fixed.has)
		}
	}
	if !u.changed("mounts") && len(config.Nodes) > 0 {
		u.mounts = len(cluster.WithRole(config.Nodes, cluster.RoleMount))
	}
	if !u.changed("on-fence") && config.MountsResume() {
		u.onFence = resume
	}
	if u.changed("lease") {
		config.Lease.Duration = u.shape.lease
	}
	if err := config.Validate(); err != nil {
		return usageError{err}
	}
	return nil
}

// plan saves the list of nodes, and returns those that have to be started.
func (u *up) plan(config *cluster.Config) (missing []cluster.Node, err error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	if err := config.Plan(program, u.mounts); err != nil {
		return nil, err
	}
	if u.onFence == resume {
		config.PlanResuming()
	}
	if u.cacheSize != 0 {
		config.PlanDiskCaches(uint64(u.cacheSize))
	}
	if u.pprof {
		if err := config.PlanProfiling(); err != nil {
			return nil, err
		}
	}
	missing = cluster.Stopped(config.Nodes)
	unwanted := slices.DeleteFunc(cluster.WithRole(config.Residents(), cluster.RoleMount), func(resident cluster.Node) bool {
		return slices.ContainsFunc(config.Nodes, func(n cluster.Node) bool { return n.Name == resident.Name })
	})
	if len(missing) == 0 || len(cluster.Stopped(unwanted)) < len(unwanted) {
		return nil, fmt.Errorf("%s is already up; stop it first with \"paddock down --dir %[1]s\"", config.Dir())
	}
	if err := cluster.StopAll(unwanted); err != nil { // which only clears their dead mount points
		return nil, err
	}
	return missing, config.Save()
}

// launch starts the servers, waits until they can serve, and starts the mounts.
func (u *up) launch(ctx context.Context, nodes []cluster.Node, isNew bool) error {
	ctx, cancel := context.WithTimeoutCause(ctx, upTimeout, fmt.Errorf("not ready after %v", upTimeout))
	defer cancel()
	servers := cluster.WithRole(nodes, cluster.RoleMeta, cluster.RoleBlock)
	if err := cluster.StartAll(ctx, servers); err != nil {
		return err
	}
	if err := u.awaitService(ctx, servers, isNew); err != nil {
		return err
	}
	return cluster.StartAll(ctx, cluster.WithRole(nodes, cluster.RoleMount))
}

// awaitService also waits for a new filesystem's servers to catch up, which takes a moment. In an old one it can take hours.
func (u *up) awaitService(ctx context.Context, started []cluster.Node, isNew bool) error {
	console, err := u.target.open()
	if err != nil {
		return err
	}
	defer console.close()
	if isNew {
		if err := format(ctx, console); err != nil {
			return err
		}
	}
	for {
		if dead := cluster.Stopped(started); len(dead) > 0 {
			return fmt.Errorf("%s stopped: %w", dead[0].Name, cluster.LastWords(dead[0].Log))
		}
		status := console.survey(ctx)
		if status.serves(started, isNew) {
			return u.admitMounts(ctx, console)
		}
		if !isNew && status.awaitsOrder() {
			return errors.New(status.Problems[0])
		}
		if slices.ContainsFunc(status.Servers, func(s serverStatus) bool { return s.Role == cluster.RoleMeta && !s.Up }) {
			if all := console.spreadNotedRevocations(ctx); len(all) >= len(console.config.Meta) && all.isStuck() {
				return errors.New(credential.Incomplete)
			}
		}
		if !wait.For(ctx, 20*time.Millisecond) {
			return fmt.Errorf("%w: %s", context.Cause(ctx), status.Problems[0])
		}
	}
}

// admitMounts matters only to servers that were restored, or have lost their notes.
func (u *up) admitMounts(ctx context.Context, c *console) error {
	if !c.spreadNotedRevocations(ctx).awaitAuthority() {
		return nil
	}
	if u.mounts > 0 {
		return errors.New(credential.Incomplete)
	}
	warnOfIncompleteRevocations()
	return nil
}

func (s *status) serves(started []cluster.Node, isNew bool) bool {
	awaited := func(s serverStatus) bool {
		return (!s.Up || isNew && s.CatchingUp) && slices.ContainsFunc(started, func(n cluster.Node) bool { return n.Name == s.Name })
	}
	return len(s.leaderless()) == 0 && !slices.ContainsFunc(s.Servers, awaited)
}
