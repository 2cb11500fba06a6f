package grant

import "sync/atomic"

const (
	// maxLoans bounds the keys that one partition has granted, and maxHoldings the sum of their holders. A new leader must read them all.
	maxLoans, maxHoldings = 1 << 18, 1 << 20
	// These are what a loan, each of its holders, and a held inode take on the heap, with their places in the maps.
	loanBytes, holdingBytes, coverBytes = 256, 192, 96
	// The ledgers get one part in memoryShare of the server's memory.
	memoryShare, leastBudgetBytes = 4, 32 << 20
	// Keys are recalled once all but one part in slackShare of the budget is used, at one part in shedShare of a ledger's for each tidyPeriod.
	slackShare, shedShare = 16, 64
)

// A budget bounds the memory of all the ledgers on a server.
type budget struct {
	bytes         int64
	used, ledgers atomic.Int64
}

func newBudget(memoryBytes int64) *budget {
	return &budget{bytes: max(memoryBytes/memoryShare, leastBudgetBytes)}
}

// charge tells the budget what the ledger now takes, and returns what all take. It needs the lock.
func (l *ledger) charge() (usedBytes int64) {
	was := l.chargedBytes
	l.chargedBytes = int64(len(l.loans)*loanBytes + l.holdings*holdingBytes + len(l.dirs.covers)*coverBytes)
	return l.budget.used.Add(l.chargedBytes - was)
}

// hasRoom needs the lock.
func (l *ledger) hasRoom() bool { return l.holdings < maxHoldings && l.charge() < l.budget.bytes }

// giveUpBudget is for the end of the term. Calls that are still under way get no room.
func (l *ledger) giveUpBudget() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.budget.used.Add(-l.chargedBytes)
	l.budget.ledgers.Add(-1)
	l.budget, l.chargedBytes = &budget{}, 0
}

// excess returns how many records the ledger should give up now. Of the server's ledgers, those that take more than the mean do. It needs the lock.
func (l *ledger) excess() int {
	switch used := l.charge(); {
	case len(l.loans) >= maxLoans-marksPerStep || l.holdings >= maxHoldings-marksPerStep:
		return marksPerStep
	case used >= l.budget.bytes-l.budget.bytes/slackShare && l.chargedBytes*l.budget.ledgers.Load() >= used:
		return min(1+max(len(l.loans), l.holdings)/shedShare, marksPerStep)
	}
	return 0
}

// makeRoom recalls some keys at random when there are nearly too many. Those in use are soon fetched again.
func (l *ledger) makeRoom() {
	excess := l.excess()
	for k, loan := range l.loans {
		if excess <= 0 {
			return
		}
		for w := range loan.holders {
			w.recall(k)
		}
		excess -= max(len(loan.holders), 1)
	}
}
