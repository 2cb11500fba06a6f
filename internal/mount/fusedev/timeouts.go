package fusedev

import (
	"math"
	"os"
	"strings"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// From Linux 6.15 a machine may have the kernel abort a connection once any request has grown old. But a wait for a lock,
// or for servers, is one request. So where that is the default, a mount asks for the longest time there is, which is 18 hours.

var defaultTimeoutFile = "/proc/sys/fs/fuse/default_request_timeout"

// liftTimeout amends the reply to the kernel's greeting.
func (d *Device) liftTimeout(reply []byte) {
	seconds, err := os.ReadFile(defaultTimeoutFile)
	if err != nil || strings.TrimSpace(string(seconds)) == "0" || !d.Offers(fuse.CAP_REQUEST_TIMEOUT) || len(reply) < int(unsafe.Sizeof(fuse.InitOut{})) {
		return
	}
	out := (*fuse.InitOut)(unsafe.Pointer(&reply[0]))
	out.Flags |= fuse.CAP_INIT_EXT
	out.Flags2 |= fuse.CAP_REQUEST_TIMEOUT >> 32
	out.RequestTimeout = math.MaxUint16
}
