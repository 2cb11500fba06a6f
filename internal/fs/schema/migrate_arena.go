package schema

import (
	"slices"

	"github.com/paddockfs/paddock"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:limit arrays:65536
//msgp:vartuple format5Arena

// A format5Arena is an Arena as formats 1 to 5 stored it. The oldest have only the first six fields.
type format5Arena struct {
	Copies  []string
	Owner   paddock.Epoch
	Token   paddock.Token
	Sealed  uint64
	Version uint64
	// Leaving, if set, is the server that the last of Copies replaces, or format5NoServer.
	Leaving          string
	Missed, Unproved []string
}

const format5NoServer = "(no server)"

// arenaToFormat6 gives each copy a state. A row may give rise to no other, so the healer builds the indexes.
func arenaToFormat6(value []byte) []byte {
	var old format5Arena
	if unmarshal(value, &old) != nil {
		return value
	}
	record := &Arena{Copies: WholeCopies(old.Copies...), Owner: old.Owner, Token: old.Token, Sealed: old.Sealed, Version: old.Version}
	for i, server := range old.Copies {
		switch c := &record.Copies[i]; {
		case old.Leaving != "" && i == len(old.Copies)-1:
			if c.State = Filling; old.Leaving != format5NoServer {
				c.Replaces = old.Leaving
			}
		case slices.Contains(old.Unproved, server), slices.Contains(old.Missed, server):
			c.State = Unproved // its proof mends each listed copy from the others
		}
	}
	for _, server := range old.Missed {
		if record.CopyOn(server) == nil {
			record.Copies = append(record.Copies, Copy{Server: server, State: Missed})
		}
	}
	return marshal(record)
}
