package proc

import (
	"os"
	"time"
)

// The methods here ask about a caller without its request's record, and so read /proc afresh each time.

type plainFiles struct{}

func (plainFiles) Read(t Thread, name string) ([]byte, error) {
	looks.Add(1)
	return os.ReadFile(t.path(name))
}

func (plainFiles) Leader(t Thread) Thread { return t.Leader() }

// Record returns a new record of a thread whose request is not at hand.
func (t Thread) Record() *Caller { return &Caller{Thread: t, Files: plainFiles{}} }

// IsIn is Caller.IsIn.
func (t Thread) IsIn(number int) bool { return t.Record().IsIn(number) }

// MayBeIn is Caller.MayBeIn.
func (t Thread) MayBeIn(number int) bool { return t.Record().MayBeIn(number) }

// IsExecuting is Caller.IsExecuting.
func (t Thread) IsExecuting() bool { return t.Record().IsExecuting() }

// Stack is Caller.Stack.
func (ts *Threads) Stack(t Thread) Stack { return (&Caller{Thread: t, Files: ts}).Stack() }

// Call is Caller.AwaitCall, for a moment.
func (ts *Threads) Call(t Thread) (Call, bool) {
	return (&Caller{Thread: t, Files: ts}).AwaitCall(10 * time.Millisecond)
}
