package dentry

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/client/cache"
)

func TestWhenADirectoryIsLentAndWhenTheKernelIsToldToForgetIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const dir, node, otherNode = 7, 70, 71
		notices, kernelHasIt := 0, true
		ls := &DirLoans{Notify: func(uint64) bool { notices++; return kernelHasIt }, Guard: deadlines{}}
		answer := &client.Answer{Attr: api.Attr{Inode: dir}, AttrLasts: time.Second}
		lends := func(node uint64) bool { return ls.Lend(node, answer, ls.Recalls.Load()) > 0 }
		want := func(node uint64) { ls.Update(dir, node, func(*DirLoan) {}) }
		recalled := func() bool { _, heeded := ls.Recall(dir); return heeded }
		expect := func(what string, holds bool) {
			t.Helper()
			if !holds {
				t.Fatal("it is not so that " + what)
			}
		}

		expect("an unknown node is not lent", !lends(node))
		want(node)
		before := ls.Recalls.Load()
		expect("a recall of no loan sends no notice", recalled() && notices == 0)
		expect("what was read before a recall is not lent", ls.Lend(node, answer, before) == 0)
		expect("what was read after it is", lends(node))
		want(otherNode)
		expect("only one node is lent", !lends(otherNode))

		kernelHasIt = false
		expect("a notice can miss a reply that is on its way", !recalled())
		kernelHasIt = true
		expect("it is then sent again", recalled() && notices == 2)
		expect("but no third time", recalled() && notices == 2)

		expect("withholding ends a loan", lends(node) && ls.Withhold(dir, node) && notices == 3 && !lends(node))
		time.Sleep(withheldFor)
		expect("it is lent again later", lends(node))
		time.Sleep(answer.AttrLasts + cache.Slack)
		expect("a loan that has lapsed needs no notice", recalled() && notices == 3)
	})
}

// deadlines is a guard that is never late.
type deadlines map[uint64]time.Time

func (d deadlines) KeepACLs(node uint64, until time.Time) { d[node] = until }
func (d deadlines) Keeps(node uint64) bool                { return time.Now().Before(d[node]) }
func (d deadlines) Remove(node uint64)                    { delete(d, node) }

func TestTheKernelForgetsThatADirectoryHasNoACLWhenItsLoanEnds(t *testing.T) {
	const dir, node = 7, 70
	answer := &client.Answer{Attr: api.Attr{Inode: dir}, AttrLasts: time.Second}
	for ownNotices, end := range []func(*DirLoans){
		func(*DirLoans) { time.Sleep(answer.AttrLasts + cache.Slack - 1) },
		func(ls *DirLoans) { ls.Recall(dir) },
	} {
		synctest.Test(t, func(t *testing.T) {
			notices := 0
			ls := &DirLoans{Notify: func(uint64) bool { notices++; return true }, Guard: deadlines{}}
			ls.Update(dir, node, func(*DirLoan) {})
			before := ls.LendNoACL(node, &answer.Attr)
			ls.Lend(node, answer, 0)
			during := ls.LendNoACL(node, &answer.Attr) && ls.Guard.Keeps(node)
			end(ls)
			if after := ls.LendNoACL(node, &answer.Attr) || ls.Guard.Keeps(node); before || !during || after || notices != ownNotices {
				t.Errorf("kept before the loan: %v, during: %v, after: %v; %d notices for %d recalls", before, during, after, notices, ownNotices)
			}
		})
	}
}
