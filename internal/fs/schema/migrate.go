package schema

import (
	"cmp"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/tinylib/msgp/msgp"

	"github.com/paddockfs/paddock/internal/kv"
)

// Migrate returns the value that a row of an older format has in paddock.Format. Nil drops the row.
//
// Each server calls it once for every row on its own disk, committed or not, before it serves. Replicas must stay
// equal, so the result may depend on nothing but the arguments. A row that is damaged stays as it is, for fsck to find.
func Migrate(from int, k kv.Key, value []byte) []byte {
	if from < 2 {
		value = toFormat2(k, value)
	}
	if from < 6 && TableOf(k) == Arenas {
		value = arenaToFormat6(value)
	}
	return value
}

// toFormat2 makes the checksums of records compulsory. Format 1 has zero for one that was never taken.
func toFormat2(k kv.Key, value []byte) []byte {
	switch TableOf(k) {
	case Inodes:
		const hasHadCut = 17 // the place of a field that format 2 does without
		value = dropField(value, hasHadCut)
		return rewrite(value, func(i *Inode) { i.Sum, i.TimesSum = cmp.Or(i.Sum, i.sum()), cmp.Or(i.TimesSum, i.timesSum()) })
	case Counters:
		if strings.HasPrefix(string(k), string(Counter("fenced/").Key(k.Partition()))) {
			return nil // it overruled orders to rejoin, and none outlives its mount's upgrade
		}
	case Xattrs:
		return rewrite(value, func(x *Xattr) { x.Sum, x.NameSum = cmp.Or(x.Sum, crc32.ChecksumIEEE(x.Value)), nameSum(Name(k)) })
	case ChangeTimes, Subdirectories:
		if kv.IsCounter(value) {
			return kv.CounterValue(kv.Counter(value))
		}
	}
	return value
}

// rewrite changes a record in its stored form, so a checksum that failed before still does.
func rewrite[T any](value []byte, change func(*T)) []byte {
	record := new(T)
	if unmarshal(value, any(record).(Record)) != nil {
		return value
	}
	change(record)
	return marshal(any(record).(Record))
}

// dropField takes a field out of a stored record, if it has so many.
func dropField(value []byte, place uint32) []byte {
	count, fields, err := msgp.ReadArrayHeaderBytes(value[min(1, len(value)):])
	from, after := fields, fields
	for i := uint32(0); i <= place && err == nil; i++ {
		from = after
		after, err = msgp.Skip(from)
	}
	if err != nil || count <= place {
		return value
	}
	return slices.Concat(value[:1], msgp.AppendArrayHeader(nil, count-1), fields[:len(fields)-len(from)], after)
}
