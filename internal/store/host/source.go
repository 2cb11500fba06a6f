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
	"github.com/paddockfs/paddock/internal/store/host/raftlog"
	"github.com/paddockfs/paddock/internal/store/host/roster"
)

const pageBytes = 256 << 10

// A Source is the metadata that a restore would go back to.
type Source struct {
	// Backup is nil if the disks are copies of stopped servers.
	Backup  *Manifest
	pool    *wire.Pool
	servers []survivor
}

// Partitions returns how many it has.
func (s Source) Partitions() int { return len(s.servers[0].Last) }

// Scan visits every row in a range of a partition's keys, a page at a time.
func (s Source) Scan(ctx context.Context, p paddock.Partition, from, to string, visit func([]Row) error) error {
	request, holders := &scanRequest{Partition: p, From: from, To: to}, []string{latestHolder(s.servers, p)}
	if s.Backup != nil {
		request.Backup, holders = s.Backup.Backup, s.Backup.Holders[p]
	}
	holder := s.servers[slices.IndexFunc(s.servers, func(server survivor) bool { return slices.Contains(holders, server.Name) })]
	for request != nil {
		reply, err := scanCopy.Call(ctx, s.pool.To(holder.addr), request)
		if err != nil {
			return fmt.Errorf("%s: %w", holder.Name, err)
		}
		if err := visit(reply.Rows); err != nil {
			return err
		}
		request = reply.Next
	}
	return nil
}

// A page collects the reply to a request.
type page struct {
	scanRequest
	reply scanReply
	bytes int
}

// add is given rows in order, and reports whether the page wants more.
func (p *page) add(key, value []byte) bool {
	switch {
	case string(key) >= p.To:
		return false
	case p.bytes >= pageBytes:
		p.From, p.reply.Next = string(key), &p.scanRequest
		return false
	}
	p.reply.Rows, p.bytes = append(p.reply.Rows, Row{string(key), bytes.Clone(value)}), p.bytes+len(key)+len(value)
	return true
}

func (h *Host) scanCopy(ctx context.Context, r *scanRequest) (_ *scanReply, err error) {
	n := h.node.Load()
	if int(r.Partition) >= len(n.slots) || r.From > r.To {
		return nil, syscall.EINVAL
	}
	p := &page{scanRequest: *r}
	if r.Backup != 0 {
		err = unusable(h.scanSaved(p))
	} else if err = n.scanStored(ctx, p); err != nil {
		err = fmt.Errorf("%w: partition %d has changed or cannot be read: %v", paddock.ErrBusy, r.Partition, err)
	}
	return &p.reply, err
}

var errPageEnds = errors.New("the page wants no more rows")

func (h *Host) scanSaved(p *page) error {
	b, err := readManifest(disk.Backup{Config: h.Disk, ID: p.Backup})
	if err != nil {
		return err
	}
	err = b.dir.Resume(partitionFile(p.Partition), disk.Bookmark{Frame: p.Frame, Skip: p.Skip}, func(record []byte, at disk.Bookmark) error {
		if at == (disk.Bookmark{}) { // the position
			return nil
		}
		p.Frame, p.Skip = at.Frame, at.Skip
		return raftlog.Writes(record).Each(func(key, value []byte) error {
			if p.From <= string(key) && len(value) > 0 && !p.add(key, h.MigrateRow(b.Format, key, value)) {
				return errPageEnds
			}
			return nil
		})
	})
	if err == errPageEnds {
		return nil
	}
	return err
}

func (n *node) scanStored(ctx context.Context, p *page) error {
	self, err := ask(ctx, n, func() roster.ServerID { return n.roster.IDOf(n.Name) })
	if err == nil {
		err = n.disk.Hold()
	}
	if err != nil {
		return err
	}
	defer n.disk.Release()
	state, last, err := n.loadCopy(p.Partition, self)
	if err != nil {
		return err
	}
	batch, err := n.replayBetween(raftlog.Of(n.disk, p.Partition, state.Replica), state.Applied.Index, last.Index)
	if err != nil {
		return err
	}
	defer batch.Close()
	rows, err := batch.NewIter(&pebble.IterOptions{LowerBound: []byte(p.From), UpperBound: []byte(p.To)})
	if err != nil {
		return err
	}
	for more := rows.First(); more; {
		more = p.add(rows.Key(), rows.Value()) && rows.Next()
	}
	return errors.Join(rows.Error(), rows.Close())
}
