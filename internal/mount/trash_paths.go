package mount

import (
	"fmt"
	"strings"

	"golang.org/x/sys/unix"
)

// shortPathBytes leaves room for one more name within PATH_MAX.
const shortPathBytes = unix.PathMax / 2

// withShortPath gives use a way to the same place that the kernel takes, however deep that lies.
func withShortPath(path string, use func(short string) error) error {
	if len(path) <= shortPathBytes {
		return use(path)
	}
	cut := strings.LastIndexByte(path[:shortPathBytes], '/')
	if cut < shortPathBytes/2 {
		return unix.ENAMETOOLONG
	}
	above, err := unix.Open(path[:cut], unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(above)
	return withShortPath(fmt.Sprint("/proc/self/fd/", above, path[cut:]), use)
}
