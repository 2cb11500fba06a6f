package acl

import (
	"slices"
	"syscall"
	"testing"
)

var (
	owner, group, mask, other = Entry{Owner, 0, 7}, Entry{OwningGroup, 0, 5}, Entry{Mask, 0, 6}, Entry{Other, 0, 1}
	guest                     = Entry{User, 9, 4}
)

func withGuests(n int) string {
	return Encode(slices.Concat([]Entry{owner}, slices.Repeat([]Entry{guest}, n), []Entry{group, mask, other})...)
}

func TestParseRefusesWhatLinuxDoes(t *testing.T) {
	for name, test := range map[string]struct {
		value string
		want  error
	}{
		"no entries":          {header, nil},
		"only a mode":         {Encode(owner, group, other), nil},
		"a mask for nobody":   {withGuests(0), nil},
		"the longest":         {withGuests(MaxEntries - 4), nil},
		"too long":            {withGuests(MaxEntries - 3), syscall.E2BIG},
		"cut short":           {withGuests(1)[:41], syscall.EINVAL},
		"half a header":       {header[:2], syscall.EINVAL},
		"another version":     {"\x03" + withGuests(1)[1:], syscall.EOPNOTSUPP},
		"a guest but no mask": {Encode(owner, guest, group, other), syscall.EINVAL},
		"no others":           {Encode(owner, group), syscall.EINVAL},
		"two owners":          {Encode(owner, owner, group, other), syscall.EINVAL},
		"out of order":        {Encode(owner, group, guest, mask, other), syscall.EINVAL},
		"an unknown tag":      {Encode(owner, group, other, Entry{Tag: 64}), syscall.EINVAL},
		"an unknown bit":      {Encode(owner, group, Entry{Other, 0, 8}), syscall.EINVAL},
		"a guest of no ID":    {Encode(owner, Entry{User, noID, 4}, group, mask, other), syscall.EINVAL},
	} {
		if _, err := Parse(test.value); err != test.want {
			t.Errorf("%s: got %v, want %v", name, err, test.want)
		}
	}
}

func TestTheModeHoldsTheOwnerTheMaskAndTheOthers(t *testing.T) {
	if mode, rest := Split(Encode(owner, group, other)); mode != 0o751 || rest != "" {
		t.Errorf("a list without a mask left %o and %q", mode, rest)
	}
	mode, rest := Split(withGuests(1))
	if mode != 0o761 || Join(mode, rest) != withGuests(1) {
		t.Errorf("a list with one left %o and %q", mode, rest)
	}
	if got, want := Join(0o400, rest), Encode(Entry{Owner, 0, 4}, guest, group, Entry{Tag: Mask}, Entry{Tag: Other}); got != want {
		t.Errorf("after a chmod it is %q, want %q", got, want)
	}
}
