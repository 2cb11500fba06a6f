package delegation

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/paddockfs/paddock"
)

const (
	// contestedFor is how long a file counts as shared after this mount and another have wanted it at once.
	contestedFor  = 5 * time.Minute
	contestedKept = 1 << 12
)

func newContested() *simplelru.LRU[paddock.Inode, time.Time] {
	files, _ := simplelru.NewLRU[paddock.Inode, time.Time](contestedKept, nil) // fails only for a size below 1
	return files
}

// IsContested reports whether the mount has lately had to wait for the file, or had it recalled.
func (h *Holder) IsContested(file paddock.Inode) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	at, known := h.contested.Peek(file)
	return known && time.Since(at) < contestedFor
}
