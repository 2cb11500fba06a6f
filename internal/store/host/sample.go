package host

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store/disk"
)

// A sample of a store comes from the last sampledRows of its range, which take a second or so to read.
const sampledRows = 1 << 20

// A Source is the metadata that a restore would go back to.
type Source struct {
	// Backup is nil if the disks are copies of stopped servers.
	Backup  *Manifest
	pool    *wire.Pool
	servers []survivor
}

// Partitions returns how many it has.
func (s Source) Partitions() int { return len(s.servers[0].Last) }

// Sample returns rows from all over a range of a partition's keys: all of them, or between count and twice as many.
func (s Source) Sample(ctx context.Context, p paddock.Partition, from, to string, count int) ([]Row, error) {
	request, holders := &sampleRequest{Partition: p, From: from, To: to, Count: count}, []string{latestHolder(s.servers, p)}
	if s.Backup != nil {
		request.Backup, holders = s.Backup.Backup, s.Backup.Holders[p]
	}
	holder := s.servers[slices.IndexFunc(s.servers, func(server survivor) bool { return slices.Contains(holders, server.Name) })]
	reply, err := sampleCopy.Call(ctx, s.pool.To(holder.addr), request)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", holder.Name, err)
	}
	return reply.Rows, nil
}

func (h *Host) sampleCopy(ctx context.Context, r *sampleRequest) (_ *sampleReply, err error) {
	n := h.node.Load()
	if int(r.Partition) >= len(n.slots) || r.Count < 1 || r.From > r.To {
		return nil, syscall.EINVAL
	}
	sample := &sampler{count: r.Count, stride: 1}
	if r.Backup != 0 {
		err = unusable(h.sampleSaved(r, sample))
	} else if err = n.sampleStored(ctx, r, sample); err != nil {
		err = fmt.Errorf("%w: partition %d has changed or cannot be read: %v", paddock.ErrBusy, r.Partition, err)
	}
	return &sampleReply{sample.rows()}, err
}

func (h *Host) sampleSaved(r *sampleRequest, sample *sampler) error {
	b, err := readManifest(disk.Backup{Config: h.Disk, ID: r.Backup})
	if err != nil {
		return err
	}
	isPosition := true
	return b.dir.Read(partitionFile(r.Partition), func(record []byte) error {
		if isPosition {
			isPosition = false
			return nil
		}
		return Writes(record).each(func(key, value []byte) error {
			if r.From <= string(key) && string(key) < r.To && len(value) > 0 {
				sample.add(key, h.MigrateRow(b.Format, key, value))
			}
			return nil
		})
	})
}

func (n *node) sampleStored(ctx context.Context, r *sampleRequest, sample *sampler) error {
	self, err := ask(ctx, n, func() ServerID { return n.roster.idOf(n.Name) })
	if err == nil {
		err = n.disk.Hold()
	}
	if err != nil {
		return err
	}
	defer n.disk.Release()
	state, last, err := n.loadCopy(r.Partition, self)
	if err != nil {
		return err
	}
	batch, err := n.replayBetween(&raftLog{disk: n.disk, keys: logKeysOf(r.Partition, state.Replica)}, state.Applied.Index, last.Index)
	if err != nil {
		return err
	}
	defer batch.Close()
	rows, err := batch.NewIter(&pebble.IterOptions{LowerBound: []byte(r.From), UpperBound: []byte(r.To)})
	if err != nil {
		return err
	}
	for rows.Last(); rows.Valid() && sample.seen < sampledRows; rows.Prev() {
		sample.add(rows.Key(), rows.Value())
	}
	return errors.Join(rows.Error(), rows.Close())
}

// A sampler keeps every stride'th row, and the last.
type sampler struct {
	count, stride, seen int
	kept                []Row
	last                Row
}

func (s *sampler) add(key, value []byte) {
	if s.last = (Row{string(key), bytes.Clone(value)}); s.seen%s.stride == 0 {
		s.kept = append(s.kept, s.last)
	}
	if s.seen++; len(s.kept) == 2*s.count {
		for i := range s.count {
			s.kept[i] = s.kept[2*i]
		}
		s.kept, s.stride = s.kept[:s.count], 2*s.stride
	}
}

func (s *sampler) rows() []Row {
	if s.seen > 0 && s.kept[len(s.kept)-1].Key != s.last.Key {
		return append(s.kept, s.last)
	}
	return s.kept
}
