package host

import "testing"

func TestOnlyTheNamedReplicaVouchesAndOnlyIfItHasSeenNoLaterTerm(t *testing.T) {
	n := &node{slots: make([]slot, 2)}
	n.slots[0].seen.Store(&sighting{replica: 7, term: 5})
	for q, want := range map[question]bool{
		{Replica: 7, Term: 5}:               true,
		{Replica: 7, Term: 6}:               true,
		{Replica: 7, Term: 4}:               false,
		{Replica: 8, Term: 5}:               false,
		{Partition: 1, Replica: 7, Term: 5}: false,
		{Partition: 2, Replica: 7, Term: 5}: false,
	} {
		if n.canVouch(q) != want {
			t.Errorf("%+v: got %v", q, !want)
		}
	}
}
