package block

import "time"

// The server is called stalled once its disk has finished no sync for stallTime while a writer waits, or for hangTime while anything does.
// So it is while one read has taken readHangTime.
const (
	stallTime    = time.Second
	hangTime     = 5 * time.Second
	readHangTime = 10 * time.Second
)

// owe counts a write or a sync as under way until done is called.
func (v *volume) owe() (done func()) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.owed++; v.owed == 1 {
		v.owedSince = time.Now()
	}
	return func() {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.owed--
	}
}

// isStalled needs the lock.
func (v *volume) isStalled() bool {
	return v.writingBytes > 0 && time.Since(v.progressAt) > stallTime || v.owed > 0 && time.Since(v.owedSince) > hangTime ||
		v.reads.Longest() > readHangTime
}
