package proc

import (
	"path"
	"strings"
)

// MayCrossMounts reports whether a thread that waits for our answer could reach two directories of the device through different mounts.
// They are given by their paths from the top, or as "" if those are unknown. It is true unless the thread's table shows otherwise.
func (t Thread) MayCrossMounts(device uint64, a, b string) bool {
	return mayCrossMounts(string(t.read("mountinfo")), device, a, b)
}

func mayCrossMounts(table string, device uint64, a, b string) bool {
	const number, root = 2, 3
	ofA, ofB, ofEither := 0, 0, 0
	for line := range strings.Lines(table) {
		fields := strings.Split(line, " ")
		if len(fields) <= root || fields[number] != deviceName(device) {
			continue
		}
		top := strings.TrimSuffix(unescape(fields[root]), "/") + "/"
		has := func(dir string) int {
			if dir == "" || strings.HasPrefix(strings.TrimSuffix(path.Clean(dir), "/")+"/", top) {
				return 1
			}
			return 0
		}
		ofA, ofB, ofEither = ofA+has(a), ofB+has(b), ofEither+max(has(a), has(b))
	}
	return ofA != 1 || ofB != 1 || ofEither != 1
}
