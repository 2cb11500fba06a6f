package check

import (
	"fmt"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
)

// kinds describes each Kind. The scrubber mends the safe ones: those whose repair
// only restores what other records already say, and takes no name and no byte from a file.
var kinds = [...]struct {
	name string
	safe bool
}{
	BadRecord:             {"bad record", false},
	MissingInode:          {"missing inode", false},
	WrongType:             {"wrong type", false},
	MisplacedExtent:       {"misplaced extent", false},
	MissingExtent:         {"missing extent", false},
	WrongOwner:            {"wrong reverse map", true},
	DoubleOwned:           {"double-owned extent", false},
	StrayOwner:            {"stray reverse map", false},
	WrongAllocation:       {"wrong allocation", false},
	WrongEntry:            {"wrong entry", false},
	DanglingEntry:         {"dangling entry", false},
	MissingLink:           {"missing link", false},
	Unreachable:           {"unreachable inode", false},
	StrayLink:             {"stray link", false},
	DetachedCycle:         {"detached cycle", false},
	WrongCount:            {"wrong count", true},
	WronglyCondemned:      {"wrongly condemned", true},
	UnfinishedFence:       {"unfinished fence", true},
	UnfinishedTransaction: {"unfinished transaction", false},
	UnrecordedArena:       {"unrecorded arena", false},
	WrongIndex:            {"wrong index", true},
	BadCopy:               {"bad copy", true},
	LostData:              {"lost data", false},
	StrayArena:            {"stray arena", true},
	LeakedSpace:           {"leaked space", true},
	WrongAccount:          {"wrong account", true},
	LostHistory:           {"lost history", false},
	UnusedHolder:          {"unused snapshot data", false},
	KnownLoss:             {"known loss", false},
	StaleSetting:          {"stale setting", false},
}

func (k Kind) String() string {
	if int(k) < len(kinds) {
		return kinds[k].name
	}
	return fmt.Sprintf("finding %d", k)
}

// MarshalText makes JSON use the name.
func (k Kind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (k *Kind) UnmarshalText(text []byte) error {
	for i, kind := range kinds {
		if kind.name == string(text) {
			*k = Kind(i)
			return nil
		}
	}
	return fmt.Errorf("%q is no kind of finding", text)
}

func (f *Finding) String() string {
	if f.Path == "" {
		return fmt.Sprintf("%s: %s", f.Kind, f.Detail)
	}
	return fmt.Sprintf("%s: %q: %s", f.Kind, f.Path, f.Detail)
}

func (s Subject) partition() paddock.Partition { return kv.Key(s.Key).Partition() }
