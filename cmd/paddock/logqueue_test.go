package main

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
)

func TestAStalledLogHoldsUpNobodyAndCountsWhatItDrops(t *testing.T) {
	t.Setenv("PADDOCK_LOG", "")
	t.Setenv("PADDOCK_LOG_FORMAT", "")
	synctest.Test(t, func(t *testing.T) {
		reader, stalled := io.Pipe()
		q := newLogQueue(stalled)
		defer close(q.lines)
		for range maxQueuedLines + 7 {
			io.WriteString(q, "event\n")
		}
		var out strings.Builder
		go io.Copy(&out, reader)
		defer stalled.Close()
		synctest.Wait()
		if kept := strings.Count(out.String(), "event\n"); kept != maxQueuedLines || !strings.Contains(out.String(), "lines=7") {
			t.Errorf("it kept %d lines, and began with %.200q", kept, out.String())
		}
	})
}
