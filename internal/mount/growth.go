package mount

import (
	"os"
	"sync"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
)

// padGrace lets a read that has already picked up a page finish with it.
const padGrace = 20 * time.Millisecond

// growth keeps the kernel from taking a file's padding for data.
//
// A cached last page is padded with zeros, and the kernel takes in a greater size
// before it drops that page. If one thread learns that another node has appended
// while a second reads, the reader gets the padding. So while a file is open through
// the page cache, its pages are dropped before the kernel is told of a greater size.
type growth struct {
	mu    sync.Mutex
	files map[paddock.Inode]*paddedFile
}

// A paddedFile is guarded by growth.mu.
type paddedFile struct {
	readers int
	// safe has a size that the kernel may be told, since no cached page is padded short of it.
	safe     api.Attr
	dropping sync.Mutex
}

// accept ignores attributes that later ones have overtaken.
func (f *paddedFile) accept(attr *api.Attr) {
	if attr.Version >= f.safe.Version {
		f.safe = *attr
	}
}

func (g *growth) opened(attr api.Attr) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.files == nil {
		g.files = map[paddock.Inode]*paddedFile{}
	}
	if g.files[attr.Inode] == nil {
		g.files[attr.Inode] = &paddedFile{safe: attr}
	}
	g.files[attr.Inode].readers++
}

func (g *growth) closed(inode paddock.Inode) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.files[inode].readers--; g.files[inode].readers == 0 {
		delete(g.files, inode)
	}
}

// outgrown returns the file, and its safe size, if the attributes would expose its padding.
func (g *growth) outgrown(attr *api.Attr) (f *paddedFile, safe uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if f = g.files[attr.Inode]; f == nil {
		return nil, 0
	}
	if safe = f.safe.Size; attr.Size > safe && safe%uint64(os.Getpagesize()) != 0 {
		return f, safe
	}
	f.accept(attr)
	return nil, 0
}

// admitSize must return before the kernel is told the attributes. If it has anything
// to do, the kernel passes them on to its caller but keeps the old ones, and asks again.
func (fs *filesystem) admitSize(attr *api.Attr) {
	if f, _ := fs.growth.outgrown(attr); f != nil {
		f.dropping.Lock()
		fs.dropPadding(f, attr)
	}
}

// holdBackSize is admitSize for the sake of a read, which goes by the size that the kernel
// keeps. If each answer were set aside, a file that never stops growing could not be followed.
func (fs *filesystem) holdBackSize(attr *api.Attr) {
	if f, safe := fs.growth.outgrown(attr); f != nil {
		if grown := *attr; f.dropping.TryLock() {
			time.AfterFunc(time.Millisecond, func() { fs.dropPadding(f, &grown) })
		}
		attr.Size = safe
	}
}

// dropPadding needs f.dropping, and releases it.
func (fs *filesystem) dropPadding(f *paddedFile, attr *api.Attr) {
	defer f.dropping.Unlock()
	if still, safe := fs.growth.outgrown(attr); still == f {
		fs.device.ForgetPages(uint64(attr.Inode), safe)
		time.Sleep(padGrace)
		fs.growth.mu.Lock()
		defer fs.growth.mu.Unlock()
		f.accept(attr)
	}
}
