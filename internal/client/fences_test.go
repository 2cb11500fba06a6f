package client

import (
	"testing"

	"github.com/paddockfs/paddock"
)

// The moment between a fence and the dropping of its drafts is too short to meet on purpose.
func TestAReadDoesNotWaitForAppendsThatHaveFailed(t *testing.T) {
	f := &file{draft: &draft{err: paddock.ErrFenced, pieces: []*piece{{appended: true, length: 1}}}}
	if f.appendsBefore(1) {
		t.Error("the read would get the writers' error")
	}
}
