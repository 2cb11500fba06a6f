package mount

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/client/cache"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// A borrower is a kernel that has one name in one directory, and the mount that serves it.
type borrower struct {
	dirLoans
	name               lentName
	gateEnds, nameEnds time.Time
	// has is the version of the name that the kernel was last given, and truth is the servers'.
	has, truth int
	replies    map[proc.Thread]func()
}

func newBorrower() *borrower {
	b := &borrower{name: lentName{place{70, "shot"}, schema.Link{Dir: 7, Name: "shot"}, 8, 80}, replies: map[proc.Thread]func(){}}
	b.notify = func(uint64) bool { b.gateEnds = time.Time{}; return true }
	b.update(b.name.link.Dir, b.name.at.parent, func(*dirLoan) {})
	b.update(b.name.inode, b.name.node, func(*dirLoan) {})
	return b
}

// run gives a thread a processor, so that it takes its reply.
func (b *borrower) run(t proc.Thread) {
	if land := b.replies[t]; land != nil {
		land()
		delete(b.replies, t)
	}
}

func (b *borrower) passGate(lasts time.Duration, reachable bool) {
	for _, n := range b.owedIn(b.name.at.parent) {
		for owed, callers := b.stillOwed(n); owed; owed, callers = b.stillOwed(n) {
			switch {
			case len(callers) > 0:
				b.run(callers[0])
				b.landed(callers[0], n)
			case reachable:
				b.nameEnds = time.Time{}
				b.expired(n)
			default:
				time.Sleep(300 * time.Millisecond)
			}
		}
	}
	answer := &client.Answer{Attr: api.Attr{Inode: b.name.link.Dir}, AttrLasts: lasts}
	b.gateEnds = time.Now().Add(b.lend(b.name.at.parent, answer, b.recalls.Load()))
}

// walk reports whether the kernel used the name without asking.
func (b *borrower) walk(t proc.Thread, lasts time.Duration, reachable bool) (unasked bool) {
	if b.run(t); !time.Now().Before(b.gateEnds) {
		b.landed(t, nil)
		b.passGate(lasts, reachable)
	}
	if time.Now().Before(b.nameEnds) {
		return true
	}
	if b.landed(t, nil); !b.lendName(b.name, t, time.Now(), lasts, b.recalls.Load()) {
		lasts = 0
	}
	version := b.truth
	b.replies[t] = func() { b.has, b.nameEnds = version, time.Now().Add(lasts) }
	return false
}

func TestNoScheduleOfLateRepliesRecallsAndLapsesLeavesAStaleName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const schedules, events = 300, 200
		spared := 0
		for seed := range uint64(schedules) {
			b, random := newBorrower(), rand.New(rand.NewPCG(seed, 0))
			windowCloses := time.Now()
			for range events {
				switch thread := proc.Thread(1 + random.IntN(3)); random.IntN(10) {
				case 0:
					b.recallName(b.name.link.Dir, []string{b.name.link.Name, ""}[random.IntN(2)])
					b.truth++
				case 1: // the watch lapses, and nothing is recalled
					time.Sleep(time.Until(windowCloses))
					b.truth++
				case 2, 3:
					time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
				case 4, 5:
					b.run(thread)
				default:
					lasts := max(time.Until(windowCloses)-cache.Slack, time.Duration(1+random.IntN(2000))*time.Millisecond)
					unasked := b.walk(thread, lasts, random.IntN(4) > 0)
					windowCloses = time.Now().Add(lasts + cache.Slack)
					if unasked && b.has != b.truth {
						t.Fatalf("seed %d: the kernel used version %d of the name, and not %d", seed, b.has, b.truth)
					} else if unasked {
						spared++
					}
				}
			}
		}
		if spared < schedules {
			t.Errorf("only %d look-ups were spared", spared)
		}
	})
}
