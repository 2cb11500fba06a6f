package client

import (
	"testing"

	"github.com/paddockfs/paddock/internal/fs/schema"
)

func TestANewTryFetchesOnlyWhatHasChanged(t *testing.T) {
	at := func(from, piece uint64, done bool) fetch {
		return fetch{span{from, make([]byte, 1)}, schema.Extent{Piece: schema.Piece{Arena: 1, Offset: piece}}, done}
	}
	earlier := plan{fetches: []fetch{at(0, 10, true), at(1, 11, true), at(2, 12, false)}}
	p := plan{fetches: []fetch{at(0, 10, false), at(1, 21, false), at(2, 22, false)}}
	if repeats := p.inherit(earlier); repeats || !p.fetches[0].done || p.fetches[1].done || p.fetches[2].done {
		t.Errorf("it repeats a failure: %v, and its fetches are %+v", repeats, p.fetches)
	}
	if same := (plan{fetches: []fetch{at(2, 12, false)}}); !same.inherit(earlier) || same.fetches[0].done {
		t.Error("a fetch that failed is not tried again, or does not count towards a loss")
	}
}
