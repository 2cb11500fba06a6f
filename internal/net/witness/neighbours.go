package witness

import "slices"

// A *neighbour* is a witness in a server's own failure domain. Its ledger may go back together with the server's disk,
// and it would then agree that the old disk is the latest. Only a process that has run on cannot have gone back.
//
// So when a disk is judged, a neighbour counts towards the quorum only if its process has outlived the server's last,
// or if every other witness has answered and there is nobody left to wait for. And no mark is recorded by neighbours alone.

// meet notes a running server, once the witness has all of its marks that were recorded.
func (w *Witness) meet(told *statement, known *testimony) {
	if count := told.Recorded.Count; count > 0 && known.Marks[told.Teller] >= count && !w.hasMet(told.Teller) {
		w.met.Store(told.Teller, true)
	}
}

func (w *Witness) hasMet(server string) bool {
	_, met := w.met.Load(server)
	return met
}

// isConclusive reports whether those that have answered would know, if a later disk than the one with that mark had been used.
func (p *Panel) isConclusive(answered map[string]bool, mark uint64) bool {
	isAwaited := func(addr string) bool { return !answered[addr] && !slices.Contains(p.Neighbours, addr) }
	if p.Highest() > mark || !slices.ContainsFunc(p.everyone(), isAwaited) {
		return p.isQuorum(answered)
	}
	believed := map[string]bool{}
	for addr, counts := range answered {
		believed[addr] = counts && (p.outlived[addr] || !slices.Contains(p.Neighbours, addr))
	}
	return p.isQuorum(believed)
}
