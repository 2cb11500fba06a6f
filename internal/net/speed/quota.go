package speed

import (
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
)

// quotaIn returns how many processors' time the process's control groups allow it, or zero if they set no limit. It is given the root directory.
func quotaIn(root fs.FS) (least float64) {
	read := func(name string) string { text, _ := fs.ReadFile(root, name); return string(text) } // a missing file sets no limit
	for line := range strings.Lines(read("proc/self/cgroup")) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) < 3 || fields[1] != "" && !slices.Contains(strings.Split(fields[1], ","), "cpu") {
			continue
		}
		// A group is bound by those above it, and in a container the top may be all that is mounted.
		for group, isTop := path.Clean("/"+fields[2]), false; !isTop; group, isTop = path.Dir(group), group == "/" {
			dir := path.Join("sys/fs/cgroup", fields[1], group)
			var allowed, period float64
			fmt.Sscan(read(dir+"/cpu.max")+read(dir+"/cpu.cfs_quota_us")+read(dir+"/cpu.cfs_period_us"), &allowed, &period)
			if allowed > 0 && period > 0 && (least == 0 || allowed/period < least) {
				least = allowed / period
			}
		}
	}
	return least
}
