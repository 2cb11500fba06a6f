package main

import (
	"cmp"

	"github.com/spf13/cobra"

	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/net/credential"
	"github.com/paddockfs/paddock/internal/net/wire"
)

func newBlockCommand() *cobra.Command {
	var (
		s           server
		domain      string
		capacity    byteCount
		rebuildRate = byteCount(block.DefaultMergeBytesPerSecond)
		verifyRate  = byteCount(block.DefaultVerifyBytesPerSecond)
	)
	command := &cobra.Command{
		Use:   "block --dir DIR --name NAME",
		Short: "Run a block server",
		Long: `Block runs in the foreground until SIGTERM. It keeps file data in a sparse file or on a whole block
device, which must be blank the first time. To add a server, issue it a credential and give it --addr.`,
		Example: `  paddock block --dir /etc/paddock --name block1 --data /dev/nvme1n1
  paddock block --dir /etc/paddock --name block4 --data /srv/paddock --addr b4:7410 --domain rack2`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx := command.Context()
			return s.run(ctx, cluster.RoleBlock, func(self cluster.Server, network wire.Network) error {
				disk, err := block.OpenFile(s.data)
				if err != nil {
					return err
				}
				defer disk.Close()
				s.network.Completion = &credential.RunRegister{}
				return block.Run(ctx, block.Config{
					Name: self.Name, Addr: self.Addr, Domain: cmp.Or(domain, self.Domain), Filesystem: s.config.Filesystem,
					Meta: s.config.MetaAddrs(), Network: network, Disk: disk,
					CapacityBytes: uint64(capacity), MergeBytesPerSecond: int(rebuildRate), VerifyBytesPerSecond: int(verifyRate),
					Log: s.log, Metrics: s.metrics, Prepare: s.prepare,
				})
			})
		},
	}
	s.addFlags(command, "keep file data in this directory or block device, at `PATH`")
	command.Flags().StringVar(&domain, "domain", "", "its failure domain, such as a rack (default its host); copies go to different ones")
	command.Flags().Var(&capacity, "capacity", "hold no more than this (default all of the disk)")
	command.Flags().Var(&rebuildRate, "rebuild-rate", "how much to copy from other servers each second, and to let them copy, for rebuilds, drains and compaction")
	command.Flags().Var(&verifyRate, "verify-rate", "how much of its own data to read each second, at most, to find rot")
	command.AddCommand(newBlockDrainCommand(), newBlockRemoveCommand())
	return command
}
