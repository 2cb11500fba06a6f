package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"
)

// A trial is all the records of one run, and what has been found in them.
type trial struct {
	skew     int64
	events   []*event
	byOp     map[op][]*event
	findings map[string][]string // by the rule that was broken
}

func judgeFiles(paths []string, skew time.Duration) error {
	var events []*event
	for _, path := range paths {
		more, err := loadRecord(path)
		if err != nil {
			return err
		}
		events = append(events, more...)
	}
	t := judge(events, skew)
	t.printCounts()
	t.printStalls()
	for _, rule := range slices.Sorted(maps.Keys(t.findings)) {
		found := t.findings[rule]
		fmt.Printf("\nBROKEN %s, %d times:\n  %s\n", rule, len(found), strings.Join(found[:min(len(found), 10)], "\n  "))
	}
	if len(t.findings) > 0 {
		return fmt.Errorf("%d rules were broken", len(t.findings))
	}
	fmt.Println("\nNo rule was broken.")
	return nil
}

func judge(events []*event, skew time.Duration) *trial {
	t := &trial{skew: int64(skew), events: events, byOp: map[op][]*event{}, findings: map[string][]string{}}
	for _, e := range events {
		t.byOp[e.Op] = append(t.byOp[e.Op], e)
	}
	t.checkComplete()
	t.checkRegisters()
	t.checkClaims()
	t.checkLedgers()
	t.checkRelays()
	t.checkOutages()
	t.checkErrors()
	return t
}

func (t *trial) find(rule, format string, args ...any) {
	t.findings[rule] = append(t.findings[rule], fmt.Sprintf(format, args...))
}

func (t *trial) frameOf(e *event) frame { return frame{e.Host, t.skew} }

// checkComplete keeps a run in which nothing happened from passing.
func (t *trial) checkComplete() {
	for _, op := range []op{opWrite, opAppend, opRead, opReadBack} {
		if !slices.ContainsFunc(t.byOp[op], (*event).answered) {
			t.find("complete", "no %s succeeded", op)
		}
	}
	for _, e := range t.byOp[opHang] {
		t.find("progress", "%v: calls still waited a minute after the load had ended", e)
	}
}

func (t *trial) checkRegisters() {
	histories := map[string][]*event{}
	for _, e := range slices.Concat(t.byOp[opWrite], t.byOp[opRemove], t.byOp[opRead]) {
		if e.changes() || e.answered() {
			histories[e.Subject] = append(histories[e.Subject], e)
		}
	}
	for _, subject := range slices.Sorted(maps.Keys(histories)) {
		history := histories[subject]
		if err := t.checkInEachFrame(t.withUnlisted(history)); err != nil {
			rule := "linearizable"
			if t.checkInEachFrame(slices.DeleteFunc(history, t.inReadBack)) == nil {
				rule = "durable"
			}
			t.find(rule, "%v", err)
		}
	}
}

func (t *trial) checkInEachFrame(history []*event) error {
	frames := map[frame]bool{}
	for _, e := range history {
		frames[t.frameOf(e)] = true
	}
	for f := range frames {
		if err := f.checkRegister(history); err != nil {
			return err
		}
	}
	return nil
}

func (e *event) partOf(pass *event) bool {
	return e.Mount == pass.Mount && pass.Start <= e.Start && e.Start <= pass.End
}

func (t *trial) inReadBack(e *event) bool { return slices.ContainsFunc(t.byOp[opReadBack], e.partOf) }

// withUnlisted adds a miss for each read-back that did not meet the subject.
func (t *trial) withUnlisted(history []*event) []*event {
	for _, pass := range t.byOp[opReadBack] {
		if !slices.ContainsFunc(history, func(e *event) bool { return e.partOf(pass) }) {
			miss := *pass
			miss.Op, miss.Subject = opRead, history[0].Subject
			history = append(slices.Clip(history), &miss)
		}
	}
	return history
}

func (t *trial) checkClaims() {
	winners := map[string]*event{}
	for _, e := range slices.Concat(t.byOp[opWrite], t.byOp[opRename], t.byOp[opCreate]) {
		if (e.Op != opWrite || strings.HasPrefix(e.Subject, "claim/")) && e.confirmed() {
			if other := winners[e.Subject]; other != nil {
				t.find("exclusive", "both %v and %v won", other, e)
			}
			winners[e.Subject] = e
		}
	}
}

func (t *trial) checkLedgers() {
	for _, pass := range t.byOp[opReadBack] {
		unmet := map[value]*event{}
		for _, e := range t.byOp[opAppend] {
			unmet[e.Value] = e
		}
		for _, found := range t.byOp[opFound] {
			if found.partOf(pass) && found.answered() {
				t.checkFound(found, unmet[found.Value])
				delete(unmet, found.Value)
			}
		}
		for _, e := range unmet {
			if e.confirmed() {
				t.find("durable", "%v was synced, and is gone", e)
			}
		}
	}
}

func (t *trial) checkFound(found, appended *event) {
	if appended == nil || appended.Subject != found.Subject {
		t.find("whole", "%v was not appended, or not this often", found)
		return
	}
	if appended.Offset != anywhere && found.Offset != appended.Offset {
		t.find("fenced", "%v belongs at %d and is at %d", appended, appended.Offset, found.Offset)
	}
	for _, fence := range t.byOp[opFence] {
		f := t.frameOf(appended)
		if fence.Mount == appended.Mount && appended.Locked < f.start(fence) && f.end(fence) < appended.Start {
			t.find("fenced", "%v took effect after %v", appended, fence)
		}
	}
}

func (t *trial) checkRelays() {
	for _, e := range t.byOp[opStep] {
		if e.answered() && e.Got != e.Want {
			t.find("as local", "%v gave %q, not %q", e, e.Got, e.Want)
		}
	}
}

func (t *trial) checkOutages() {
	for _, outage := range t.byOp[opOutage] {
		f := t.frameOf(outage)
		for _, e := range t.events {
			if e.confirmed() && outage.Start < f.start(e) && f.end(e) < outage.End {
				t.find("honest", "%v succeeded during %v", e, outage)
			}
		}
	}
}

// checkErrors allows a failure only on a mount that a fault hurt. If no faults are on record, it cannot tell.
func (t *trial) checkErrors() {
	for _, e := range t.events {
		switch {
		case e.Garbled:
			t.find("whole", "%v", e)
		case e.Err == "":
		case t.inReadBack(e):
			t.find("durable", "%v", e)
		case len(t.byOp[opFault]) > 0 && !t.hurt(e) && !t.letGo(e):
			t.find("no error", "%v", e)
		}
	}
}

func (t *trial) during(fault, e *event) bool {
	f := t.frameOf(fault)
	return f.start(e) <= fault.End && fault.Start <= e.End+f.slack(e)
}

func (t *trial) hurt(e *event) bool {
	return slices.ContainsFunc(t.byOp[opFault], func(fault *event) bool {
		return fault.hurts(e) && t.during(fault, e)
	})
}

// letGo allows the one error that outlasts a fault: ESTALE from a file that a mount
// had open for reading when it was fenced, and that had no name before it had recovered.
func (t *trial) letGo(e *event) bool {
	if e.Err != syscall.ESTALE.Error() || e.Opened == 0 || e.Orphaned == 0 {
		return false
	}
	for _, fence := range slices.Concat(t.byOp[opFence], t.byOp[opSilence]) {
		if fence.Mount != e.Mount || fence.Op == opSilence && fence.End-fence.Start < lease {
			continue
		}
		slack := t.frameOf(fence).slack(e)
		if e.Opened-slack < fence.End && fence.Start < e.End+slack && slices.ContainsFunc(t.byOp[opFault], func(fault *event) bool {
			return fault.hurts(e) && t.during(fault, fence) && e.Orphaned-slack < fault.End
		}) {
			return true
		}
	}
	return false
}
