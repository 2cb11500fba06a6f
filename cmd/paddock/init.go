package main

import (
	"fmt"
	"math"
	"net"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/paddockfs/paddock/internal/cluster"
)

func newInitCommand() *cobra.Command {
	var (
		target      target
		shape       shapeFlags
		meta, block []string
	)
	command := &cobra.Command{
		Use:   "init --dir DIR --meta [NAME=]HOST:PORT[@DOMAIN],... --block [NAME=]HOST:PORT[@DOMAIN],...",
		Short: "Describe a new filesystem's servers, and make its credentials",
		Long: `Init writes DIR/cluster.json, a certificate authority, and a credential for each server, for
mounts and for administrators. Give every host cluster.json and its own credential, and keep
the authority to yourself. Copies of data go to different DOMAINs, such as racks. A server's
domain is its HOST unless it is given one.`,
		Example: `  paddock init --dir farm --meta m1:7400,m2:7400,m3:7400,m4:7400,m5:7400 --block b1:7410,b2:7410,b3:7410
  paddock init --dir farm --meta solo=m1:7400 --block b1:7410@rack1,b2:7410@rack1,b3:7410@rack2`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) (err error) {
			config := &cluster.Config{Meta: parseServers(cluster.RoleMeta, meta), Block: parseServers(cluster.RoleBlock, block)}
			if config.Path, err = target.path(); err != nil {
				return err
			}
			if err := shape.apply(config); err != nil {
				return err
			}
			if err := checkDomains(config); err != nil {
				return usageError{err}
			}
			if err := cluster.Init(config); err != nil {
				return err
			}
			describeNextSteps(config)
			for _, warning := range layoutWarnings(config) {
				fmt.Fprintln(os.Stderr, "\nWarning:", warning)
			}
			return nil
		},
	}
	target.addPlaceFlags(command)
	command.Flags().StringSliceVar(&meta, "meta", nil, "the metadata `SERVERS`; a farm has 5, and 3 outlast one failure")
	command.Flags().StringSliceVar(&block, "block", nil, "the block `SERVERS`")
	shape.addFlags(command, 16)
	return command
}

// parseServers reads a list of [NAME=]HOST:PORT[@DOMAIN].
func parseServers(role string, list []string) (servers []cluster.Server) {
	for i, text := range list {
		server := cluster.Server{Name: fmt.Sprint(role, i+1)}
		if name, rest, named := strings.Cut(text, "="); named {
			server.Name, text = name, rest
		}
		server.Addr, server.Domain, _ = strings.Cut(text, "@")
		server.Metrics = metricsAddrOf(server.Addr)
		servers = append(servers, server)
	}
	return servers
}

// metricsAddrOf puts a server's metrics 2000 ports above it, if there is room.
func metricsAddrOf(addr string) string {
	host, port, _ := net.SplitHostPort(addr)
	number, err := strconv.Atoi(port)
	if number += 2000; err != nil || number > math.MaxUint16 {
		return ""
	}
	return net.JoinHostPort(host, strconv.Itoa(number))
}

func describeNextSteps(config *cluster.Config) {
	fmt.Fprintf(os.Stderr, "Made filesystem %s in %s.\nGive each host %s and its own file from credentials/, and run there:\n\n",
		config.Filesystem, config.Dir(), cluster.ConfigName)
	for _, s := range config.Meta {
		fmt.Fprintf(os.Stderr, "  paddock meta  --dir DIR --name %s --data PATH   # on %s\n", s.Name, s.Addr)
	}
	for _, s := range config.Block {
		fmt.Fprintf(os.Stderr, "  paddock block --dir DIR --name %s --data PATH   # on %s\n", s.Name, s.Addr)
	}
	fmt.Fprintln(os.Stderr, "  paddock format --dir DIR   # once, here")
	fmt.Fprintln(os.Stderr, "  paddock mount --dir DIR MOUNTPOINT   # on every render node")
	fmt.Fprintln(os.Stderr, "  paddock status --dir DIR   # wherever credentials/admin.pem is")
}

// shapeFlags are the choices that init and up share.
type shapeFlags struct {
	partitions, replicas, copies int
	sets                         int
	lease                        time.Duration
	command                      *cobra.Command
}

func (s *shapeFlags) addFlags(command *cobra.Command, partitions int) {
	s.command = command
	command.Flags().IntVar(&s.partitions, "partitions", partitions, "Raft groups that share the metadata; fixed for good")
	command.Flags().IntVar(&s.replicas, "replicas", 0, "metadata servers that hold each partition (default enough to outlast the loss of any minority)")
	command.Flags().IntVar(&s.sets, "sets", 0, "divide the metadata among `N` fixed sets of five servers, or of --replicas, if one server cannot hold it all")
	command.Flags().IntVar(&s.copies, "copies", 2, "block servers that hold each byte")
	command.Flags().DurationVar(&s.lease, "lease", 10*time.Second, "how long a mount may be silent before it is fenced")
}

// apply completes the description of a new filesystem, which lists its servers already.
func (s *shapeFlags) apply(config *cluster.Config) error {
	config.Partitions, config.Replicas, config.Copies, config.Lease.Duration = s.partitions, s.replicas, s.copies, s.lease
	if s.command.Flags().Changed("sets") {
		if err := s.applySets(config); err != nil {
			return usageError{err}
		}
	} else if !s.command.Flags().Changed("replicas") {
		config.Replicas, config.ReplicasGrow = defaultReplicas(len(config.Meta)), true
	}
	if !s.command.Flags().Changed("copies") {
		config.Copies = min(len(config.Block), s.copies)
	}
	if err := config.Validate(); err != nil {
		return usageError{err}
	}
	return nil
}

// applySets rounds the default number of partitions up, so that each server of a set leads as many.
func (s *shapeFlags) applySets(config *cluster.Config) (err error) {
	if !s.command.Flags().Changed("replicas") {
		config.Replicas = farmReplicas
	}
	if config.Sets, err = chooseSets(config.Meta, s.sets, config.Replicas); err != nil {
		return err
	}
	if servers := s.sets * config.Replicas; !s.command.Flags().Changed("partitions") {
		config.Partitions = (s.partitions + servers - 1) / servers * servers
	}
	return nil
}
