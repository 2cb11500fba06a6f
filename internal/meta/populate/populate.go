// Package populate bulk-loads a filesystem with a studio's archive, so that other benchmarks can run at full size.
//
// The tree is /archive/show/sequence/shot/department/version/layer/frame. The
// upper directories are made as any others are, and so are spread over the
// partitions. Each shot is stored and then is one transaction, in its sequence's
// partition. So the filesystem is sound at every moment, and a load that was cut
// short is finished by running it again.
package populate

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client/data"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/lease"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

const (
	top              = "archive"
	shotsPerSequence = 10
	sequencesPerShow = 100
	// sequencesAtOnce, for each partition, keep its log from running dry.
	sequencesAtOnce = 3
)

type loader struct {
	router *route.Router
	lease  *lease.Lease
	writer *data.Writer
	made   *atomic.Int64
	pool   *wire.Pool
	log    *slog.Logger
	form   Form
}

// A Form says what the files hold.
type Form int

const (
	// Tiny files have a few bytes each, and no two the same.
	Tiny Form = iota
	// Realistic files have a studio's sizes, 5 MB on average, and so its numbers of extents and arenas. They hold zeros, which take no room.
	Realistic
	// Stranded files are Realistic ones that are stored and never published, so their bytes become orphans.
	Stranded
)

// Run makes the files, and counts them in made as it goes.
func Run(ctx context.Context, router *route.Router, pool *wire.Pool, files int64, form Form, made *atomic.Int64, log *slog.Logger) error {
	held, err := lease.Take(ctx, router, lease.Request{Name: "populate", Purpose: schema.ForUpkeep, Log: log})
	if err != nil {
		return err
	}
	l := &loader{router, held, data.NewWriter(held, router, pool, log), made, pool, log, form}
	err = l.archive(ctx, files)
	l.writer.Close()
	if left := held.Leave(ctx); err == nil {
		err = left
	}
	return err
}

func (l *loader) archive(ctx context.Context, files int64) error {
	sequences, ctx := errgroup.WithContext(ctx)
	sequences.SetLimit(sequencesAtOnce * l.lease.Partitions())
	archive, err := l.mkdir(ctx, paddock.Root, top)
	var show, sequence paddock.Inode
	for n := int64(0); err == nil && n*shotsPerSequence*filesPerShot < files; n++ {
		if n%sequencesPerShow == 0 {
			if show, err = l.mkdir(ctx, archive, fmt.Sprintf("show%02d", n/sequencesPerShow)); err != nil {
				break
			}
		}
		if sequence, err = l.mkdir(ctx, show, fmt.Sprintf("seq%02d", n%sequencesPerShow)); err == nil {
			dir := sequence
			sequences.Go(func() error { return l.sequence(ctx, dir, n*shotsPerSequence, files) })
		}
	}
	if failure := sequences.Wait(); failure != nil {
		return failure
	}
	return err
}

func (l *loader) mkdir(ctx context.Context, parent paddock.Inode, name string) (paddock.Inode, error) {
	var made paddock.Inode
	request := &api.MakeRequest{Dir: parent, Name: name, Mode: directoryMode, OrFind: true}
	err := l.lease.Change(ctx, parent.Partition(), &request.ID, func(ctx context.Context, leader *wire.Client) error {
		reply, err := api.Make.Call(ctx, leader, request)
		if err == nil {
			made = reply.Attr.Inode
		}
		return err
	})
	if err != nil {
		return 0, fmt.Errorf("mkdir %s: %w", name, err)
	}
	return made, nil
}

func (l *loader) sequence(ctx context.Context, dir paddock.Inode, firstShot, files int64) error {
	var shots []shot
	for n := firstShot; n < firstShot+shotsPerSequence && n*filesPerShot < files; n++ {
		shots = append(shots, shot{Number: uint64(n), Files: int(min(files-n*filesPerShot, filesPerShot))})
	}
	if l.form != Tiny {
		return l.realisticSequence(ctx, dir, shots)
	}
	for _, s := range shots {
		written, err := l.writer.Store(ctx, s.contents())
		if err != nil {
			return err
		}
		err = l.plant(ctx, &plantRequest{Dir: dir, Shot: s, Epoch: l.lease.Epoch(), Token: written.Token, Arena: written.Piece.Arena, Offset: written.Piece.Offset})
		if l.writer.Settle(written); err != nil {
			return err
		}
	}
	return nil
}

func (l *loader) plant(ctx context.Context, request *plantRequest) error {
	_, err := route.Call(ctx, l.router, request.Dir.Partition(), plant, request)
	if err == nil {
		l.made.Add(int64(request.Shot.Files))
	}
	return err
}
