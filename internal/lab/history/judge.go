package history

import (
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/anishathalye/porcupine"
)

// A Rule is something that a record can break.
type Rule string

// The rules.
const (
	// Linearizable also covers durability and appends, since every room is read at the end.
	Linearizable Rule = "linearizable"
	// Whole is broken by bytes that are not whole writes.
	Whole Rule = "whole"
	// Fenced is broken by a write that is confirmed although it began after its epoch's fence.
	Fenced Rule = "fenced"
	// Unexcused is broken by an error that no fault accounts for.
	Unexcused Rule = "unexcused"
	// Progress is broken by a call that waits for longer than faults account for, and by a failed audit.
	Progress Rule = "progress"
	// Undecided is broken by a history that could not be checked in time.
	Undecided Rule = "undecided"
)

// A Violation is a broken rule.
type Violation struct {
	Rule Rule   `json:"rule"`
	Text string `json:"text"`
}

// A Verdict is what the judge found.
type Verdict struct {
	// Calls leaves out the dirty reads, which are held only to a few rules.
	Calls      int         `json:"calls"`
	Unknown    int         `json:"unknown_outcomes"`
	Errors     int         `json:"errors"`
	Violations []Violation `json:"violations"`

	record   *Record
	pictures []picture
}

func (v *Verdict) broke(rule Rule, format string, args ...any) {
	v.Violations = append(v.Violations, Violation{rule, fmt.Sprintf(format, args...)})
}

// Judge checks the record, giving Porcupine up to patience for each subject.
// Under testing/synctest, call it outside the bubble, where time passes.
func (r *Record) Judge(patience time.Duration) *Verdict {
	v := &Verdict{Calls: len(r.Calls), Violations: []Violation{}, record: r}
	v.Violations = append(v.Violations, r.Plain...)
	subjects := map[string][]*Call{}
	for i := range r.Calls {
		c := &r.Calls[i]
		if subjects[c.Subject] = append(subjects[c.Subject], c); c.Unknown {
			v.Unknown++
		}
	}
	for _, subject := range slices.Sorted(maps.Keys(subjects)) {
		v.judgeSubject(subject, v.withoutDirtyReads(subjects[subject]), patience)
		v.judgeStaleness(subject, subjects[subject])
	}
	for _, c := range r.Complaints {
		v.judgeComplaint(c)
	}
	return v
}

// judgeStaleness keeps a room in which nothing can be changed from passing, as each ESTALE by itself may have met another's change.
func (v *Verdict) judgeStaleness(subject string, calls []*Call) {
	const tooMany = 20
	stale := 0
	for _, c := range calls {
		if c.needsEpoch() {
			return
		}
		if c.Errno == syscall.ESTALE {
			stale++
		}
	}
	if stale >= tooMany {
		v.broke(Unexcused, "%s: %d calls gave ESTALE, though nothing in it changed", subject, stale)
	}
}

// A model is the rules of one subject.
type model = porcupine.Model

// modelOf makes a model of a step function, which returns the state after a call
// and whether the call's answer was right.
func modelOf[State comparable](initial State, step func(State, *Call) (State, bool)) model {
	m := porcupine.NondeterministicModel{
		Init: func() []any { return []any{initial} },
		Step: func(state, input, _ any) (states []any) {
			c := input.(*Call)
			if next, legal := step(state.(State), c); legal {
				states = append(states, next)
			}
			if c.Unknown { // it may have done nothing
				states = append(states, state)
			}
			return states
		},
		DescribeOperation: func(input, _ any) string { return input.(*Call).String() },
	}
	return m.ToModel()
}

func (v *Verdict) judgeSubject(subject string, calls []*Call, patience time.Duration) {
	var operations []porcupine.Operation
	lanes := map[int]int{}
	for _, c := range calls {
		if deadline, counts := v.deadline(c); counts {
			if _, known := lanes[c.Worker]; !known {
				lanes[c.Worker] = len(lanes)
			}
			operations = append(operations, porcupine.Operation{
				ClientId: lanes[c.Worker], Input: c, Call: int64(c.Began), Return: int64(deadline), Metadata: c.Mount})
		}
	}
	rules := workloadOf(subject).model(calls)
	switch porcupine.CheckOperationsTimeout(rules, operations, patience) {
	case porcupine.Unknown:
		v.broke(Undecided, "%s: no verdict on %d calls after %v", subject, len(calls), patience)
	case porcupine.Illegal:
		_, info := porcupine.CheckOperationsVerbose(rules, operations, patience)
		v.pictures = append(v.pictures, picture{subject, rules, info})
		v.broke(Linearizable, "%s: no order of its calls explains %s", subject, firstUnexplained(operations, info))
	}
}

// deadline returns the time by which the call took effect if it ever did, or false if it has no place in the history.
func (v *Verdict) deadline(c *Call) (Time, bool) {
	if c.Garbled != "" {
		v.broke(Whole, "%v %s: %s: %s", c.Began, c.Mount, c.Subject, c.Garbled)
		return 0, false
	}
	// A change that began before a fence takes effect before it or never, however soon the mount rejoins.
	fenced := never
	if c.needsEpoch() {
		fenced = v.record.nextFence(c.Mount, c.Began)
	}
	if !c.isEdit() && !c.Unknown {
		return min(c.Ended, fenced), true
	}
	fenced = min(fenced, v.record.fencedBy(c.Mount, c.Tied))
	if c.Unknown {
		return fenced, c.Began < fenced
	}
	if c.Began > fenced {
		v.broke(Fenced, "%v %s: %s: %v was confirmed, on a descriptor that was fenced by %v", c.Began, c.Mount, c.Subject, c, fenced)
		return c.Ended, true
	}
	return min(c.Ended, fenced), true
}

func (v *Verdict) judgeComplaint(c Complaint) {
	excused, waitingSince := false, c.Began
	for _, f := range v.record.Faults {
		if f.Began < c.Ended {
			waitingSince = max(waitingSince, min(f.Ended, c.Ended))
			excused = excused || f.excuses(&c) && f.Ended > c.Opened-v.record.Recovery
		}
	}
	if waited := c.Ended - waitingSince; waited > v.record.Recovery {
		v.broke(Progress, "%v %s: %s waited for %v with no fault", c.Began, c.Mount, c.What, waited)
	}
	if c.Error != "" {
		if v.Errors++; !excused {
			v.broke(Unexcused, "%v %s: %s failed after %v: %s", c.Began, c.Mount, c.What, c.Ended-c.Began, c.Error)
		}
	}
}
