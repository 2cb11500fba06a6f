// Package witness lets a metadata server learn whether its own disk is out of date.
//
// Nothing on a disk can show that the disk is an old copy. So each metadata server
// keeps a mark on its disk, a number that only rises, and has other servers
// remember it. It writes a new mark to its disk before it tells them, and has a
// quorum of them record one before it does anything after a start. A disk whose
// mark is lower than a witness's has therefore lost something.
//
// Every server, metadata or block, is a witness. A Panel is the other side.
package witness

import (
	"context"
	"encoding/binary"
	"hash/crc32"
	"maps"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/wire"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:limit maps:65536
//msgp:ignore Ledger witness

// testimony is the highest known mark of each metadata server, by name.
type testimony struct{ Marks map[string]uint64 }

// exchange tells a witness some marks, and returns all that it has durably recorded.
// Callers pass on every mark that they know, so a witness that lost its own disk soon knows them again.
var exchange = wire.Method[testimony, testimony]{ID: 800, Name: "witness.Exchange", Roles: paddock.RoleServer}

// absorb raises t's marks to other's, and reports whether any rose.
func (t *testimony) absorb(other *testimony) (rose bool) {
	for name, mark := range other.Marks {
		if mark > t.Marks[name] {
			t.Marks[name], rose = mark, true
		}
	}
	return rose
}

// A Ledger is where a witness keeps what it has been told.
type Ledger interface {
	// Load returns what was last saved, or nothing.
	Load() ([]byte, error)
	// Save is atomic and durable.
	Save([]byte) error
}

type witness struct {
	ledger Ledger
	// known holds the testimony when no call has it. It is never changed in place.
	known chan *testimony
}

// Serve makes the server a witness. A ledger that fails its checksum counts as empty.
func Serve(server *wire.Server, ledger Ledger) error {
	saved, err := ledger.Load()
	if err != nil {
		return err
	}
	w := &witness{ledger, make(chan *testimony, 1)}
	w.known <- decode(saved)
	exchange.Handle(server, w.exchange)
	return nil
}

func (w *witness) exchange(ctx context.Context, told *testimony) (*testimony, error) {
	ctx = wire.Lasting(ctx) // the teller leaves once enough others have answered, and one more witness is still worth having
	var known *testimony
	select {
	case known = <-w.known:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	defer func() { w.known <- known }()
	if next := (&testimony{maps.Clone(known.Marks)}); next.absorb(told) {
		if err := w.ledger.Save(encode(next)); err != nil {
			return nil, err
		}
		known = next
	}
	return known, nil
}

func encode(t *testimony) []byte {
	body, _ := t.MarshalMsg(nil)
	return binary.BigEndian.AppendUint32(body, crc32.ChecksumIEEE(body))
}

func decode(saved []byte) *testimony {
	t := &testimony{map[string]uint64{}}
	if end := len(saved) - crc32.Size; end > 0 && crc32.ChecksumIEEE(saved[:end]) == binary.BigEndian.Uint32(saved[end:]) {
		t.UnmarshalMsg(saved[:end])
	}
	return t
}
