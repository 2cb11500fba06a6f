package arena_test

import (
	"testing"
	"time"
)

// No single attempt can survey so many arenas over so slow a network, and every writer's seal probes the servers meanwhile.
func TestWritesGoOnAfterAPowerCutHoweverManyArenasWereLent(t *testing.T) {
	inFarm(t, 2, 2, func(f *farm) {
		m := f.mount("mount1")
		tenures := m.fill(400)
		for _, name := range []string{"block1", "block2"} {
			defer f.net.Delay("meta1", name, 400*time.Millisecond)()
		}
		first, second := f.kill("block1"), f.kill("block2")
		f.kill("meta1")
		f.start("block1", first)
		f.start("block2", second)
		f.startMeta()
		m.seal(tenures[20])
		f.await("an arena is lent", func() bool { _, err := m.tryTake(); return err == nil })
	})
}
