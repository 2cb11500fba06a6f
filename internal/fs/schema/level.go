package schema

import (
	"fmt"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
)

// Level is the counter, in every partition, of the paddock.Level that is in force. It only rises, and in all partitions at once.
const Level Counter = "level"

// LevelIn returns the level that a stored value stands for. A filesystem that was made at level 1 stores none.
func LevelIn(value []byte) int { return int(max(kv.Counter(value), 1)) }

// LevelOf returns the level in force. The transaction conflicts with one that raises it.
func LevelOf(tx kv.Tx, p paddock.Partition) int { return LevelIn(tx.Get(Level.Key(p))) }

// RaiseLevel puts a level in force, unless a later one is.
func RaiseLevel(tx kv.Tx, partitions, level int) {
	for p := range paddock.Partition(partitions) {
		tx.Max(Level.Key(p), int64(level))
	}
}

// CheckLevel refuses a program that is older than the level in force. One that is newer is admitted, and keeps to that level.
func CheckLevel(program, inForce int) error {
	if max(program, 1) < inForce {
		return fmt.Errorf("%w: the filesystem has been upgraded to level %d, and this program has level %d; install the newer one", paddock.ErrVersion, inForce, program)
	}
	return nil
}

// AdmitLevel is CheckLevel for a transaction that lists a node, and so cannot commit beside one that raises the level.
func AdmitLevel(tx kv.Tx, program int) error {
	return CheckLevel(program, LevelOf(tx, paddock.Control))
}
