package meta

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lease"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/meta/snapshot"
)

// salvaged is part of the step that takes a partition back in time, so it is done before any leader runs.
// Other partitions, block servers and mounts still remember what the lost history gave out.
func salvaged(tx kv.Tx, p paddock.Partition, leap kv.Leap, uneven bool) {
	namespace.LeapSerials(tx, p)
	schema.TrashRenewedAt.Set(tx, p, schema.Undated)
	if uneven {
		schema.Salvaged.Set(tx, p, 1)
	}
	if p == paddock.Control {
		lease.Salvaged(tx, leap)
		arena.Salvaged(tx, leap)
		snapshot.Pause(tx)
	}
}
