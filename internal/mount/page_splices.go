package mount

import (
	"syscall"

	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// The kernel reads the source of a sendfile(2) or a copy_file_range(2) in steps of one pipeful. The mount cannot take back
// what a step has sent, as it does for a long read. So it fails the step that finds the file changed. The kernel then ends the call with the count
// of the steps before, all of which saw one state, and the program goes on with a new call.
//
// It hears of each step if the source is open for direct I/O and the kernel splices that by READ requests (see mendRead).
// Before Linux 6.5 a step through the pages begins with a GETATTR. Later kernels splice cached pages unasked.

// errSourceChanged ends a call that has read something, so its program gets a count.
const errSourceChanged = syscall.EINTR

// A copyStep is the latest step of a thread's copy from the pages.
type copyStep struct {
	file *openFile
	// reads is the thread's count of finished calls that read, which tells one copy from the next.
	reads uint64
	state client.ReadState
}

// noteCopyStep is for the GETATTR with which such a step begins. A recall waits until the step has its pages, but not for their receiver.
func (fs *filesystem) noteCopyStep(r *request, f *openFile, call proc.Call, reads uint64) error {
	reader := r.thread()
	step := copyStep{f, reads, f.ReadState(uint32(reader))}
	last, _ := fs.longReads.steps.Peek(reader)
	if fs.longReads.steps.Add(reader, step); last.file != f || last.reads != reads || last.state.LastedUntil(step.state) {
		return nil
	}
	if _, toAnother := reader.SplicesFrom(call, uint64(r.inode)); toAnother {
		return errSourceChanged
	}
	return nil
}
