package reclaim_test

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/lab/sim"
)

func TestACreateThatWaitsHoldsUpFreeingOnlyInItsOwnPartition(t *testing.T) {
	run(t, func(c *sim.Cluster, a, b *sim.Mount) {
		c.Must(a.WriteFile("deleted", contents(1, 500_000)))
		dir := ""
		for i := 0; dir == ""; i++ {
			attr, err := a.Client().Make(c.Context(), client.Caller{}, api.MakeRequest{Dir: paddock.Root, Name: fmt.Sprint(i), Mode: syscall.S_IFDIR | 0o777})
			c.Must(err)
			if attr.Inode.Partition() != paddock.Root.Partition() {
				dir = fmt.Sprint(i)
			}
		}

		// The file is made, but its maker does not hear of it.
		made, answer := make(chan struct{}), make(chan struct{})
		var once sync.Once
		defer c.Watch(func(answered sim.Answer) {
			if answered.Method == api.Make.Name && answered.Caller == b.Name {
				once.Do(func() { close(made) })
				<-answer
			}
		})()
		var creating sync.WaitGroup
		defer creating.Wait()
		creating.Go(func() {
			f, err := b.Open(dir+"/new", os.O_RDWR|os.O_CREATE)
			if err == nil {
				err = errors.Join(f.Write([]byte("still here"), 0), f.Close())
			}
			if err != nil {
				t.Errorf("the file was freed under its maker: %v", err)
			}
		})
		defer close(answer)
		<-made
		c.Must(a.Unlink(dir + "/new"))
		c.Must(a.Unlink("deleted"))
		awaitLive(c, promptly, 0)
		time.Sleep(promptly)
	})
}
