package block

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/lab/memdisk"
)

func TestLossOfPowerAmongRewritesAndDropsLosesNothingConfirmed(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { jostle(t, seed) })
	}
}

// A crowd works on a volume from many goroutines, and knows which pieces it must hold.
type crowd struct {
	*testing.T
	mu sync.Mutex
	// owed has the live pieces, each with the drops of its arena that had ended when its last write began.
	owed                   map[placed]int
	pieces                 []placed
	ends                   [5]uint64
	dropsBegun, dropsEnded [5]int
}

// jostle takes a roomy disk, one that a neighbour keeps filling, or a device that is mostly full.
func jostle(t *testing.T, seed uint64) {
	synctest.Test(t, func(t *testing.T) {
		c, random := &crowd{T: t, owed: map[placed]int{}}, rand.New(rand.NewPCG(seed, 0))
		disk := memdisk.New(diskBytes)
		for life := 0; ; life++ {
			disk.SetSyncTime(10 * time.Millisecond)
			v := openTestVolume(t, []Disk{disk, disk, device{disk}}[seed%3])
			if c.check(v); life == 12 {
				return
			}
			var working sync.WaitGroup
			for range 5 {
				own := rand.New(rand.NewPCG(random.Uint64(), 0))
				working.Go(func() {
					for v.life.Err() == nil {
						time.Sleep(time.Duration(own.IntN(20)) * time.Millisecond)
						c.step(v, own)
					}
				})
			}
			for range 1 + random.IntN(12) {
				if seed%3 == 1 {
					disk.SetCapacity(disk.Allocated() + []int64{0, chunkBytes, diskBytes}[random.IntN(3)])
				}
				hurryRewrite(v, random.IntN(3))
				time.Sleep(time.Duration(random.IntN(200_000)) * time.Microsecond)
			}
			if v.life.Err() != nil {
				t.Error(v.failure())
			}
			disk = disk.LosePower(random)
			v.stop(nil)
			working.Wait()
			v.close()
		}
	})
}

// hurryRewrite also pads the journal, so that it has chunks to give up.
func hurryRewrite(v *volume, padding int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if padding == 0 && len(v.chain) == 1 && len(v.open.records) < pageBytes {
		for range fewRecords {
			v.log(record{kind: recordMark})
		}
	}
	v.rewriteAt = 0
}

func (c *crowd) step(v *volume, random *rand.Rand) {
	c.mu.Lock()
	defer c.mu.Unlock()
	action := random.IntN(40)
	if action < 18 || len(c.pieces) == 0 {
		arena := paddock.ArenaID(random.IntN(len(c.ends)))
		p := placed{arena, rangeAt(c.ends[arena]+random.Uint64N(2)*random.Uint64N(chunkBytes/8), 1+random.IntN(6000))}
		c.ends[arena] = p.bytes.To
		c.write(p, func() error { return v.append(arena, p.bytes, contents(arena, p.bytes)) })
		return
	}
	i := random.IntN(len(c.pieces))
	switch p := c.pieces[i]; {
	case action < 29:
		c.pieces = slices.Delete(c.pieces, i, i+1)
		delete(c.owed, p)
		v.bury(p.arena, []Range{p.bytes})
	case action < 39:
		c.write(p, func() error {
			return errors.Join(v.restore(p.arena, 0, []Range{p.bytes}, contents(p.arena, p.bytes)), v.syncLog())
		})
	default:
		c.dropsBegun[p.arena]++
		c.mu.Unlock()
		v.drop(p.arena, 0)
		c.mu.Lock()
		c.dropsEnded[p.arena]++
	}
}

// write gives up the lock while it writes. A piece whose writing overlapped a drop is not owed.
func (c *crowd) write(p placed, write func() error) {
	_, known := c.owed[p]
	drops := c.dropsEnded[p.arena]
	c.mu.Unlock()
	err := write()
	c.mu.Lock()
	if before, live := c.owed[p]; err == nil && live == known {
		if c.owed[p] = max(before, drops); !known {
			c.pieces = append(c.pieces, p)
		}
	}
}

func (c *crowd) check(v *volume) {
	for p, drops := range c.owed {
		got := make([]byte, p.bytes.Length())
		err := v.read(p.arena, p.bytes.From, got)
		if drops == c.dropsBegun[p.arena] && (err != nil || !bytes.Equal(got, contents(p.arena, p.bytes))) {
			c.Fatalf("%v is lost: %v", p, err)
		}
	}
}
