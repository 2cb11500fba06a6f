package schema

import (
	"bytes"
	"errors"
	"testing"

	"github.com/paddockfs/paddock"
)

func TestAFlippedBitInWhatNoOtherRowRepeatsIsNoticed(t *testing.T) {
	t.Parallel()
	link := &Inode{Mode: 0o120777, UID: 0x1111, GID: 0x2222, Rdev: 0x3333, Target: "version-2"}
	value := Encode(link)
	if got := Decoded[Inode](value); got == nil || got.Target != link.Target {
		t.Fatalf("it decodes as %+v", got)
	}
	for _, field := range []string{"\xa1\xff", "\x11\x11", "\x22\x22", "\x33\x33", link.Target} {
		damaged := bytes.Clone(value)
		damaged[bytes.Index(value, []byte(field))+len(field)-1] ^= 1
		if err := Decode(damaged, new(Inode)); !errors.Is(err, paddock.ErrCorrupt) {
			t.Errorf("damage to %q gives %v", field, err)
		}
	}
}

func TestAnInodeOfAnEarlierReleaseNeedsNoChecksum(t *testing.T) {
	t.Parallel()
	value, _ := (&Inode{Target: "version-2"}).MarshalMsg([]byte{format})
	if err := Decode(value, new(Inode)); err != nil {
		t.Fatal(err)
	}
}
