package host

import (
	"bytes"
	"errors"
	"testing"

	"github.com/paddockfs/paddock/internal/store/host/raftlog"
)

func TestAWriteThatComesWhileRaftCopiesAnEntryIsInALaterOne(t *testing.T) {
	for name, refusal := range map[string]error{"the entry is taken": nil, "the entry is refused": errors.New("dropped")} {
		t.Run(name, func(t *testing.T) {
			term := &Term{group: &group{node: &node{Host: &Host{metrics: newMetrics(nil)}, inbox: newMailbox[func()]()}}}
			early, late := raftlog.Writes{}.Append("early", []byte("v")), raftlog.Writes{}.Append("late", []byte("v"))
			var logged [][]byte
			var second *Entry
			first, _ := term.Write(early)
			term.propose(func(writes []byte) error {
				if refusal == nil {
					logged = append(logged, bytes.Clone(writes))
				}
				second, _ = term.Write(late)
				return refusal
			})
			if !term.waiting.Load() {
				t.Error("the loop would not come back for the late write")
			}
			term.propose(func(writes []byte) error {
				logged = append(logged, bytes.Clone(writes))
				return nil
			})
			if len(logged) != 2 || !bytes.Equal(logged[first.Seq-1], early) || !bytes.Equal(logged[second.Seq-1], late) {
				t.Errorf("the writers wait for entries %d and %d, and the log has %q", first.Seq, second.Seq, logged)
			}
		})
	}
}
