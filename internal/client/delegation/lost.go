package delegation

import "github.com/paddockfs/paddock"

// LoseStores notes that stores to a map have been dropped. It recalls their delegation, whose release tells the servers.
func (h *Holder) LoseStores(file paddock.Inode) {
	h.update(file, func(r *record) {
		if r.guards() {
			h.lostStores[file], r.recalled = true, true
		}
	})
}

// HasLostStores reports whether the servers have yet to hear of that. Every call of Delegate must then say so.
func (h *Holder) HasLostStores(file paddock.Inode) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.lostStores[file]
}

// ToldOfLostStores notes that the servers have heard by another call.
func (h *Holder) ToldOfLostStores(file paddock.Inode) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.lostStores, file)
}
