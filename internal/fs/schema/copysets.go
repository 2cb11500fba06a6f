package schema

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
)

// ArenasOnSet returns the rows of CopySets for the arenas that have whole copies on exactly these servers, which are in order.
func ArenasOnSet(servers []string) kv.Range {
	var names strings.Builder
	for _, name := range servers {
		names.WriteString(name + "\x00")
	}
	return kv.Prefix(CopySets.key(paddock.Control, names.String()+"\x00"))
}

// CopySetKey names the one row of CopySets that an arena with this record has.
func CopySetKey(id paddock.ArenaID, record *Arena) kv.Key {
	servers := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(record.In(Whole)))), func(name string) bool { return name == "" })
	return ArenasOnSet(servers).From + kv.Key(binary.BigEndian.AppendUint64(nil, uint64(id)))
}

// CopySetOf is the inverse of CopySetKey. It returns zeros for a key that is too short.
func CopySetOf(k kv.Key) (servers []string, id paddock.ArenaID) {
	names, id := PlacementOf(k)
	return strings.FieldsFunc(names, func(r rune) bool { return r == 0 }), id
}

// SetsInUse returns each set of servers that has the whole copies of some arena. It reads one row for each.
func SetsInUse(tx kv.Tx) (sets [][]string) {
	for rest := CopySets.In(paddock.Control); ; {
		first := kv.ScanKeys(tx, rest, 1)
		if len(first) == 0 {
			return sets
		}
		servers, _ := CopySetOf(first[0])
		sets, rest.From = append(sets, servers), max(ArenasOnSet(servers).To, first[0]+"\x00")
	}
}
