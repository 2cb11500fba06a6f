package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/net/route"
)

func newInfoCommand() *cobra.Command {
	var (
		target target
		output output
	)
	command := &cobra.Command{
		Use:   "info --dir DIR PATH",
		Short: "Show where a file's metadata and bytes are",
		Long:  "PATH is in a mount on this machine, or else counts from the top of the filesystem.",
		Example: `  paddock info --dir /etc/paddock /mnt/farm/shots/010/beauty.0001.exr
  paddock info --dir /etc/paddock /shots/010/beauty.0001.exr --json`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			ctx, cancel := context.WithTimeout(command.Context(), time.Minute)
			defer cancel()
			console, err := target.connect(ctx)
			if err != nil {
				return err
			}
			defer console.close()
			info, err := console.info(ctx, args[0])
			if err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			return output.print(info, info.describe)
		},
	}
	target.addFlags(command)
	output.addFlags(command)
	return command
}

type fileInfo struct {
	Path      string          `json:"path"`
	Inode     paddock.Inode   `json:"inode"`
	Size      uint64          `json:"size"`
	Partition partitionStatus `json:"partition"`
	Extents   []extentInfo    `json:"extents"`
}

type extentInfo struct {
	Start   uint64          `json:"start"`
	Length  uint64          `json:"length"`
	Arena   paddock.ArenaID `json:"arena"`
	Offset  uint64          `json:"offset"`
	Servers []string        `json:"servers"`
}

func (c *console) info(ctx context.Context, name string) (*fileInfo, error) {
	inode, err := c.find(ctx, name)
	if err != nil {
		return nil, err
	}
	attr, err := route.Call(ctx, c.router, inode.Partition(), api.GetAttr, &api.InodeRequest{Inode: inode})
	if err != nil {
		return nil, err
	}
	status := c.survey(ctx)
	info := &fileInfo{c.paths(ctx, []paddock.Inode{inode})[0], inode, attr.Size, status.Partitions[inode.Partition()], []extentInfo{}}
	if attr.Mode&syscall.S_IFMT != syscall.S_IFREG {
		return info, nil
	}
	if err := c.addExtents(ctx, info); err != nil {
		return nil, err
	}
	return info, c.addServers(ctx, info, status)
}

func (c *console) find(ctx context.Context, name string) (paddock.Inode, error) {
	var host unix.Statfs_t
	if local, err := os.Stat(name); err == nil && unix.Statfs(name, &host) == nil && host.Type == unix.FUSE_SUPER_MAGIC {
		inode := paddock.Inode(local.Sys().(*syscall.Stat_t).Ino)
		if int(inode.Partition()) >= c.config.Partitions {
			return 0, fmt.Errorf("it is not in the filesystem that %s describes", c.config.Path)
		}
		return inode, nil
	}
	inode := paddock.Root
	for _, step := range strings.FieldsFunc(path.Clean("/"+name), func(r rune) bool { return r == '/' }) {
		attr, err := route.Call(ctx, c.router, inode.Partition(), api.Lookup, &api.LookupRequest{Dir: inode, Name: step})
		if err != nil {
			return 0, err
		}
		inode = attr.Inode
	}
	return inode, nil
}

// addExtents joins those that follow each other both in the file and in an arena.
func (c *console) addExtents(ctx context.Context, info *fileInfo) error {
	for from := uint64(0); from < info.Size; {
		page, err := route.Call(ctx, c.router, info.Inode.Partition(), api.Extents, &api.ExtentsRequest{Inode: info.Inode, From: from})
		if err != nil {
			return err
		}
		for _, e := range page.Extents {
			next := extentInfo{Start: e.Start, Length: uint64(e.Length), Arena: e.Piece.Arena, Offset: e.Piece.Offset + uint64(e.Skip)}
			if n := len(info.Extents); n > 0 && info.Extents[n-1].leadsTo(next) {
				info.Extents[n-1].Length += next.Length
			} else {
				info.Extents = append(info.Extents, next)
			}
		}
		from, info.Size = page.Through, page.Attr.Size
	}
	return nil
}

func (e extentInfo) leadsTo(next extentInfo) bool {
	return e.Arena == next.Arena && e.Start+e.Length == next.Start && e.Offset+e.Length == next.Offset
}

func (c *console) addServers(ctx context.Context, info *fileInfo, status *status) error {
	names := map[string]string{}
	for _, server := range status.Servers {
		names[server.Addr] = server.Name
	}
	copies := map[paddock.ArenaID][]string{}
	for i, e := range info.Extents {
		if copies[e.Arena] == nil {
			placement, err := route.Call(ctx, c.router, paddock.Control, api.Locate, &api.LocateRequest{Arena: e.Arena})
			if err != nil {
				return fmt.Errorf("arena %d: %w", e.Arena, err)
			}
			for _, addr := range placement.Addrs {
				copies[e.Arena] = append(copies[e.Arena], cmp.Or(names[addr], addr))
			}
		}
		info.Extents[i].Servers = copies[e.Arena]
	}
	return nil
}

func (info *fileInfo) describe(w io.Writer) {
	fmt.Fprintf(w, "%s is inode %d, of %d bytes.\n", printable(info.Path), info.Inode, info.Size)
	fmt.Fprintf(w, "Its metadata is in partition %d, on %s; %s leads.\n", info.Partition.ID, strings.Join(info.Partition.Replicas, ", "), cmp.Or(info.Partition.Leader, "none"))
	if len(info.Extents) == 0 {
		return
	}
	table := newTable(w, "\nSTART\tLENGTH\tARENA\tOFFSET\tSERVERS")
	defer table.Flush()
	for _, e := range info.Extents {
		fmt.Fprintf(table, "%d\t%d\t%d\t%d\t%s\n", e.Start, e.Length, e.Arena, e.Offset, strings.Join(e.Servers, ", "))
	}
}
