package dentry

import (
	"sync/atomic"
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
		ls := &DirLoans{Notify: func(uint64) bool { notices++; return kernelHasIt }}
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

func TestTheKernelForgetsThatADirectoryHasNoACLWhenItsLoanEnds(t *testing.T) {
	const dir, node = 7, 70
	answer := &client.Answer{Attr: api.Attr{Inode: dir}, AttrLasts: time.Second}
	for name, end := range map[string]func(*DirLoans){
		"by a recall": func(ls *DirLoans) { ls.Recall(dir) },
		"by itself":   func(*DirLoans) { time.Sleep(answer.AttrLasts + cache.Slack - 1) },
	} {
		synctest.Test(t, func(t *testing.T) {
			var notices atomic.Int32
			ls := &DirLoans{Notify: func(uint64) bool { notices.Add(1); return true }}
			ls.Update(dir, node, func(*DirLoan) {})
			before := ls.LendNoACL(node, &answer.Attr)
			ls.Lend(node, answer, 0)
			during := ls.LendNoACL(node, &answer.Attr)
			end(ls)
			inTime, after := notices.Load(), ls.LendNoACL(node, &answer.Attr)
			time.Sleep(time.Minute)
			if before || !during || after || inTime != 1 || notices.Load() != 1 {
				t.Errorf("%s: kept before the loan: %v, during: %v, after: %v; %d of %d notices came in time", name, before, during, after, inTime, notices.Load())
			}
		})
	}
}
