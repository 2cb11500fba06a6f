package host

import (
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/tinylib/msgp/msgp"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/store/disk"
)

// The keys of the log database:
//
//	m                              the mark that the witnesses know this disk by
//	b                              the boots that led to it
//	i                              the incarnation that its replicas belong to
//	j                              whether the restore that began that incarnation has yet to finish
//	g                              whether what is kept beside the note has a gap: see disk_gap.go
//	n                              the mark of the last start that the note has seen
//	x 0 or 1                       the servers that attestations may be doing without: see disk_seats.go
//	r                              the newest roster
//	a                              the founders' addresses, as described when it was saved
//	s partition                    the ID of this server's replica
//	l partition replica e index    an entry
//	l partition replica h          its term, vote and commit index
//	l partition replica t          the position before its first entry
//
// In the state database a partition's keys begin with its number, and one of them is its progress.
var (
	markKey   = []byte{'m'}
	rosterKey = []byte{'r'}

	describedKey   = []byte{'a'}
	lineageKey     = []byte{'b'}
	incarnationKey = []byte{'i'}
	restoringKey   = []byte{'j'}
	gapKey         = []byte{'g'}
	notedKey       = []byte{'n'}
)

func numbered(p paddock.Partition, prefix ...byte) []byte {
	return binary.BigEndian.AppendUint16(prefix, uint16(p))
}

func excusedKey(i byte) []byte { return []byte{'x', i} }

func slotKey(p paddock.Partition) []byte     { return numbered(p, 's') }
func progressKey(p paddock.Partition) []byte { return append(numbered(p), 0, 'a') }

func stateSpan(p paddock.Partition) (start, end []byte) { return numbered(p), numbered(p + 1) }
func logsSpan(p paddock.Partition) (start, end []byte)  { return numbered(p, 'l'), numbered(p+1, 'l') }

// logKeys names the keys of one replica's log.
type logKeys string

func logKeysOf(p paddock.Partition, replica uint64) logKeys {
	return logKeys(binary.BigEndian.AppendUint64(numbered(p, 'l'), replica))
}

func (k logKeys) hardState() []byte  { return []byte(k + "h") }
func (k logKeys) truncation() []byte { return []byte(k + "t") }
func (k logKeys) entriesEnd() []byte { return []byte(k + "f") }
func (k logKeys) end() []byte        { return []byte(k + "\xff") }

func (k logKeys) entry(index uint64) []byte {
	return binary.BigEndian.AppendUint64(append(append(make([]byte, 0, len(k)+9), k...), 'e'), index)
}

func isEntryKey(key []byte) bool {
	const kindAt = 1 + 2 + 8
	return len(key) == kindAt+1+8 && key[0] == 'l' && key[kindAt] == 'e'
}

func encode(record msgp.Marshaler) []byte {
	value, _ := record.MarshalMsg(nil) // generated encoders do not fail
	return value
}

func decode(value []byte, into msgp.Unmarshaler) error {
	if _, err := into.UnmarshalMsg(value); err != nil {
		return fmt.Errorf("%T: %w: %v", into, paddock.ErrCorrupt, err)
	}
	return nil
}

// load decodes the key's record. It leaves into as it was if there is none.
func load(from pebble.Reader, key []byte, into msgp.Unmarshaler) error {
	value, err := disk.Get(from, key)
	if value == nil {
		return err
	}
	return decode(value, into)
}

// numbers is a record of a fixed count of numbers.
type numbers []uint64

func (n numbers) MarshalMsg(b []byte) ([]byte, error) {
	return binary.Append(b, binary.BigEndian, []uint64(n))
}

func (n numbers) UnmarshalMsg(b []byte) ([]byte, error) {
	used, err := binary.Decode(b, binary.BigEndian, []uint64(n))
	return b[used:], err
}

func loadNumber(from pebble.Reader, key []byte) (uint64, error) {
	n := make(numbers, 1)
	err := load(from, key, n)
	return n[0], err
}
