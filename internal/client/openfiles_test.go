package client

import (
	"slices"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
)

func TestAReportIsIncompleteWhileAnEarlierCreateHasNoNumber(t *testing.T) {
	files := newOpenFiles()
	before := time.Now().Add(-time.Second)
	held := files.creating(0)
	after := time.Now()
	if _, complete := files.report(before); !complete {
		t.Error("a later create held up the report")
	}
	if _, complete := files.report(after); complete {
		t.Error("the report claims to be complete")
	}
	files.hold(nil, 42)
	held()
	if open, complete := files.report(after); !complete || !slices.Equal(open, []paddock.Inode{42}) {
		t.Errorf("the report is %v, complete: %v", open, complete)
	}
}
