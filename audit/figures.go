package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// class puts an event with those that are counted together.
func (e *event) class() string {
	if strings.HasPrefix(e.Subject, "shared/") {
		return "shared " + string(e.Op)
	}
	top, _, _ := strings.Cut(e.Subject, "/")
	return top + " " + string(e.Op)
}

func seconds(nanoseconds int64) string {
	return fmt.Sprintf("%.2f s", time.Duration(nanoseconds).Seconds())
}

func newTable(heading string) *tabwriter.Writer {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\n"+heading)
	return table
}

func (t *trial) printCounts() {
	type tally struct{ done, refused, unknown, longest int64 }
	tallies := map[string]tally{}
	for _, e := range t.events {
		if e.Subject == "" || e.Op == opFault {
			continue
		}
		n := tallies[e.class()]
		switch {
		case !e.answered():
			n.unknown++
		case e.Refused:
			n.refused++
		default:
			n.done++
		}
		n.longest = max(n.longest, e.End-e.Start)
		tallies[e.class()] = n
	}
	table := newTable("CALLS\tDONE\tREFUSED\tFAILED OR CUT OFF\tLONGEST")
	for _, class := range slices.Sorted(maps.Keys(tallies)) {
		n := tallies[class]
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%s\n", class, n.done, n.refused, n.unknown, seconds(n.longest))
	}
	table.Flush()
}

// printStalls gives the longest calls beside each fault, on the mounts that it did not hurt.
func (t *trial) printStalls() {
	if len(t.byOp[opFault]) == 0 {
		fmt.Println("\nNo faults are on record, so failed calls and outages are not judged.")
		return
	}
	table := newTable("FAULT\tUNTIL WHOLE\tPUBLISH\tREAD SHARED\tCHANGE SHARED\tLOCK FREED")
	for _, fault := range t.byOp[opFault] {
		longest := map[string]int64{}
		for _, e := range t.events {
			if e.Mount != fault.Mount && t.during(fault, e) {
				longest[e.class()] = max(longest[e.class()], e.End-e.Start)
			}
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", fault.Subject, seconds(fault.End-fault.Start), seconds(longest["output write"]),
			seconds(longest["shared read"]), seconds(max(longest["shared write"], longest["shared remove"])), t.lockFreed(fault))
	}
	table.Flush()
}

// lockFreed says how long after a mount was hurt others had taken every lock that it lost.
func (t *trial) lockFreed(fault *event) string {
	var longest int64
	for _, held := range t.byOp[opAppend] {
		if held.Offset == anywhere || held.Mount != fault.Mount || held.Locked > fault.Start || held.End < fault.Start || held.answered() {
			continue
		}
		wait := int64(never)
		for _, e := range t.byOp[opLock] {
			if e.Subject == held.Subject && e.Mount != held.Mount && e.answered() && !e.Refused && e.End > fault.Start {
				wait = min(wait, e.End-fault.Start)
			}
		}
		longest = max(longest, wait)
	}
	switch longest {
	case 0:
		return "-"
	case never:
		return "never"
	}
	return seconds(longest)
}
