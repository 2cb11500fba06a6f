package arena

import (
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/wait"
)

// A member is what the leader knows of a block server. It is guarded by the term's lock, and copied to be used outside it.
//
// Three things about it vary apart, and the methods below name their combinations:
//
//   - Whether it answers: it is up, or down, or has been down for so long that it is lost.
//   - Whether it holds what it should: it is behind after every restart, until it has caught up.
//   - What the operator wants of it, which is the State in its record.
type member struct {
	name   string
	record schema.BlockServer // as stored, but with its Domain resolved (domains.go)
	// stranger says that the name is no server's.
	stranger bool
	// said is its last description, raised by the tenures that have been placed on it since.
	said    block.Description
	saidAt  time.Time // when that was asked for
	upAt    time.Time // when it last answered well, or the term began
	up      bool
	overdue bool // it has been down for longer than the grace
	runs    runs
	// turns counts the times that it has gone down or come up.
	turns int
	// firstToken is the first that this term has lent on its present run, or 0. No later one was open on an earlier run.
	firstToken paddock.Token
	// uncheckedBoot is a run that may be on a copy of its disk from the last second: see lastwrites.go.
	uncheckedBoot uint64
	// swappedBoot is a run that began in the place of the last accepted file: see standin.go.
	swappedBoot uint64
	// debt is what its refill needs: see refill.go.
	debt debt
	// filling is how many copies it is being given now.
	filling int
	// empty says that no arena lists it or has missed it, and that none will while it stays as it is.
	empty bool
	// doubted says that one of its copies is not whole, or is of an arena that has too few.
	doubted bool
	// tidied says that its stray copies have been dismissed since its last restart and its last order.
	// Of a server that is being drained, it also says that it holds nothing else.
	tidied bool
	// lookedOverAt is when this term last looked for such copies.
	lookedOverAt time.Time

	probeWanted wait.Bell
}

// stranger stands for a name that only a damaged record can list.
func stranger(name string) member {
	return member{name: name, stranger: true, record: schema.BlockServer{State: schema.Abandoned}}
}

// abandoned reports whether the operator has given up whatever only the server holds.
func (m member) abandoned() bool { return m.record.State == schema.Abandoned }

// judged reports whether the states of the server's copies allow for its last restart.
func (m member) judged() bool { return m.said.Boot == m.record.Judged || !m.behind() }

// isSuspect reports whether the server's disk may be other than it was when the server last caught up, and then left it.
func (m member) isSuspect() bool {
	return m.record.Suspect || m.record.StandIn || !m.sameDisk() || m.wentBack() || m.said.File != m.record.File || m.said.FailedSample
}

// hasUnstoredNews reports whether some of the server's copies may be in a worse state than their records say.
func (m member) hasUnstoredNews() bool {
	return m.record.JudgedDomain != m.record.Domain || m.up && len(m.said.Damaged) > 0
}

// lost reports whether healing goes on without the server.
func (m member) lost() bool { return !m.up && (m.overdue || m.record.State >= schema.Removing) }

// behind reports whether the server has restarted, or been lost, since it last caught up.
func (m member) behind() bool { return m.said.Boot != m.record.Boot }

// sameDisk reports whether its disk is the one that last caught up, or at worst an older copy of that.
func (m member) sameDisk() bool { return m.said.Disk == m.record.Disk }

// whole reports whether the server is known to hold all that it should.
func (m member) whole() bool { return m.up && !m.behind() }

// catchingUp reports whether the server may lack something, if only its share of the data.
func (m member) catchingUp() bool {
	return !m.whole() && !m.empty || m.doubted || m.filling > 0 || m.available() && m.record.Owed
}

// drained reports whether the server is out of service, and has no copy that is needed.
func (m member) drained() bool {
	return m.record.State != schema.Active && m.empty && (m.tidied || m.lost())
}

// draining reports whether the server is on its way out, and nothing that it holds has been given up.
func (m member) draining() bool {
	return m.record.State == schema.Draining || m.record.State == schema.Removing
}

// departing reports whether the server's copies should be elsewhere.
func (m member) departing() bool { return m.lost() || m.record.State != schema.Active }

// passedOverSince reports whether the server has been unfit for new copies all the time since then.
func (m member) passedOverSince(then member) bool {
	stillDown := !then.up && m.turns == then.turns
	return stillDown || then.record.State != schema.Active && m.record.Orders == then.record.Orders
}

func (m member) available() bool { return m.up && m.record.State == schema.Active }

// loopStarts is how many runs in a row must end early before a server is taken to be in a crash loop.
const loopStarts = 5

// runs notices a server that answers after each start, and stops again before it has caught up. It is never
// down for the grace, and yet its copies are of little use. So it counts as lost until a run has lasted.
type runs struct {
	boot    uint64
	beganAt time.Time // when that run first answered
	// starts counts the runs since the server was last whole, or had lasted. That was at soundAt.
	starts  int
	soundAt time.Time
}

func (r *runs) note(boot uint64, whole bool, now time.Time, grace time.Duration) {
	if boot != r.boot {
		r.boot, r.beganAt, r.starts = boot, now, r.starts+1
	}
	if whole || now.Sub(r.beganAt) > grace/2 || r.soundAt.IsZero() {
		r.pardon(now)
	}
}

// pardon begins the count again.
func (r *runs) pardon(now time.Time) { r.starts, r.soundAt = 0, now }

func (r runs) looping(grace time.Duration) bool {
	return r.starts >= loopStarts && time.Since(r.soundAt) > grace
}
