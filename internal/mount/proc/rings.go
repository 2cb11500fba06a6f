package proc

import (
	"strconv"
	"strings"
	"time"
)

// opReadMultishot is IORING_OP_READ_MULTISHOT, the only read of a file that runs while it is on its ring's list of polls.
const opReadMultishot = "49"

// ringMayRead reports whether an io_uring has a request outstanding that may have pinned memory. Each call of fdinfo reads the ring's file of that name.
//
// A request that waits for a descriptor to become ready holds no page. An event loop always has some of those.
func ringMayRead(fdinfo func() string) bool {
	const tries = 3
	info := []byte(fdinfo())
	for try := 1; try < tries && field(info, "SqTail") == ""; try++ { // another look may have the ring's lock
		time.Sleep(time.Millisecond)
		info = []byte(fdinfo())
	}
	if len(info) == 0 { // the descriptor has gone, as with its process
		return false
	}
	submitted, err := strconv.ParseUint(field(info, "SqTail"), 10, 32)
	completed, _ := strconv.ParseUint(field(info, "CqTail"), 10, 32)
	polls := waitingPolls(string(info))
	if err != nil || uint32(submitted-completed) != polls { // the counts are not shown while the ring is locked
		return true
	}
	// The kernel lists the polls after the counts. One that was submitted in between must not be taken for an earlier request.
	return polls > 0 && field([]byte(fdinfo()), "SqTail") != field(info, "SqTail")
}

func waitingPolls(info string) (polls uint32) {
	_, list, _ := strings.Cut(info, "\nPollList:\n")
	for line := range strings.Lines(list) {
		rest, isPoll := strings.CutPrefix(line, "  op=")
		if !isPoll {
			break
		}
		if op, _, _ := strings.Cut(rest, ","); op != opReadMultishot {
			polls++
		}
	}
	return polls
}
