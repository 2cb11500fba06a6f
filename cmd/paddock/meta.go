package main

import (
	"context"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/meta"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store"
	"github.com/paddockfs/paddock/internal/store/disk"
)

// The first few block servers are witnesses to the metadata servers' disks. So are those that spreadWitnesses chooses.
const maxBlockWitnesses = 5

func blockWitnesses(config *cluster.Config) (addrs []string) {
	for _, s := range config.Block[:min(len(config.Block), maxBlockWitnesses)] {
		addrs = append(addrs, s.Addr)
	}
	return addrs
}

func newMetaCommand() *cobra.Command {
	var (
		s      server
		grace  time.Duration
		memory = byteCount(store.DefaultMemoryBytes)
	)
	command := &cobra.Command{
		Use:     "meta --dir DIR --name NAME",
		Short:   "Run a metadata server",
		Long:    "Meta runs in the foreground until SIGTERM. Servers may start in any order; each waits for its peers.",
		Example: "  paddock meta --dir /etc/paddock --name meta1 --data /var/lib/paddock/meta1 --memory 16GiB",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx := command.Context()
			s.mostBytes = 2 * int64(memory)
			return s.run(ctx, cluster.RoleMeta, func(self cluster.Server, network wire.Network) error {
				peers := newPeerFile(s.data)
				s.network.Addr, s.network.Forgets = self.Addr, s.forgets
				s.network.Discover = func(ctx context.Context, other *wire.Client) ([]string, error) {
					return peers.note(s.discover(ctx, other))
				}
				config := meta.Config{
					Name: self.Name, Addr: self.Addr, Filesystem: s.config.Filesystem, Sets: s.config.Sets,
					Partitions: s.config.Partitions, Replicas: s.config.Replicas, ReplicasGrow: s.config.ReplicasGrow, Copies: s.config.Copies, Lease: s.config.Lease.Duration,
					Network: network, FS: vfs.Default, Dir: filepath.Join(s.data, "store"), MemoryBytes: int64(memory), Seed: rand.Uint64(),
					Log: s.log, Metrics: s.metrics, Prepare: s.prepare, Grace: grace, RootUID: s.config.RootUID, RootGID: s.config.RootGID,
					HighWater: store.HighWater(s.config.HighWater(self.Name)), NoteHighWater: s.noteHighWater, LastWrite: disk.File{FS: vfs.Default, Path: s.config.LastWritePath(self.Name)},
					Peers:       slices.DeleteFunc(peers.read(), func(addr string) bool { return addr == self.Addr }),
					TooFewHosts: len(byDomain(s.config.Block)) < s.config.Copies, DomainOf: metaDomainIn(s.config),
				}
				config.Opened = func(opened *store.Store) { s.network.Completion = storeRegister{opened} }
				for _, founder := range s.config.Meta {
					config.Founders = append(config.Founders, store.Member{Name: founder.Name, Addr: founder.Addr})
				}
				config.BlockServers = blockWitnesses(s.config)
				config.SpreadBlockServers, config.NearBlockServers = spreadWitnesses(s.config), blockServersNear(self, s.config)
				if s.metrics != nil {
					s.metrics.MustRegister(&healthCollector{console: newConsole(s.config, s.network)})
				}
				return meta.Run(ctx, config)
			})
		},
	}
	s.addFlags(command, "keep the store in this directory, at `PATH`")
	command.Flags().Var(&memory, "memory", "the size of the store's caches; the process may take twice as much")
	command.Flags().DurationVar(&grace, "rebuild-after", time.Minute, "how long a server may be down before its replicas or copies are made again elsewhere")
	command.AddCommand(newMetaAddCommand(), newMetaDrainCommand(), newMetaRemoveCommand(), newMetaVouchCommand(), newMetaSalvageCommand())
	return command
}

func (s *server) noteHighWater(note store.HighWater) error {
	return s.config.NoteHighWater(s.name, cluster.HighWater(note))
}
