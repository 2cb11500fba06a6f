package mount

import (
	"testing"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
)

const ToProgram, ToVisitor, ToLockHolder = toProgram, toVisitor, toLockHolder

// A GrowingFile is open for reading on a filesystem that has no kernel.
type GrowingFile struct {
	fs   *filesystem
	attr api.Attr
}

func NewGrowingFile(t *testing.T, c *client.Client, handle *client.Handle) *GrowingFile {
	g := &GrowingFile{newFilesystem(c, nil), handle.LastAttr()}
	t.Cleanup(func() { g.fs.threads.Close(); g.fs.exits.Close() })
	g.fs.tell(&g.attr)
	g.fs.growth.opened(handle)
	return g
}

// Tell returns the size that a request is told once the file has grown to the given one.
func (g *GrowingFile) Tell(to recipient, size uint64) (told uint64, landed func()) {
	g.attr.Size, g.attr.Version = size, g.attr.Version+1
	_, landed = g.fs.tellTo(to, &g.attr)
	return g.attr.Size, landed
}

func (g *GrowingFile) BeginChange() { g.fs.changing(g.attr.Inode) }
