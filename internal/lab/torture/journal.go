package torture

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/cluster"
)

func lacksSpareBlockServer(t *torture) string {
	if t.Cluster.Copies < 2 || len(t.Cluster.Block) <= t.Cluster.Copies {
		return "two copies, and more block servers than copies"
	}
	return ""
}

// rotJournal has a block server drop its copies and get them again, and then cuts its journal short, at
// a place before the drops if it still has one. No byte of data is touched, so no bad copy is excused.
func (f *fault) rotJournal() {
	servers := f.withRole(cluster.RoleBlock)
	order := f.random.Perm(len(servers))
	n, other := servers[order[0]], servers[order[1]]
	f.draining[n.Role].Lock()
	defer f.draining[n.Role].Unlock()
	ended := f.announce(nil, "%s, after it and %s are drained", n.Name, other.Name)

	began := time.Now()
	before, _ := readJournal(n) // it is read again once the server is dead, and an error counts then
	for _, drained := range []*node{n, other} {
		f.insist("block", "drain", drained.Name)
		f.insist("block", "drain", drained.Name, "--undo")
	}
	release := f.seize(n)
	f.onDisk(n, func() error {
		if f.fullDisks.since(began) {
			return nil // docs/data.md says that the server may then refuse its disk
		}
		return f.cutJournal(n, before)
	})
	n.start()
	release()
	ended()

	if err := await(f.ctx, f.checkNeverUnsound); err != nil {
		f.broke(ruleHeals, "%v", err)
	}
}

// cutJournal spoils the first frame that was written after those of before, or any frame if the journal has been rewritten since.
func (f *fault) cutJournal(n *node, before []frame) error {
	frames, err := readJournal(n)
	if err != nil || len(frames) == 0 {
		return err
	}
	cut := f.random.IntN(len(frames))
	if len(before) == 0 {
		cut = 0
	} else if last := slices.Index(frames, before[len(before)-1]); last >= 0 {
		cut = last + 1
	}
	if cut == len(frames) {
		return nil
	}
	f.say("%s loses %d of the %d frames of its journal", n.Name, len(frames)-cut, len(frames))
	return flipBits(filepath.Join(n.Data, block.FileName), frames[cut].offset)
}

// checkNeverUnsound is checkSound with no second chance, since a pass of the scrubber mends what it finds.
func (f *fault) checkNeverUnsound() error {
	found, err := f.scrubWhole()
	if found.Problems > 0 {
		f.broke(ruleRepairable, "after a journal was cut short, the scrubber found %s", describe(&found))
	}
	return err
}

// A frame is one link of a block server's journal. Package block has the format.
type frame struct {
	offset int64
	sum    uint64
}

const (
	chunkBytes       = 1 << 20
	sectorBytes      = 512
	frameHeaderBytes = 16
	// diskIDAt is in the label. The sum of a journal that was never rewritten begins with it.
	diskIDAt = 23
)

type journalHead struct {
	Generation    uint64
	Chunk, Offset uint32
	Sum           uint64
}

// readJournal returns the frames that the server would replay. It checks their sums, so it never takes data for one.
func readJournal(n *node) (frames []frame, _ error) {
	file, err := os.Open(filepath.Join(n.Data, block.FileName))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	le, contents := binary.LittleEndian, make([]byte, chunkBytes)
	load := func(chunk uint32) error {
		clear(contents)
		if _, err := file.ReadAt(contents, int64(chunk)*chunkBytes); err != nil && err != io.EOF {
			return fmt.Errorf("chunk %d: %w", chunk, err)
		}
		return nil
	}
	if err := load(0); err != nil {
		return nil, err
	}
	at := newerHead(contents)
	for err = load(at.Chunk); err == nil; {
		stored := contents[at.Offset:]
		length, next := frameHeaderBytes+int(le.Uint32(stored[8:])), le.Uint32(stored[12:])
		if length+frameHeaderBytes > len(stored) {
			break
		}
		if at.Sum = xxhash.Sum64(append(le.AppendUint64(nil, at.Sum), stored[8:length]...)); at.Sum != le.Uint64(stored) {
			break
		}
		frames = append(frames, frame{int64(at.Chunk)*chunkBytes + int64(at.Offset), at.Sum})
		if at.Offset += uint32(length); next != 0 {
			at.Chunk, at.Offset, err = next, 0, load(next)
		}
	}
	return frames, err
}

func newerHead(firstChunk []byte) journalHead {
	le := binary.LittleEndian
	newer := journalHead{Chunk: 1, Sum: le.Uint64(firstChunk[diskIDAt:])}
	for _, offset := range []int{labelBytes, 2 * labelBytes} {
		var h journalHead
		fields, sum := firstChunk[offset:][:sectorBytes-8], le.Uint64(firstChunk[offset+sectorBytes-8:])
		if _, err := binary.Decode(fields, le, &h); err == nil && xxhash.Sum64(fields) == sum && h.Generation > newer.Generation {
			newer = h
		}
	}
	return newer
}
