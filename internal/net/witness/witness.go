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

func (t *testimony) clone() *testimony {
	next := *t
	next.Marks = maps.Clone(t.Marks)
	return &next
}

// exchange tells a witness some marks, and returns all that it has durably recorded.
// Callers pass on every mark that they know, so a witness that lost its own disk soon knows them again.
// ExchangeID is the method by which a witness is asked and told.
const ExchangeID = 800

var exchange = wire.Method[statement, statement]{ID: ExchangeID, Name: "witness.Exchange", Roles: paddock.RoleServer}

// absorb raises t's marks to those that it is told, and reports whether that is worth a save.
// It takes nothing from another founding, or from an earlier incarnation.
func (t *testimony) absorb(told *statement) (rose bool) {
	other := &told.Testimony
	if t.isForeign(other) || other.Incarnation < t.Incarnation {
		return false
	}
	if other.Founding > t.Founding {
		t.Founding, rose = other.Founding, true
	}
	if other.Incarnation > t.Incarnation {
		t.Incarnation, t.Marks, t.Lineages, t.Overheard, rose = other.Incarnation, map[string]uint64{}, nil, nil, true
	}
	tookMark := t.takeRecorded(told)
	tookLineage := t.takeLineage(told)
	if rose = rose || tookMark || tookLineage; t.forks(other) {
		return rose
	}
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

// A Witness is one server's memory of the marks.
type Witness struct {
	// HoldsNothing, if it is set before the server runs, reports whether its server has no data that Evidence could be about.
	HoldsNothing func() bool

	ledger Ledger
	// known holds the testimony when no call has it. It is never changed in place.
	known chan *testimony
	// latest is the same, for those who must not wait for the disk.
	latest atomic.Pointer[testimony]
	self   atomic.Pointer[self]
	// met has the names of the servers that this process has heard from while they ran.
	met sync.Map
	// heard has the last heardMark that each server has reported to this process, by name.
	heard   sync.Map
	format1 format1Ledger

	mu sync.Mutex
	// news is what the waiting calls have brought. One save takes it all, since a queue of
	// saves would grow without end on a disk that is slower than the marks come.
	news []*statement
}

// Serve makes the server a witness. A ledger that fails its checksum counts as empty.
func Serve(server *wire.Server, ledger Ledger) (*Witness, error) {
	saved, err := ledger.Load()
	if err != nil {
		return nil, err
	}
	w := &Witness{ledger: ledger, known: make(chan *testimony, 1)}
	known := decode(saved)
	w.recallFormat1(saved, known)
	w.latest.Store(known)
	w.known <- known
	exchange.Handle(server, w.exchange)
	return w, nil
}

// Heard returns the highest mark that the witness has for each server. It must not be changed.
func (w *Witness) Heard() map[string]uint64 { return w.latest.Load().Marks }

func (w *Witness) exchange(ctx context.Context, told *statement) (*statement, error) {
	ctx = wire.Lasting(ctx) // the teller leaves once enough others have answered, and one more witness is still worth having
	if told.Abandons && w.upholdsAgainst(told.Teller, told.Recorded.Boot) {
		told = &statement{Asker: told.Asker} // the teller is to stand by
	}
	w.addNews(told)
	defer w.dropNews(told)
	known, err := w.update(ctx, func(next *testimony) bool {
		before := next.Incarnation
		rose := next.absorb(told)
		if rose {
			w.shareNews(next)
		}
		if next.Incarnation > before && w.HoldsNothing != nil && w.HoldsNothing() {
			next.dropEvidence()
		}
		return rose
	})
	if err != nil {
		return nil, err
	}
	w.meet(told, known)
	s := w.self.Load()
	abandons := s != nil && s.lineage.Abandons(told.Testimony.Seen[s.name])
	return &statement{Testimony: *known, Abandons: abandons, Outlived: w.hasMet(told.Asker)}, nil
}

// update lets change alter a copy of the testimony, and saves that if it reports true.
func (w *Witness) update(ctx context.Context, change func(*testimony) bool) (*testimony, error) {
	var known *testimony
	select {
	case known = <-w.known:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	defer func() { w.known <- known }()
	if next := known.clone(); change(next) {
		if err := w.ledger.Save(encode(next)); err != nil {
			return nil, err
		}
		known = next
		w.latest.Store(next)
	}
	return known, nil
}

func (w *Witness) addNews(told *statement) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.news = append(w.news, told)
}

func (w *Witness) dropNews(told *statement) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.news = slices.DeleteFunc(w.news, func(s *statement) bool { return s == told })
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

// checked returns what encode was given, or nothing if the checksum fails.
func checked(saved []byte) []byte {
	if end := len(saved) - crc32.Size; end > 0 && crc32.ChecksumIEEE(saved[:end]) == binary.BigEndian.Uint32(saved[end:]) {
		return saved[:end]
	}
	return nil
}

func decode(saved []byte) *testimony {
	t := &testimony{Marks: map[string]uint64{}}
	t.UnmarshalMsg(checked(saved))
	t.migrate()
	return t
}
