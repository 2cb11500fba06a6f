package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/paddockfs/paddock/internal/cluster"
)

// A peerFile keeps the address of every metadata server that one has heard of, outside its store.
// When the store is damaged, and the other founders have been replaced, nothing else says where the other copies are.
type peerFile struct {
	path string
	mu   sync.Mutex
}

func newPeerFile(data string) *peerFile { return &peerFile{path: filepath.Join(data, "peers")} }

func (f *peerFile) read() []string {
	text, _ := os.ReadFile(f.path) // without it there are still the founders
	return strings.Fields(string(text))
}

// note passes on what was discovered, and keeps what is new. A note that cannot be written is tried again the next time.
func (f *peerFile) note(addrs []string, err error) ([]string, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	known := f.read()
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(known, addrs))))
	if len(all) > len(known) {
		cluster.WriteFile(f.path, []byte(strings.Join(all, "\n")+"\n"), 0o600)
	}
	return addrs, err
}
