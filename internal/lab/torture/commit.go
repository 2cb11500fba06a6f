package torture

import (
	"bytes"
	"encoding/binary"
	"math"
	"syscall"
	"time"

	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/wait"
)

// A commitStep is one of the four entries that a transaction across partitions puts
// in the logs. Each writes or deletes a record in one of the store's own tables.
type commitStep struct {
	name    string
	table   byte
	deletes bool
}

func commitSteps() []commitStep {
	return []commitStep{{"prepare", 'p', false}, {"decide", 'd', false}, {"finish", 'p', true}, {"forget", 'd', true}}
}

// A stepRecord is how such a record begins in a log.
type stepRecord struct {
	KeyBytes     uint8
	Partition    uint16
	Zero, Table  byte
	Home         uint16
	Term, Number uint64
	ValueBytes   uint8
}

// in reports whether the bytes log this step, in the partition or for a transaction whose home it is.
func (s commitStep) in(written []byte, partition int) bool {
	var r stepRecord
	for at := 0; ; at++ {
		found := bytes.IndexByte(written[at:], byte(binary.Size(r)-2))
		if at += found; found < 0 {
			return false
		}
		if _, err := binary.Decode(written[at:], binary.BigEndian, &r); err == nil && r.Zero == 0 && r.Table == s.table &&
			r.Term < math.MaxUint32 && (r.ValueBytes == 0) == s.deletes && (int(r.Partition) == partition || int(r.Home) == partition) {
			return true
		}
	}
}

func lacksPartitions(t *torture) string {
	if t.Cluster.Partitions < 2 {
		return "several partitions"
	}
	return ""
}

// midCommit catches a leader as it writes one step of a commit across partitions, and kills or pauses it there.
func (f *fault) midCommit() {
	partition, step := f.random.IntN(f.Cluster.Partitions), pick(f.random, commitSteps())
	n := f.leaderOr(partition, pick(f.random, f.withRole(cluster.RoleMeta)))
	length, killed := f.length(), f.random.IntN(3) > 0
	defer f.seize(n)()
	sprung, release := n.drive.Trap(func(written []byte) bool { return step.in(written, partition) })
	defer release()
	select {
	case <-sprung:
	case <-time.After(f.lease()):
		return // other faults have stopped all commits
	}
	if killed {
		n.kill()
		defer n.start()
	} else {
		n.life.Signal(syscall.SIGSTOP)
		defer n.life.Signal(syscall.SIGCONT)
	}
	defer f.announce(nil, "%s at the step %q of partition %d, for %v", n.Name, step.name, partition, length)()
	wait.For(f.ctx, length)
}
