package lease

import "context"

// ownerNews is what a holder has done about the root's last new owner.
type ownerNews struct {
	roll     uint64
	learning context.Context
}

// isLearnt reports whether the rolls from ownerRoll on may be answered. It never waits, since renewals must go on.
// A holder that has not learnt within a lease is excused, or no deleted space would be freed.
func (n *ownerNews) isLearnt(l *Lease, ownerRoll uint64) bool {
	if learn := l.request.LearnOwner; learn != nil && ownerRoll > n.roll {
		learning, done := context.WithTimeout(l.ctx, l.granted.Lease)
		n.roll, n.learning = ownerRoll, learning
		go func() {
			defer done()
			learn()
		}()
	}
	return n.learning == nil || n.learning.Err() != nil
}
