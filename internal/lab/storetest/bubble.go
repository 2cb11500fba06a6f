package storetest

import (
	"runtime"
	"testing"
	"testing/synctest"
)

// Bubble is synctest.Test for a test that opens a store. Pebble pools objects with
// channels in them, which must not pass between bubbles, and two collections empty every pool.
func Bubble(t *testing.T, test func(*testing.T)) {
	emptyPools := func() { runtime.GC(); runtime.GC() }
	emptyPools()
	defer emptyPools()
	synctest.Test(t, test)
}
