package history

import "github.com/paddockfs/paddock/internal/kv"

// Weight implements kv.Weigher.
func (t *keeper) Weight() int { return kv.Weight(t.Tx) }
