package sim

import (
	"fmt"
	"sync"
	"time"
)

// stutter lets a server work only now and then, as on a host that is busy with something else.
func (x *strike) stutter() {
	const period = 250 * time.Millisecond
	n, paused := pick(x.random, x.anyMeta().Node, x.anyBlock().Node), pick(x.random, period/5, period*4/5)
	defer x.note(fmt.Sprintf("pause %s for %v of each %v", n.Name, paused, period))()
	for range 4 + x.random.IntN(24) {
		resume := n.Pause()
		time.Sleep(paused)
		resume()
		time.Sleep(period - paused)
	}
}

// flood has one mount make more calls at once than a server begins, so that all mounts' calls meet its queue. It excuses no error in the recorded load.
func (x *strike) flood() {
	m, prefix := x.anyMount(), x.random.Uint64()
	defer x.note("flood from " + m.Name)()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for i := range 40 + x.random.IntN(120) {
		tasks.Go(func() {
			name := fmt.Sprintf("flood-%x-%d", prefix, i)
			m.WriteFile(name, []byte(name)) // other faults may make either fail
			m.Unlink(name)
		})
	}
}
