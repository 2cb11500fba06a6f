package fusedev

import (
	"math"
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

func TestOnlyAMachineWithADefaultTimeoutIsAskedForTheLongest(t *testing.T) {
	defer func(real string) { defaultTimeoutFile = real }(defaultTimeoutFile)
	defaultTimeoutFile = filepath.Join(t.TempDir(), "timeout")
	for setting, want := range map[string]uint16{"0\n": 0, "15\n": math.MaxUint16} {
		if err := os.WriteFile(defaultTimeoutFile, []byte(setting), 0o644); err != nil {
			t.Fatal(err)
		}
		out := new(fuse.InitOut)
		(&Device{offered: fuse.CAP_REQUEST_TIMEOUT}).liftTimeout(unsafe.Slice((*byte)(unsafe.Pointer(out)), unsafe.Sizeof(*out)))
		if asked := out.Flags64()&fuse.CAP_REQUEST_TIMEOUT != 0; out.RequestTimeout != want || asked != (want != 0) {
			t.Errorf("with the default %q the reply is %+v", setting, out)
		}
	}
}
