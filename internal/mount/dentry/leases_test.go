package dentry

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock/internal/client/cache"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

func TestWhenANameIsLeasedAndWhenItHoldsUpItsDirectory(t *testing.T) {
	const caller, parent, term = 9, 70, 2 * time.Second
	file := Sighting{At: Place{parent, "f"}, Name: schema.Link{Dir: 7, Name: "f"}, Inode: 8}
	missing := Sighting{At: Place{parent, "m"}, Name: schema.Link{Dir: 7, Name: "m"}}
	granted, recalled := func(Sighting) time.Duration { return term }, func(Sighting) time.Duration { return 0 }
	var ls *Leases
	leases := func(s Sighting) bool { return ls.Grant(caller, s, uint64(s.Inode), granted) > 0 }
	owed := func() int { return len(ls.OwedIn(parent)) }
	for name, story := range map[string]func(expect func(string, bool)){
		"a recall": func(expect func(string, bool)) {
			expect("both are leased", leases(file) && leases(missing))
			ls.Heard(caller)
			time.Sleep(time.Millisecond)
			began := time.Now()
			expect("nothing is owed or in doubt", owed() == 0 && !ls.InDoubt(began))
			expect("a recall of the record finds the name", len(ls.Recall(RecordOf(8), recalled)) == 1)
			expect("it is owed, and not leased again", owed() == 1 && !leases(file) && ls.InDoubt(began))
			_, ended := ls.Due(ls.OwedIn(parent)[0])
			ended()
			expect("once ended it can be", owed() == 0 && ls.InDoubt(began) && leases(file))
			expect("a change of the directory spares a missing name that has its own grant", len(ls.Recall(MissingIn(7), granted)) == 0)
			expect("it finds one that has none", len(ls.Recall(MissingIn(7), recalled)) == 1)
			time.Sleep(term + rounding)
			expect("that ends by itself", owed() == 0)
		},
		"a caller that gets no processor": func(expect func(string, bool)) {
			leases(file)
			for range 100 {
				time.Sleep(cache.Slack / 5)
				unbacked, _ := ls.Review(granted)
				expect("it holds up nobody while the name is granted", owed()+len(unbacked) == 0)
			}
			time.Sleep(term)
			unbacked, _ := ls.Review(recalled)
			expect("it must be recalled once it is not", len(unbacked) == 1 && len(ls.Recall(file.Name, recalled)) == 1)
			time.Sleep(time.Hour)
			due, ended := ls.Due(unbacked[0])
			expect("it can neither lapse nor be ended", due && ended == nil)
			ls.Heard(caller)
			time.Sleep(term)
			expect("its term counts from when it has run", owed() == 1)
		},
		"a mount that was stopped": func(expect func(string, bool)) {
			leases(file)
			time.Sleep(term + cache.Slack)
			expect("the name is owed without a recall", owed() == 1)
		},
		"a move": func(expect func(string, bool)) {
			lift := ls.Bar(RecordOf(8))
			expect("nothing is leased during it", !leases(file))
			lift()
			elsewhere := Sighting{At: Place{parent + 1, "f"}, Name: file.Name, Inode: 8}
			expect("nor at two places", leases(file) && !leases(elsewhere))
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			ls = NewLeases()
			story(func(what string, holds bool) {
				t.Helper()
				if !holds {
					t.Fatalf("%s: it is not so that %s", name, what)
				}
			})
			ls.Heard(caller)
			time.Sleep(time.Minute)
			if ls.Purge(time.Second); len(ls.resting)+len(ls.suspects)+len(ls.untaken)+len(ls.barred)+ls.count+ls.owed != 0 {
				t.Errorf("%s: something is left: %+v", name, ls)
			}
		})
	}
}
