package populate

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store"
)

// A shot has these levels of directories, and frames in the last.
var levels = [][]string{
	{"anim", "comp", "fx", "light"},
	{"v001", "v002", "v003"},
	{"beauty", "depth", "matte"},
}

const (
	framesPerLayer     = 100
	firstFrame         = 1001
	filesPerShot       = 4 * 3 * 3 * framesPerLayer
	directoriesPerShot = 1 + 4 + 4*3 + 4*3*3

	// Anyone may delete what was made, since it is only ballast.
	directoryMode = syscall.S_IFDIR | 0o777
	fileMode      = syscall.S_IFREG | 0o644
)

func (s shot) name() string { return fmt.Sprintf("shot%03d0", s.Number%shotsPerSequence) }

// appendContents appends the bytes of the shot's nth file. No two files have the same.
func (s shot) appendContents(to []byte, n int) []byte {
	return append(strconv.AppendUint(append(to, "frame "...), s.Number*filesPerShot+uint64(n), 10), '\n')
}

func (s shot) contents() (all []byte) {
	for n := range s.Files {
		all = s.appendContents(all, n)
	}
	return all
}

// Serve makes a metadata server plant shots on request.
func Serve(server *wire.Server, s *store.Store) {
	plant.Handle(server, func(ctx context.Context, request *plantRequest) (*wire.Empty, error) {
		p := request.Dir.Partition()
		if !s.Leads(p) {
			return nil, paddock.ErrNotLeader
		}
		if request.Shot.Files < 1 || request.Shot.Files > filesPerShot || len(request.Places) > 0 && len(request.Places) != request.Shot.realisticPieces() {
			return nil, syscall.EINVAL
		}
		// The numbers are set aside first, so that the large transactions read nothing that another writes.
		var first uint64
		err := s.Update(ctx, p, func(tx kv.Tx) error {
			first = namespace.ReserveSerials(tx, p, directoriesPerShot+filesPerShot)
			return s.Room(p)
		})
		if err != nil {
			return nil, err
		}
		return nil, s.Update(ctx, p, func(tx kv.Tx) error {
			g := gardener{plantRequest: request, tx: tx, next: paddock.MakeInode(p, first), now: time.Now().UnixNano(), digests: schema.DigestChanges{Tx: tx, Partition: p}}
			return g.plant()
		})
	})
}

// A gardener writes the rows that mkdir, create and publish would have, without reading what they read.
type gardener struct {
	*plantRequest
	tx   kv.Tx
	next paddock.Inode
	now  int64
	// pieces and bytes count what has been planted.
	pieces   int
	bytes    int64
	digests  schema.DigestChanges
	files    int
	contents []byte
}

func (g *gardener) plant() error {
	p, first := g.Dir.Partition(), g.next
	standing, dir := namespace.StandingOf(g.tx, p, g.Epoch), schema.Get[schema.Inode](g.tx, schema.InodeKey(g.Dir))
	switch {
	case g.tx.Get(schema.EntryKey(g.Dir, g.Shot.name())) != nil:
		return g.checkPlanted()
	case standing.Fenced:
		return paddock.ErrFenced
	case g.Token <= standing.SealedThrough:
		return paddock.ErrBadToken
	case dir == nil || !dir.IsDir() || len(dir.Links) == 0:
		return syscall.ENOENT
	}
	schema.PendingKey(p, g.Dir).Add(g.tx, g.directory(g.Dir, g.Shot.name(), levels))
	g.tx.Max(schema.ChangeTimeKey(g.Dir), g.now)
	g.tx.Add(schema.SubdirectoriesKey(g.Dir), 1)
	g.tx.Add(schema.InodeCount.Key(p), int64(g.next-first))
	g.tx.Add(schema.OwnedBytes.Key(p), g.bytes)
	g.digests.Flush()
	return nil
}

// checkPlanted fails if a shot that exists lacks the last file that is wanted, as after a load of fewer.
func (g *gardener) checkPlanted() error {
	last := g.Shot.Files - 1
	path, rest := make([]string, len(levels)), last/framesPerLayer
	for i, names := range slices.Backward(levels) {
		path[i], rest = names[rest%len(names)], rest/len(names)
	}
	path = slices.Concat([]string{g.Shot.name()}, path, []string{frameName(path[len(path)-1], last%framesPerLayer)})
	dir := g.Dir
	for _, name := range path {
		entry := schema.Get[schema.Entry](g.tx, schema.EntryKey(dir, name))
		if entry == nil {
			return fmt.Errorf("an earlier load left %s with fewer files; remove /%s, or ask for as many as then: %w", path[0], top, syscall.EEXIST)
		}
		dir = entry.Inode
	}
	return nil
}

func frameName(layer string, frame int) string {
	return layer + "." + strconv.Itoa(firstFrame+frame) + ".exr"
}

func (g *gardener) node(parent paddock.Inode, name string, record schema.Inode) paddock.Inode {
	id := g.next
	g.next++
	record.Atime, record.Mtime, record.Ctime, record.Links = g.now, g.now, g.now, []schema.Link{{Dir: parent, Name: name}}
	record.Charged = namespace.ChargeFor(&record)
	schema.Put(g.tx, schema.InodeKey(id), &record)
	schema.Put(g.tx, schema.EntryKey(parent, name), &schema.Entry{Inode: id, Type: record.Mode & syscall.S_IFMT})
	return id
}

// directory and file return what they add to the usage of the directory above.
func (g *gardener) directory(parent paddock.Inode, name string, below [][]string) schema.Usage {
	id := g.node(parent, name, schema.Inode{Mode: directoryMode, Size: namespace.DirectoryBytes})
	var total schema.Usage
	if len(below) == 0 {
		for frame := 0; frame < framesPerLayer && g.files < g.Shot.Files; frame++ {
			total = total.Plus(g.file(id, frameName(name, frame)))
		}
	} else {
		for _, child := range below[0] {
			total = total.Plus(g.directory(id, child, below[1:]))
		}
		g.tx.Put(schema.SubdirectoriesKey(id), kv.CounterValue(int64(len(below[0]))))
	}
	schema.TotalKey(parent, id).Add(g.tx, total)
	return total.Plus(schema.Usage{Others: 1})
}

func (g *gardener) file(dir paddock.Inode, name string) schema.Usage {
	pieces, size := g.nextPieces(), uint64(0)
	for _, piece := range pieces {
		size += uint64(piece.Length)
	}
	id, start := g.node(dir, name, schema.Inode{Mode: fileMode, Size: size, Allocated: size, Version: 1}), uint64(0)
	for _, piece := range pieces {
		e := &schema.Extent{Start: start, Length: piece.Length, Piece: piece}
		schema.Put(g.tx, schema.ExtentKey(id, e.End()), e)
		schema.Put(g.tx, schema.OwnerKey(id.Partition(), piece.Arena, piece.Offset), &schema.Owner{Inode: id, Start: start, Length: piece.Length, Live: piece.Length})
		g.digests.Count(&piece, int64(piece.Length))
		start = e.End()
	}
	g.files, g.pieces, g.bytes = g.files+1, g.pieces+len(pieces), g.bytes+int64(size)
	return schema.Usage{Bytes: int64(size), Files: 1}
}

func (g *gardener) nextPieces() (pieces []schema.Piece) {
	if len(g.Places) == 0 {
		g.contents = g.Shot.appendContents(g.contents[:0], g.files)
		return []schema.Piece{{Arena: g.Arena, Offset: g.Offset + uint64(g.bytes), Length: uint32(len(g.contents)), Sums: schema.Sums(g.contents)}}
	}
	for i, length := range g.Shot.pieceLengths(g.files) {
		at := g.Places[g.pieces+i]
		pieces = append(pieces, schema.Piece{Arena: at.Arena, Offset: at.Offset, Length: length, Sums: block.ZeroSums(int(length))})
	}
	return pieces
}
