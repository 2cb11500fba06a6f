package arena

import (
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

func (m member) writable() bool { return m.available() && m.said.FreeBytes >= block.MinFreeBytes }

func (m member) writableButForCredit() bool {
	return m.available() && m.unfilled() >= block.MinFreeBytes
}

// compactable reports whether compaction can write to the server.
func (m member) compactable() bool {
	return m.available() && m.said.FreeBytes+m.said.ReserveBytes >= block.MinFreeBytes
}

// soonWritable reports whether the server is writable, or for all that is known will be when it returns.
func (m member) soonWritable() bool {
	unheard := m.said.Boot == 0
	return m.record.State == schema.Active && !m.lost() && (unheard || m.said.FreeBytes >= block.MinFreeBytes)
}

// roomy reports whether the server can be given a whole copy and still take writes.
func (m member) roomy() bool {
	return m.writable() && m.said.FreeBytes >= min(2*block.ArenaBytes, m.capacity()/8)
}

func (m member) capacity() uint64 { return m.said.UsedBytes + m.unfilled() }

// unfilled returns the room that files may yet take, through whichever mount.
func (m member) unfilled() uint64 { return m.said.FreeBytes + m.said.CreditBytes }
