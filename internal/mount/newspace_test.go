package mount

import (
	"testing"
	"testing/synctest"
)

func TestOnlyASilentHolderOfTheLockPutsPagesInDoubt(t *testing.T) {
	for name, test := range map[string]struct {
		meanwhile func(*activity)
		want      bool
	}{
		"no request":     {func(*activity) {}, true},
		"one write-back": {func(a *activity) { a.begun.Store(1); a.ended.Store(1) }, true},
		"a long sync":    {func(a *activity) { a.begun.Store(1) }, false},
		"write-backs":    {func(a *activity) { a.begun.Add(1); a.ended.Add(1) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var a activity
				safe := func() bool {
					test.meanwhile(&a)
					return false
				}
				if got := a.holderSleeps(safe, func() bool { return true }); got != test.want {
					t.Errorf("the pages are in doubt: %v", got)
				}
			})
		})
	}
}
