package schema

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/tinylib/msgp/msgp"
)

func TestArenasOfEveryOlderFormatAreGivenStates(t *testing.T) {
	type names = []string
	for name, test := range map[string]struct {
		copies names
		// rest has Leaving, Missed and Unproved, or as many of them as the record had.
		rest []any
		want []Copy
	}{
		"six fields":     {names{"a", "b"}, []any{""}, WholeCopies("a", "b")},
		"seven fields":   {names{"a", "b"}, []any{"", names{"c"}}, []Copy{{Server: "a"}, {Server: "b"}, {Server: "c", State: Missed}}},
		"unproved":       {names{"a", "b"}, []any{"", names{}, names{"b", "unlisted"}}, []Copy{{Server: "a"}, {Server: "b", State: Unproved}}},
		"moving":         {names{"a", "b", "c"}, []any{"a", names{}, names{"a"}}, []Copy{{Server: "a", State: Unproved}, {Server: "b"}, {Server: "c", State: Filling, Replaces: "a"}}},
		"adding a copy":  {names{"a", "b"}, []any{"(no server)", names{"b"}, names{}}, []Copy{{Server: "a"}, {Server: "b", State: Filling}}},
		"listed, missed": {names{"a", "b"}, []any{"", names{"a"}, names{}}, []Copy{{Server: "a", State: Unproved}, {Server: "b"}}},
		"no copies":      {names{}, []any{"a", names{}, names{}}, nil},
	} {
		old, err := msgp.AppendIntf([]byte{format}, append([]any{test.copies, uint64(7), uint64(8), uint64(9), uint64(10)}, test.rest...))
		if err != nil {
			t.Fatal(err)
		}
		for from := 1; from <= 5; from++ {
			value := Migrate(from, ArenaKey(1), old)
			if got, want := Decoded[Arena](value), (&Arena{Copies: test.want, Owner: 7, Token: 8, Sealed: 9, Version: 10}); !reflect.DeepEqual(got, want) {
				t.Errorf("%s, from format %d: got %+v, want %+v", name, from, got, want)
			}
			if !bytes.Equal(Migrate(from, ArenaKey(1), value), value) {
				t.Errorf("%s: a second migration changes it", name)
			}
		}
	}
	if damaged := []byte("garbage"); !bytes.Equal(Migrate(5, ArenaKey(1), damaged), damaged) {
		t.Error("a damaged record is not left for fsck")
	}
}
