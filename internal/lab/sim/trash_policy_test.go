package sim

import (
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/lab/simnet"
)

func TestAPolicySettlesAmongManySlowPartitions(t *testing.T) {
	t.Parallel()
	shape := Usual()
	shape.Partitions = 32
	scenario(t, shape, func(c *Cluster, a, _ *Mount) {
		c.mkdirs("show", "show/shot")
		defer c.Net.Delay(simnet.Everyone, simnet.Everyone, 40*time.Millisecond)()
		err := trashOn{a}.set("show", time.Hour, false)
		for tries := 0; err != nil && tries < 5; tries++ {
			time.Sleep(time.Second)
			err = trashOn{a}.set("show", time.Hour, true)
		}
		c.Must(err)
	})
}
