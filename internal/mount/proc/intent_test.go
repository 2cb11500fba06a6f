package proc

import (
	"os"
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestAPathIsReadWithoutTouchingThePageAfterIt(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	page := os.Getpagesize()
	memory, err := unix.Mmap(-1, 0, 2*page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Munmap(memory)
	text := memory[page-5:]
	for _, want := range []string{"near", "across the edge"} {
		copy(text, want+"\x00")
		got := Thread(unix.Gettid()).stringAt(uint64(uintptr(unsafe.Pointer(&text[0]))))
		var resident [2]byte
		unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&memory[0])), uintptr(len(memory)), uintptr(unsafe.Pointer(&resident)))
		if touched := resident[1] != 0; got != want || touched && want == "near" {
			t.Errorf("read %q for %q, and the next page was touched: %v", got, want, touched)
		}
	}
}
