package mount

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestANewMountWaitsForTheLastOnesProcess(t *testing.T) {
	place := t.TempDir()
	mark, err := markPlace(place)
	if err != nil {
		t.Fatal(err)
	}
	if AwaitPredecessor(place, time.Millisecond) {
		t.Error("a process that goes on was taken to have ended")
	}
	if !AwaitPredecessor(t.TempDir(), time.Minute) {
		t.Error("a mount at another place was waited for")
	}
	go unix.Close(mark)
	if !AwaitPredecessor(place, 5*time.Minute) {
		t.Error("the end of the process went unnoticed")
	}
}
