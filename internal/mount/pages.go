package mount

import (
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/paddockfs/paddock"
)

// filesRemembered bounds the files whose pages may stay in the kernel from one open to the next.
const filesRemembered = 1 << 16

// pages knows, for some files, a version that none of the kernel's pages is older
// than. An open that finds the file still at that version keeps them. Any other drops them.
//
// The kernel drops pages only after the reply to an open, so the version is noted
// at the release. Until then another open could get in first, and read the old ones.
type pages struct {
	mu       sync.Mutex
	versions *simplelru.LRU[paddock.Inode, uint64]
}

func newPages() *pages {
	versions, _ := simplelru.NewLRU[paddock.Inode, uint64](filesRemembered, nil) // fails only for a size below 1
	return &pages{versions: versions}
}

// keep reports whether the kernel's pages are good for a file that is being opened.
func (p *pages) keep(f *openFile) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !f.Pristine() {
		p.versions.Remove(f.Inode()) // they may come to hold writes that are never published
		return false
	}
	version, known := p.versions.Get(f.Inode())
	return known && version == f.version
}

func (p *pages) closed(f *openFile) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if f.Pristine() {
		p.versions.Add(f.Inode(), f.version)
	}
}
