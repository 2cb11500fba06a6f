package mount

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// BenchmarkCountingWrites measures what each WRITE pays to learn which call it belongs to.
func BenchmarkCountingWrites(b *testing.B) {
	for name, reopen := range map[string]bool{"kept open": false, "reopened": true} {
		b.Run(name, func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			ts, self := newThreads(), thread(unix.Gettid())
			defer ts.close()
			for b.Loop() {
				if _, err := ts.finishedWrites(self); err != nil {
					b.Fatal(err)
				}
				if reopen {
					ts.close()
				}
			}
		})
	}
}
