package sim

import (
	"bytes"
	"log/slog"
	"math"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/check"
	"github.com/paddockfs/paddock/internal/meta/reclaim"
)

// The piece that the proof has found rotten is gone by the time that it is mended, and its rotten part lives on as another.
func TestProofFollowsAPieceThatIsSplitUnderIt(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		content := noiseOf("cache", 500_000)
		c.Must(a.WriteFile("cache", content))
		id, copies := c.arenaOf(a, "cache"), c.copiesOf(a, "cache")
		awaitSplit := c.atFirstProof(func() {
			f, err := a.Open("cache", os.O_WRONLY)
			c.Must(err)
			c.Must(f.Write(content[:200_000], 0))
			c.Must(f.Close())
			time.Sleep(5 * time.Second)
		})
		restart := copies[0].Kill()
		copies[0].Disk().Rot(content[400_000:][:32])
		restart()
		awaitSplit()
		c.AwaitHealth()
		var parts []schema.Piece
		c.Tamper(paddock.Control, func(tx kv.Tx) {
			parts = nil
			for _, row := range schema.Scan[schema.Extent](tx, schema.Extents.In(paddock.Control), math.MaxInt32) {
				if piece := row.Record.Piece; piece.Arena == id && piece.Length == 300_000 {
					parts = append(parts, piece)
				}
			}
		})
		for _, b := range copies {
			reply, err := block.Verify.Call(c.ctx, c.pool.To(b.Name), &block.VerifyRequest{Pieces: parts})
			if len(parts) != 1 || err != nil || len(reply.Corrupt)+len(reply.Missing) > 0 {
				t.Errorf("of %d parts, %s says %+v, %v", len(parts), b.Name, reply, err)
			}
		}
	})
}

func TestRepairPutsTogetherAPieceThatWasSplitSinceTheBackupThatIsSalvaged(t *testing.T) {
	for _, isMoved := range []bool{false, true} {
		shape := Usual()
		shape.LogLevel = slog.LevelError
		Run(t, shape, func(c *Cluster) {
			m, content := c.Mounts[0], noiseOf("cache", 500_000)
			c.Must(m.WriteFile("cache", content))
			f, err := m.Open("cache", os.O_WRONLY)
			c.Must(err)
			backedUp := make(chan struct{})
			defer c.Watch(func(a Answer) {
				if a.Method == block.Resum.Name {
					<-backedUp
				}
			})()
			c.Must(f.Write(content[100_000:300_000], 100_000))
			c.Must(f.Close())
			c.unmountAll()
			salvage := c.backUpMetadata()
			close(backedUp)
			c.Await("the piece is split", time.Minute, func() bool { return c.LiveBytes() == uint64(shape.Copies*len(content)) })
			if isMoved {
				_, err := reclaim.Repack(c.ctx, c.router)
				c.Must(err)
				time.Sleep(5 * time.Second)
			}
			salvage()
			report, err := check.Fsck(c.ctx, c.router, c.pool, check.Options{Repair: true, VerifyData: true, Log: c.log})
			c.Must(err)
			c.remountAll()
			if got, err := m.ReadFile("cache"); err != nil || !bytes.Equal(got, content) || !slices.Equal(report.DamagedPaths, []string{"/cache"}) {
				t.Errorf("%d bytes were read, with error %v, and the repair listed %q", len(got), err, report.DamagedPaths)
			}
			c.CheckOffline()
		})
	}
}
