package check

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// A fault is a finding together with its cure.
type fault struct {
	Finding
	// mend changes the transaction in which the fault was found.
	mend func()
	// risky says that the file may not be as it was written once the cure is made, and so must be listed.
	risky bool
}

// An inquiry applies rules to what one transaction sees. Under View its faults
// are findings. Under Update, mending one of them is a repair that commits only
// if everything that the rule read, which is all its evidence, still holds.
type inquiry struct {
	tx         kv.Tx
	partitions int
	subject    Subject
	faults     []*fault
	// salvage is what the coordinator has made of the Piece of the finding that is being mended.
	salvage Salvage
}

func (e *examiner) inquire(tx kv.Tx) *inquiry {
	return &inquiry{tx: tx, partitions: e.store.Partitions()}
}

// apply runs the subject's rule.
func (q *inquiry) apply(subject Subject) {
	q.subject = subject
	switch k := kv.Key(subject.Key); subject.Rule {
	case recordRule:
		q.record(k, q.tx.Get(k))
	case contentsRule:
		n := q.loadNode(inodeOf(k))
		if !q.strayExtent(n) && q.shape(n) {
			q.holdings(n)
		}
	case namesRule:
		q.names(inodeOf(k), q.inode(inodeOf(k)), q.tx.Get(schema.UnlinkedKey(inodeOf(k))) != nil)
	case ancestryRule:
		q.ancestry(inodeOf(k))
	case entryRule:
		dir := q.inode(inodeOf(k))
		q.entry(k, q.tx.Get(k), dir != nil && dir.IsDir())
	case ownerRule:
		q.owner(k, q.tx.Get(k))
	case chargeRule:
		q.charge(inodeOf(k), q.inode(inodeOf(k)))
	case totalRule:
		q.total(inodeOf(k))
	case inheritanceRule:
		q.inheritance(inodeOf(k))
	case quotaRule:
		q.quota(inodeOf(k))
	case fenceRule:
		q.fence(k)
	case transactionRule:
		q.transaction(k, q.tx.Get(k))
	}
}

func (q *inquiry) find(kind Kind, mend func(), format string, args ...any) *fault {
	f := &fault{Finding: Finding{Kind: kind, Subject: q.subject, Detail: fmt.Sprintf(format, args...)}, mend: mend}
	q.faults = append(q.faults, f)
	return f
}

// maxFindingsPerSubject keeps one badly damaged file from filling a reply. The next round finds the rest.
const maxFindingsPerSubject = 64

// findings returns the faults, earliest kinds first, with the paths of their files.
func (q *inquiry) findings() (findings []Finding) {
	slices.SortStableFunc(q.faults, func(a, b *fault) int { return cmp.Compare(a.Kind, b.Kind) })
	for _, f := range q.faults[:min(len(q.faults), maxFindingsPerSubject)] {
		if f.Inode != 0 && f.Path == "" {
			f.Path = q.path(f.Inode)
		}
		findings = append(findings, f.Finding)
	}
	return findings
}
