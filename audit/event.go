package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"time"
)

// An event is one line of a record: something that a client did, or that was done to the cluster.
//
// A change is recorded twice, before it is tried and when it returns, so that one whose recorder
// was killed is still known. The judge keeps the later line.
type event struct {
	Op       op     `json:"op"`
	Host     string `json:"host"`            // whose clock gave the times
	Mount    string `json:"mount,omitempty"` // HOST:MOUNTPOINT; for a fault, the one that it hurts, or "*"
	Subject  string `json:"subject,omitempty"`
	Value    value  `json:"value,omitempty"`
	Offset   int64  `json:"offset,omitempty"`   // in a ledger
	Locked   int64  `json:"locked,omitempty"`   // when the ledger's lock had been taken
	Opened   int64  `json:"opened,omitempty"`   // for a re-read of a held file, when its open began,
	Orphaned int64  `json:"orphaned,omitempty"` // and from when it may have had no name
	Start    int64  `json:"start"`              // nanoseconds since 1970
	End      int64  `json:"end,omitempty"`      // 0 until it has returned
	Refused  bool   `json:"refused,omitempty"`
	Garbled  bool   `json:"garbled,omitempty"`
	Err      string `json:"err,omitempty"`
	Call     string `json:"call,omitempty"` // a step of a relay,
	Got      string `json:"got,omitempty"`  // its outcome,
	Want     string `json:"want,omitempty"` // and its outcome on a local filesystem
}

type op string

const (
	opWrite    op = "write"    // gave the subject a value, unless it was refused
	opRemove   op = "remove"   // made the subject absent; if refused, found it so
	opRead     op = "read"     // found a value
	opAppend   op = "append"   // appended to a ledger under its lock, and synced
	opRename   op = "rename"   // took part in a race to rename one file
	opCreate   op = "create"   // took part in a race to create one file with O_EXCL
	opStep     op = "step"     // made one call of a relay
	opOther    op = "other"    // judged only by its error
	opLock     op = "lock"     // took a ledger's lock
	opFound    op = "found"    // the read-back met this value in a ledger
	opReadBack op = "readback" // everything was read through this mount
	opHang     op = "hang"     // calls were still waiting long after the load ended

	opFault   op = "fault"   // from the injection until the cluster was whole again
	opFence   op = "fence"   // a call of paddock fence
	opSilence op = "silence" // all this while a mount was paused or cut off
	opOutage  op = "outage"  // all this while there was no metadata majority
)

const (
	never    = math.MaxInt64
	lease    = int64(10 * time.Second)
	anywhere = -1 // the offset of an append that was made without a lock
)

func now() int64 { return time.Now().UnixNano() }

func (e *event) changes() bool {
	return e.Op == opWrite || e.Op == opRemove || e.Op == opAppend || e.Op == opRename || e.Op == opCreate
}

func (e *event) answered() bool { return e.End != 0 && e.Err == "" }

func (e *event) confirmed() bool { return e.changes() && e.answered() && !e.Refused }

func (e *event) hurts(call *event) bool { return e.Mount == call.Mount || e.Mount == "*" }

func (e *event) String() string {
	clock := func(t int64) string { return time.Unix(0, t).UTC().Format("15:04:05.000000") }
	end := "never"
	if e.End != 0 {
		end = clock(e.End)
	}
	return fmt.Sprintf("[%s %s %s=%d %s..%s %s]", e.Mount, cmp.Or(e.Call, string(e.Op)), e.Subject, e.Value, clock(e.Start), end, e.Err)
}

// A recordFile is written without a buffer, so that SIGKILL loses none of it.
type recordFile struct {
	file *os.File
	host string
}

func openRecord(path, host string) (*recordFile, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	return &recordFile{file, host}, err
}

func (r *recordFile) add(e event) {
	e.Host = r.host
	if err := json.NewEncoder(r.file).Encode(e); err != nil {
		panic(err) // A record with gaps would convict the innocent.
	}
}

// loadRecord returns a file's events, each change once. The last line may have been cut short.
func loadRecord(path string) ([]*event, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var events []*event
	begun := map[event]*event{}
	lines := bufio.NewScanner(file)
	for lines.Scan() {
		e := new(event)
		if err := json.Unmarshal(lines.Bytes(), e); err != nil {
			if lines.Scan() {
				return nil, fmt.Errorf("%s: %w", path, err)
			}
			break
		}
		key := event{Op: e.Op, Mount: e.Mount, Subject: e.Subject, Value: e.Value, Start: e.Start}
		if first := begun[key]; first != nil {
			*first = *e
			delete(begun, key)
			continue
		}
		if e.End == 0 {
			begun[key] = e
		}
		events = append(events, e)
	}
	return events, lines.Err()
}
