package schema

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/tinylib/msgp/msgp"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
)

func TestAFlippedBitInWhatNoOtherRowRepeatsIsNoticed(t *testing.T) {
	t.Parallel()
	link := &Inode{Mode: 0o120777, UID: 0x1111, GID: 0x2222, Rdev: 0x3333, Target: "version-2", ACL: "access", DefaultACL: "default"}
	value := Encode(link)
	if got := Decoded[Inode](value); got == nil || got.Target != link.Target {
		t.Fatalf("it decodes as %+v", got)
	}
	for _, field := range []string{"\xa1\xff", "\x11\x11", "\x22\x22", "\x33\x33", link.Target, link.ACL, link.DefaultACL} {
		damaged := bytes.Clone(value)
		damaged[bytes.Index(value, []byte(field))+len(field)-1] ^= 1
		if err := Decode(damaged, new(Inode)); !errors.Is(err, paddock.ErrCorrupt) {
			t.Errorf("damage to %q gives %v", field, err)
		}
	}
}

func TestAMigrationAddsTheChecksumsThatARecordLacksAndMendsNone(t *testing.T) {
	t.Parallel()
	migrated := func(k kv.Key, into Record, fields ...any) error {
		value, _ := msgp.AppendIntf([]byte{format}, fields)
		return Decode(Migrate(1, k, value), into)
	}
	link := &Inode{Mode: 1, UID: 2, GID: 3, Atime: 5, Mtime: 6, Ctime: 7, Target: "version-2"}
	unsummed := []any{1, 2, 3, 0, 5, 6, 7, 0, 0, 0, "version-2", []any{}, 0, false}
	summed := func(sum uint32) []any { return slices.Concat(unsummed, []any{0, nil, 0, true, sum, link.timesSum()}) }
	for _, fields := range [][]any{unsummed, summed(link.sum())} {
		got := new(Inode)
		if err := migrated(InodeKey(7), got, fields...); err != nil || !bytes.Equal(Encode(got), Encode(link)) {
			t.Errorf("%v became %+v: %v", fields, got, err)
		}
	}
	if err := migrated(InodeKey(7), new(Inode), summed(link.sum()+1)...); !errors.Is(err, paddock.ErrCorrupt) {
		t.Errorf("a damaged inode gives %v", err)
	}
}

func TestAFlippedBitInATimeOrAnExtendedAttributeIsNoticed(t *testing.T) {
	t.Parallel()
	file := &Inode{Atime: 0x4141414141414141, Mtime: 0x4242424242424242, Ctime: 0x4343434343434343}
	for field, record := range map[string]Record{"AAAAAAAA": file, "BBBBBBBB": file, "CCCCCCCC": file, "approved": &Xattr{Value: []byte("approved")}} {
		value := Encode(record)
		into := reflect.New(reflect.TypeOf(record).Elem()).Interface().(Record)
		if err := Decode(value, into); err != nil || !reflect.DeepEqual(into, record) {
			t.Fatalf("%+v decodes as %+v: %v", record, into, err)
		}
		for bit := range 8 * len(field) {
			damaged := bytes.Clone(value)
			damaged[bytes.Index(value, []byte(field))+bit/8] ^= 1 << (bit % 8)
			if err := Decode(damaged, into); !errors.Is(err, paddock.ErrCorrupt) {
				t.Fatalf("damage to bit %d of %q gives %v", bit, field, err)
			}
		}
	}
}
