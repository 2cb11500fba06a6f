package witness

import "maps"

// A mark is *recorded* once so many witnesses have it that every later start of its server must hear of it.
// A server may skip a mark that was not, and lose nothing by that. If it has skipped a recorded one, it went back
// together with its witnesses, and has forgotten what it confirmed. So one such mark shows an abandoned history.
//
// Each server tells its witnesses which of its marks was last recorded. They do not pass that on, since it is
// evidence against whoever has it: hearsay would condemn a server that never took part in that history.

// vouchedKey is where a testimony has the mark of the server's last start that did not wait for its witnesses.
// Such a start may skip any mark by itself, and the others then know better than it does.
func vouchedKey(server string) string { return "/vouched/" + server }

// tell returns a copy of t, as the named server sends it. Own may be nil.
func (t *testimony) tell(name string, own *Witness) *testimony {
	told := &testimony{Marks: maps.Clone(t.Marks), Gaps: t.Gaps}
	if own != nil {
		told.Teller, told.TellersRecorded = name, own.recorded.Load()
	}
	return told
}

// noteRecorded takes the news that a mark of this witness's own server has been recorded.
func (w *Witness) noteRecorded(mark uint64) {
	for last := w.recorded.Load(); last < mark && !w.recorded.CompareAndSwap(last, mark); {
		last = w.recorded.Load()
	}
}

// takeRecorded keeps what the teller says of itself, and drops what has served as evidence.
func (t *testimony) takeRecorded(told *testimony) {
	next := Recorded{}
	maps.Copy(next, t.Recorded)
	if told.TellersRecorded > next[told.Teller] {
		next[told.Teller] = told.TellersRecorded
	}
	maps.DeleteFunc(next, func(server string, mark uint64) bool { return isSkipped(t.Gaps, server, mark) })
	t.Recorded = next
}

// Recorded returns what the other servers have told this witness. It must not be changed.
func (w *Witness) Recorded() Recorded { return w.latest.Load().Recorded }

// Abandons reports whether the witness knows that a server has carried on from before one of the marks.
func (w *Witness) Abandons(marks Recorded) bool { return w.latest.Load().abandons(marks) }

func (t *testimony) abandons(marks Recorded) bool {
	if len(marks) == 0 {
		return false
	}
	for i, g := range t.Gaps {
		if g.has(marks[g.Server]) && g.Before > t.Marks[vouchedKey(g.Server)] && !anyUndoes(t.Gaps, i) {
			return true
		}
	}
	return false
}

// anyUndoes reports whether one of the newest few starts carried on from a mark that its server had once skipped.
// A second restore has then brought back what the first abandoned, and older gaps show nothing.
func anyUndoes(gaps []gap, newest int) bool {
	for i, start := range gaps[:newest] {
		if isSkipped(gaps[i+1:], start.Server, start.After) {
			return true
		}
	}
	return false
}
