package raftlog

import (
	"encoding/binary"

	"github.com/paddockfs/paddock"
)

// Numbered returns the prefix followed by a partition's number.
func Numbered(p paddock.Partition, prefix ...byte) []byte {
	return binary.BigEndian.AppendUint16(prefix, uint16(p))
}

// SlotKey has the ID of this server's replica of p, in the log database.
func SlotKey(p paddock.Partition) []byte { return Numbered(p, 's') }

// ProgressKey has the Progress of p, in the state database.
func ProgressKey(p paddock.Partition) []byte { return append(Numbered(p), 0, 'a') }

// StateSpan bounds the keys of p in the state database.
func StateSpan(p paddock.Partition) (start, end []byte) { return Numbered(p), Numbered(p + 1) }

// LogsSpan bounds the logs of all the replicas that p has had on this server.
func LogsSpan(p paddock.Partition) (start, end []byte) { return Numbered(p, 'l'), Numbered(p+1, 'l') }

// Keys names the keys of one replica's log.
type Keys string

// KeysOf returns the keys of a replica's log.
func KeysOf(p paddock.Partition, replica uint64) Keys {
	return Keys(binary.BigEndian.AppendUint64(Numbered(p, 'l'), replica))
}

// HardState has the term, the vote and the commit index.
func (k Keys) HardState() []byte { return []byte(k + "h") }

// Truncation has the position before the first entry.
func (k Keys) Truncation() []byte { return []byte(k + "t") }

// EntriesEnd comes after the key of every entry.
func (k Keys) EntriesEnd() []byte { return []byte(k + "f") }

// End comes after every key of the log.
func (k Keys) End() []byte { return []byte(k + "\xff") }

// Entry has the entry of that index.
func (k Keys) Entry(index uint64) []byte {
	return binary.BigEndian.AppendUint64(append(append(make([]byte, 0, len(k)+9), k...), 'e'), index)
}

// IsEntryKey reports whether the key is of an entry, in any log.
func IsEntryKey(key []byte) bool {
	const kindAt = 1 + 2 + 8
	return len(key) == kindAt+1+8 && key[0] == 'l' && key[kindAt] == 'e'
}
