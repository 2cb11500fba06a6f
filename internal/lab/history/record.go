package history

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
)

// A Time counts from the start of the load. No two readings are equal, so they
// order events even where virtual time stands still.
type Time = time.Duration

const never Time = math.MaxInt64

// A Record is all that the judge knows.
type Record struct {
	Seed     uint64
	Recovery time.Duration

	Calls      []Call
	Complaints []Complaint
	// Plain are the violations that workers saw for themselves.
	Plain  []Violation
	Faults []Fault
	Rolls  []Roll
}

// A Verb is what a Call did.
type Verb string

const (
	// Changes.
	verbCreate   Verb = "create"     // Name, with O_EXCL
	verbTouch    Verb = "touch"      // Name, without
	verbPublish  Verb = "publish"    // rename a private file to Name
	verbLink     Verb = "link"       // link a private file to Name
	verbRename   Verb = "rename"     // Name to To
	verbRenameIf Verb = "rename-new" // the same, with RENAME_NOREPLACE
	verbUnlink   Verb = "unlink"
	verbChmod    Verb = "chmod"
	verbMkdir    Verb = "mkdir"
	verbRmdir    Verb = "rmdir"
	verbMoveIn   Verb = "move-in"
	verbMoveOut  Verb = "move-out"
	verbWrite    Verb = "write"    // it ends with the fsync or close that follows it
	verbTruncate Verb = "truncate" // and so does this
	// Observations.
	verbStat Verb = "stat"
	verbFind Verb = "find" // whether Name exists
	verbRead Verb = "read"
)

func (v Verb) needsRoom() bool {
	return !slices.Contains([]Verb{verbUnlink, verbRmdir, verbStat, verbFind, verbRead, "list", "probe"}, v)
}

// A Call is one operation and its answer.
type Call struct {
	// Subject is the room or file that it concerns. Each is judged by itself.
	Subject string
	Mount   string
	Worker  int

	Verb     Verb
	Name, To string
	Stamp    Stamp
	Mode     uint32

	Errno   syscall.Errno
	Unknown bool
	// Size is what a stat or a read saw, or the offset of an edit.
	Size int64
	Sum  uint32
	Saw  []Stamp
	// Garbled says why the bytes that were read are not whole writes.
	Garbled string
	// Zeros says that they have a run of zeros, which no write has.
	Zeros bool
	// Mixed says that one of their words may be parts of two writes, and so name a third.
	Mixed bool

	Began, Ended Time
	// Tied is a time by which the call belonged to an epoch for good.
	Tied Time
}

func (c *Call) String() string {
	words := []string{string(c.Verb), c.Name, c.To}
	if c.Stamp != 0 {
		words = append(words, c.Stamp.String())
	}
	if c.isEdit() && c.Size != 0 {
		words = append(words, fmt.Sprint("at ", c.Size))
	}
	if c.Mode != 0 {
		words = append(words, fmt.Sprintf("%#o", c.Mode))
	}
	switch {
	case c.Unknown:
		words = append(words, "-> unknown")
	case c.Errno != 0:
		words = append(words, "->", c.Errno.Error())
	case c.Verb == verbStat || c.Sum != 0:
		words = append(words, fmt.Sprintf("-> %dB", c.Size))
	case c.Verb == verbRead:
		words = append(words, fmt.Sprintf("-> %d ending %v", len(c.Saw), c.Saw[max(0, len(c.Saw)-3):]))
	}
	return strings.Join(strings.Fields(strings.Join(words, " ")), " ")
}

// gave reports whether the call's answer allows for this one.
func (c *Call) gave(errno syscall.Errno) bool { return c.Unknown || c.Errno == errno }

// needsEpoch reports whether the call changed a name or a mode, or may have. A touch that succeeds may only have looked.
func (c *Call) needsEpoch() bool {
	looks := slices.Contains([]Verb{verbStat, verbFind, verbRead}, c.Verb)
	return !c.isEdit() && (c.Unknown || !looks && c.Verb != verbTouch && c.Errno == 0)
}

func (c *Call) isEdit() bool { return c.Verb == verbWrite || c.Verb == verbTruncate }

func (c *Call) overlaps(other *Call) bool { return c.Began < other.Ended && other.Began < c.Ended }

// A Complaint is a system call that failed without a POSIX reason, or was slow.
type Complaint struct {
	Mount, What, Error string
	// NoRoom says that the call needed room, and the error was ENOSPC.
	NoRoom bool
	// Opened is when its file was opened, or else Began.
	Opened, Began, Ended Time
}

// A Fault is something that was done to the cluster.
type Fault struct {
	What string
	// Excuses has the mounts that may get errors because of it.
	Excuses []string
	// Full says that disks were full, so that any mount may be refused room.
	Full         bool
	Began, Ended Time
}

func (f *Fault) excuses(c *Complaint) bool {
	return slices.Contains(f.Excuses, c.Mount) || f.Full && c.NoRoom
}

// A Roll is what the metadata servers said of the epochs, at some moment between two times.
type Roll struct {
	Asked, Answered Time
	Highest         paddock.Epoch
	// Oldest has each mount's lowest epoch whose fence was not recorded.
	Oldest map[string]paddock.Epoch
}

// fencedBy returns a time by which every epoch that the mount had taken at tied was fenced.
func (r *Record) fencedBy(mount string, tied Time) Time {
	first, _ := slices.BinarySearchFunc(r.Rolls, tied, func(roll Roll, t Time) int { return int(roll.Asked - t) })
	for _, roll := range r.Rolls[first:] {
		if oldest, any := roll.Oldest[mount]; !any || oldest > r.Rolls[first].Highest {
			return roll.Answered
		}
	}
	return never
}

// nextFence returns a time by which the epoch that the mount had at began was fenced. It is never if the mount may have had none.
func (r *Record) nextFence(mount string, began Time) Time {
	after, _ := slices.BinarySearchFunc(r.Rolls, began, func(roll Roll, t Time) int { return int(roll.Asked - t) })
	before := after - 1
	for before >= 0 && r.Rolls[before].Answered > began {
		before--
	}
	if before < 0 || after == len(r.Rolls) {
		return never
	}
	epoch := r.Rolls[before].Oldest[mount]
	if epoch == 0 || r.Rolls[after].Oldest[mount] != epoch {
		return never
	}
	for _, roll := range r.Rolls[after:] {
		if roll.Oldest[mount] != epoch {
			return roll.Answered
		}
	}
	return never
}

// A recorder fills a Record from many goroutines.
type recorder struct {
	start time.Time

	mu     sync.Mutex
	last   Time
	record Record
}

// Now reads the record's clock.
func (r *recorder) Now() Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.last = max(r.last+1, time.Since(r.start))
	return r.last
}

func (r *recorder) note(fn func(*Record)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fn(&r.record)
}

// Fault notes that a fault is about to begin. Calls on any mount may wait until it
// has ended, but only those on the excused mounts may fail.
func (r *recorder) Fault(what string, excuses ...string) (ended func()) {
	return r.begin(Fault{What: what, Excuses: excuses})
}

// FullDisks is Fault for one that excuses ENOSPC on every mount, but not from a read or a delete.
func (r *recorder) FullDisks(what string) (ended func()) {
	return r.begin(Fault{What: what, Full: true})
}

func (r *recorder) begin(fault Fault) (ended func()) {
	var index int
	fault.Began, fault.Ended = r.Now(), never
	r.note(func(record *Record) { index, record.Faults = len(record.Faults), append(record.Faults, fault) })
	return func() {
		now := r.Now()
		r.note(func(record *Record) { record.Faults[index].Ended = now })
	}
}

// SawEpochs notes an answer to api.Epochs that was asked for after Now returned
// asked. One goroutine should ask a few times a second.
func (r *recorder) SawEpochs(asked Time, epochs []api.EpochStatus) {
	roll := Roll{Asked: asked, Answered: r.Now(), Oldest: map[string]paddock.Epoch{}}
	for _, e := range slices.Backward(epochs) {
		roll.Highest = max(roll.Highest, e.Epoch)
		if e.State != "fenced" {
			roll.Oldest[e.Name] = e.Epoch
		}
	}
	r.note(func(record *Record) { record.Rolls = append(record.Rolls, roll) })
}
