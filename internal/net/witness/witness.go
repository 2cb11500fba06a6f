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
	"slices"
	"sync"
	"sync/atomic"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:limit maps:65536 arrays:65536
//msgp:tuple gap
//msgp:ignore Ledger Witness sentry

// testimony is the highest known mark of each metadata server, by name.
type testimony struct {
	Marks map[string]uint64
	// Gaps is never changed in place. An older program passes over it.
	Gaps []gap
	// Recorded is what a witness has been told first hand, and is never changed in place. A message from a
	// metadata server has its name and its own part of that instead. An older program passes over all three.
	Recorded        Recorded `msg:",omitempty"`
	Teller          string   `msg:",omitempty"`
	TellersRecorded uint64   `msg:",omitempty"`
	// Rollback is the latest that Recorded has shown, kept once those marks are overwritten. It is never passed on. See rollback.go.
	Rollback uint64 `msg:",omitempty"`
}

// Recorded has a recorded mark of some metadata servers, by name. See recorded.go.
type Recorded map[string]uint64

// A Sighting is what a Bystander has seen.
type Sighting struct {
	Founding uint64
	Marks    Recorded
}

// A Verdict says whether the servers have abandoned what was seen. If not, it may bring that up to date.
type Verdict struct {
	WentBack bool
	Newer    Sighting
}

// A gap is the marks between two that a server skipped at a start. See gaps.go.
type gap struct {
	Server        string
	After, Before uint64
}

func (t *testimony) clone() *testimony {
	return &testimony{Marks: maps.Clone(t.Marks), Gaps: t.Gaps, Recorded: t.Recorded, Rollback: t.Rollback}
}

// exchange tells a witness some marks, and returns all that it has durably recorded.
// Callers pass on every mark that they know, so a witness that lost its own disk soon knows them again.
var exchange = wire.Method[testimony, testimony]{ID: 800, Name: "witness.Exchange", Roles: paddock.RoleServer}

// absorb raises t's marks to other's, adds its gaps, and reports whether that changed anything. It takes nothing from another founding.
func (t *testimony) absorb(other *testimony) (rose bool) {
	if t.founding().Conflicts(other.founding()) {
		return false
	}
	for name, mark := range other.Marks {
		if mark > t.Marks[name] {
			t.Marks[name], rose = mark, true
		}
	}
	if len(other.Gaps) > 0 && !slices.Equal(other.Gaps, t.Gaps) {
		merged := mergeGaps(t.Gaps, other.Gaps)
		t.Gaps, rose = merged, rose || !slices.Equal(merged, t.Gaps)
	}
	t.takeRecorded(other) // it is not worth a save of its own
	return rose
}

// A Ledger is where a witness keeps what it has been told.
type Ledger interface {
	// Load returns what was last saved, or nothing.
	Load() ([]byte, error)
	// Save is atomic and durable.
	Save([]byte) error
}

// A Witness is one server's memory of the marks.
type Witness struct {
	ledger Ledger
	// known holds the testimony when no call has it. It is never changed in place.
	known chan *testimony
	// latest is the same, for those who must not wait for the disk.
	latest atomic.Pointer[testimony]
	sentry atomic.Pointer[sentry]
	// recorded is the last mark of this witness's own server that is known to be.
	recorded atomic.Uint64

	mu sync.Mutex
	// news is what the waiting calls have brought. One save takes it all, since a queue of
	// saves would grow without end on a disk that is slower than the marks come.
	news []*testimony
}

// Serve makes the server a witness. A ledger that fails its checksum counts as empty.
func Serve(server *wire.Server, ledger Ledger) (*Witness, error) {
	saved, err := ledger.Load()
	if err != nil {
		return nil, err
	}
	w := &Witness{ledger: ledger, known: make(chan *testimony, 1)}
	w.latest.Store(decode(saved))
	w.known <- w.latest.Load()
	exchange.Handle(server, w.exchange)
	return w, nil
}

func (w *Witness) exchange(ctx context.Context, told *testimony) (*testimony, error) {
	ctx = wire.Lasting(ctx) // the teller leaves once enough others have answered, and one more witness is still worth having
	w.addNews(told)
	defer w.dropNews(told)
	var known *testimony
	select {
	case known = <-w.known:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	defer func() { w.known <- known }()
	if next := known.clone(); next.absorb(told) {
		w.shareNews(next)
		next.Rollback = max(known.Rollback, next.rollbackPast(known.Recorded))
		if err := w.warn(ctx, known, next); err != nil {
			return nil, err
		}
		if err := w.ledger.Save(encode(next)); err != nil {
			return nil, err
		}
		known = next
		w.latest.Store(next)
	}
	return known, nil
}

func (w *Witness) addNews(told *testimony) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.news = append(w.news, told)
}

func (w *Witness) dropNews(told *testimony) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.news = slices.DeleteFunc(w.news, func(t *testimony) bool { return t == told })
}

// shareNews adds to next what the waiting calls have brought, so that they find it saved.
func (w *Witness) shareNews(next *testimony) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, told := range w.news {
		next.absorb(told)
	}
}

func encode(t *testimony) []byte {
	body, _ := t.MarshalMsg(nil)
	return binary.BigEndian.AppendUint32(body, crc32.ChecksumIEEE(body))
}

func decode(saved []byte) *testimony {
	t := &testimony{Marks: map[string]uint64{}}
	if end := len(saved) - crc32.Size; end > 0 && crc32.ChecksumIEEE(saved[:end]) == binary.BigEndian.Uint32(saved[end:]) {
		t.UnmarshalMsg(saved[:end])
	}
	return t
}
