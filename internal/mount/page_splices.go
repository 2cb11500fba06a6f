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
// Before Linux 6.5 a step through the pages begins with a GETATTR. Later kernels splice cached pages unasked, so only a step that loads one is heard.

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

// checkLoadForCopy is for pages that have been read, where steps may be unheard. A load beyond the start of a copy follows bytes that have been sent,
// so the file must be unchanged since before that call: since the open, or the thread's last load at a copy's start. The next call starts at the refused page.
func (fs *filesystem) checkLoadForCopy(r *request, f *openFile, offset uint64) error {
	reader := r.thread()
	state := f.ReadState(uint32(reader))
	if !fs.splicesUnasked.Load() || f.openedIn.LastedUntil(state) || !reader.MayBeCopying() {
		return nil
	}
	call := r.asker().Call()
	start, toAnother := reader.SplicesFrom(call, uint64(r.inode))
	switch last, _ := fs.longReads.steps.Peek(reader); {
	case !toAnother || !call.IsCopy():
	case offset <= start:
		fs.longReads.steps.Add(reader, copyStep{file: f, state: state})
	case last.file != f || !last.state.LastedUntil(state):
		return errSourceChanged
	}
	return nil
}
