package bench

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"
)

// maxComplaints bounds the errors and wrong answers that a result spells out.
const maxComplaints = 10

// A Result is what one copy measured, or several copies together.
type Result struct {
	Load    string    `json:"load"`
	Seed    uint64    `json:"seed"`
	Start   time.Time `json:"start"`
	Copies  int       `json:"copies"`
	Merged  []int     `json:"merged_copies"`
	Threads int       `json:"threads"`
	// Offered is the scheduled rate, or 0 for flat out.
	Offered float64 `json:"offered_per_second"`
	// TextureBytes is the size of the textures that the run made.
	TextureBytes int64 `json:"texture_bytes,omitempty"`
	// Tally leaves the victims out.
	Tally
	Victims *Tally `json:"victims,omitempty"`
	// Split divides the waits of Render's small files, and LateSplit those of them that were over 50 ms.
	Split     Split `json:"split,omitzero"`
	LateSplit Split `json:"late_split,omitzero"`
	// Parts are the phases of a load, and work that runs beside it. Their errors are also in Tally.
	Parts    []*Tally   `json:"parts,omitempty"`
	Mounts   []MountRow `json:"mounts"`
	Timeline []Second   `json:"timeline"`
}

// A Tally counts one kind of work.
type Tally struct {
	Name    string  `json:"name,omitempty"`
	Unit    string  `json:"unit"`
	Seconds float64 `json:"seconds"`
	// Done counts what succeeded within the measured time.
	Done      int64   `json:"done"`
	PerSecond float64 `json:"per_second"`
	Bytes     int64   `json:"bytes"`
	MBPerSec  float64 `json:"mb_per_second"`
	// Changes counts creates, closes that publish, renames and deletes. For Paddock each is one transaction.
	Changes       int64   `json:"transactions"`
	ChangesPerSec float64 `json:"transactions_per_second"`
	// Waits run from when work was due. Large files are left out; what failed or never finished is not.
	Waits Waits `json:"waits"`
	// LongestStall is the longest that a thread spent on one piece of work of any size or kind.
	LongestStall float64  `json:"longest_stall_ms"`
	Unfinished   int64    `json:"unfinished"`
	Deleted      int64    `json:"deleted"`
	Checked      int64    `json:"checked"`
	Errors       int64    `json:"errors"`
	Wrong        int64    `json:"wrong_answers"`
	Complaints   []string `json:"complaints,omitempty"`
	// CheckedForOthers counts those of the checked files that another copy had written.
	CheckedForOthers int64 `json:"checked_for_others,omitempty"`
	// NoRoom counts those of the errors that were ENOSPC.
	NoRoom int64 `json:"no_room,omitempty"`
}

// A MountRow shows which mounts suffered.
type MountRow struct {
	Name         string  `json:"name"`
	Victim       bool    `json:"victim,omitempty"`
	Done         int64   `json:"done"`
	Errors       int64   `json:"errors"`
	LongestStall float64 `json:"longest_stall_ms"`
}

// A Second describes the work that ended in one second. Only VictimsDone includes the victims.
type Second struct {
	Done        int64    `json:"done"`
	VictimsDone int64    `json:"victims_done,omitempty"`
	Bytes       int64    `json:"bytes"`
	Errors      int64    `json:"errors"`
	Waits       Waits    `json:"waits"`
	Events      []string `json:"events,omitempty"`
}

// Err says whether the run is void: any mount gave a wrong answer, or a survivor failed a call.
func (r *Result) Err() error {
	wrong := r.Wrong
	if r.Victims != nil {
		wrong += r.Victims.Wrong
	}
	if wrong > 0 || r.Errors > 0 {
		return fmt.Errorf("%d wrong answers, and %d errors on mounts that are no victims", wrong, r.Errors)
	}
	return nil
}

func (r *Result) part(name, unit string) *Tally {
	i := slices.IndexFunc(r.Parts, func(t *Tally) bool { return t.Name == name })
	if i < 0 {
		i = len(r.Parts)
		r.Parts = append(r.Parts, &Tally{Name: name, Unit: unit})
	}
	return r.Parts[i]
}

func (r *Result) second(i int) *Second {
	for len(r.Timeline) <= i {
		r.Timeline = append(r.Timeline, Second{})
	}
	return &r.Timeline[i]
}

// Merge adds up the results of every copy of one run.
func Merge(results []*Result) (*Result, error) {
	if len(results) == 0 {
		return nil, errors.New("no results to merge")
	}
	first := results[0]
	sum := &Result{Load: first.Load, Seed: first.Seed, Start: first.Start, Copies: first.Copies}
	for _, r := range results {
		if r.Load != sum.Load || r.Seed != sum.Seed || !r.Start.Equal(sum.Start) {
			return nil, errors.New("the results differ in load, seed or start time, so they are not of one run")
		}
		sum.add(r)
	}
	slices.Sort(sum.Merged)
	if len(sum.Merged) != sum.Copies || len(slices.Compact(slices.Clone(sum.Merged))) != sum.Copies {
		return nil, fmt.Errorf("the run had %d copies, but these are the results of copies %v", sum.Copies, sum.Merged)
	}
	sum.summarize()
	return sum, nil
}

func (r *Result) add(other *Result) {
	r.Merged = append(r.Merged, other.Merged...)
	r.Threads += other.Threads
	r.Offered += other.Offered
	r.TextureBytes += other.TextureBytes
	r.Mounts = append(r.Mounts, other.Mounts...)
	r.Tally.add(&other.Tally)
	r.Split.add(other.Split)
	r.LateSplit.add(other.LateSplit)
	if other.Victims != nil {
		r.Victims = cmp.Or(r.Victims, &Tally{})
		r.Victims.add(other.Victims)
	}
	for _, part := range other.Parts {
		r.part(part.Name, part.Unit).add(part)
	}
	for i, theirs := range other.Timeline {
		ours := r.second(i)
		ours.Done += theirs.Done
		ours.VictimsDone += theirs.VictimsDone
		ours.Bytes += theirs.Bytes
		ours.Errors += theirs.Errors
		ours.Waits.add(theirs.Waits)
		ours.Events = append(ours.Events, theirs.Events...)
	}
}

func (t *Tally) add(other *Tally) {
	t.Name, t.Unit = other.Name, other.Unit
	t.Seconds = max(t.Seconds, other.Seconds)
	t.Done += other.Done
	t.Bytes += other.Bytes
	t.Changes += other.Changes
	t.Waits.add(other.Waits)
	t.LongestStall = max(t.LongestStall, other.LongestStall)
	t.Unfinished += other.Unfinished
	t.Deleted += other.Deleted
	t.Checked += other.Checked
	t.CheckedForOthers += other.CheckedForOthers
	t.Errors += other.Errors
	t.NoRoom += other.NoRoom
	t.Wrong += other.Wrong
	room := maxComplaints - len(t.Complaints)
	t.Complaints = append(t.Complaints, other.Complaints[:min(room, len(other.Complaints))]...)
}

func (r *Result) tallies() []*Tally {
	all := []*Tally{&r.Tally}
	if r.Victims != nil {
		all = append(all, r.Victims)
	}
	return append(all, r.Parts...)
}

// summarize works out every figure that derives from others.
func (r *Result) summarize() {
	for _, t := range r.tallies() {
		if t.Seconds > 0 {
			t.PerSecond, t.MBPerSec = float64(t.Done)/t.Seconds, float64(t.Bytes)/1e6/t.Seconds
			t.ChangesPerSec = float64(t.Changes) / t.Seconds
		}
		t.Waits.summarize()
	}
	for i := range r.Timeline {
		r.Timeline[i].Waits.summarize()
	}
}

// Print writes the result for a person.
func (r *Result) Print(w io.Writer) {
	pace := "flat out"
	if r.Offered > 0 {
		pace = fmt.Sprintf("%.0f %s/s offered", r.Offered, r.Unit)
	}
	fmt.Fprintf(w, "%s: %d mounts, %d threads, %s, seed %d\n", r.Load, len(r.Mounts), r.Threads, pace, r.Seed)
	if r.Done > 0 || len(r.Parts) == 0 {
		r.printRate(w)
	}
	r.Split.print(w, "all")
	r.LateSplit.print(w, "late")
	for _, part := range r.Parts {
		part.printRate(w)
	}
	r.printTrouble(w)
	if r.Victims != nil {
		r.Victims.printRate(w)
		r.Victims.printTrouble(w)
	}
}

func (t *Tally) printRate(w io.Writer) {
	fmt.Fprintf(w, "  %-8s %.0f %s/s", cmp.Or(t.Name, "rate"), t.PerSecond, t.Unit)
	if t.Changes > 0 {
		fmt.Fprintf(w, ", %.0f transactions/s", t.ChangesPerSec)
	}
	if t.Bytes > 0 {
		fmt.Fprintf(w, ", %.0f MB/s", t.MBPerSec)
	}
	if len(t.Waits.Buckets) > 0 {
		fmt.Fprintf(w, "; waits in ms: median %.1f, slowest 1%% %.1f, longest %.0f", t.Waits.P50, t.Waits.P99, t.Waits.Max)
	}
	fmt.Fprintln(w)
}

func (t *Tally) printTrouble(w io.Writer) {
	fmt.Fprintf(w, "  %-8s longest stall %.0f ms; %d deleted, %d read back; %d unfinished, %d errors, %d wrong answers\n",
		"", t.LongestStall, t.Deleted, t.Checked, t.Unfinished, t.Errors, t.Wrong)
	for _, complaint := range t.Complaints {
		fmt.Fprintf(w, "  %-8s %s\n", "", complaint)
	}
}
