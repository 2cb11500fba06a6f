package proc

import (
	"fmt"
	"iter"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// namespaceLasts is how long a process is taken to stay in its mount namespace. To ask each of thousands takes a while.
const namespaceLasts = time.Second

// Mounts finds what is mounted on a filesystem, in each mount namespace that has a process or whose file is mounted.
type Mounts struct {
	mu         sync.Mutex
	namespaces map[string]string // by process
	since      time.Time

	last atomic.Pointer[survey]
}

// A survey is what one look found, and when Lately may take the next.
type survey struct {
	covered []string
	due     time.Time
}

// Beneath reports whether anything is mounted on or beneath one of the directories, given by their paths from the device's root.
func (m *Mounts) Beneath(device uint64, dirs ...string) bool {
	return slices.ContainsFunc(m.covered(device), func(covered string) bool {
		return slices.ContainsFunc(dirs, func(dir string) bool { return strings.HasPrefix(covered+"/", dir+"/") })
	})
}

// Lately returns the device's paths that had something mounted on them at a recent look. It spends a hundredth of the time looking, at most.
func (m *Mounts) Lately(device uint64) []string {
	last := m.last.Load()
	if last == nil || time.Now().After(last.due) && m.last.CompareAndSwap(last, &survey{last.covered, time.Now().Add(namespaceLasts)}) {
		return m.covered(device)
	}
	return last.covered
}

func (m *Mounts) covered(device uint64) (covered []string) {
	began := time.Now()
	for _, table := range m.tables() {
		covered = append(covered, coveredPaths(table.text, device)...)
	}
	m.last.Store(&survey{covered, began.Add(100 * time.Since(began))})
	return covered
}

// WayTo returns how this process gets to a path from the device's root, through a mount in any namespace.
func (m *Mounts) WayTo(device uint64, target string) (way string, found bool) {
	for mount := range m.Of(device) {
		if rest, beneath := strings.CutPrefix(target+"/", strings.TrimSuffix(mount.Root, "/")+"/"); beneath && mount.isReached(device) {
			return path.Join(mount.Way, rest), true
		}
	}
	return "", false
}

// A Mount shows a device from Root down. Way leads this process to it, unless it is covered.
type Mount struct {
	Root, Way string
	ReadOnly  bool
}

// Of yields the device's mounts in every namespace.
func (m *Mounts) Of(device uint64) iter.Seq[Mount] {
	const number, root, mountpoint, options = 2, 3, 4, 5
	return func(yield func(Mount) bool) {
		for _, table := range m.tables() {
			for line := range strings.Lines(table.text) {
				fields := strings.Split(line, " ")
				if table.pid != "" && len(fields) > options && fields[number] == deviceName(device) &&
					!yield(Mount{unescape(fields[root]), path.Join("/proc", table.pid, "root", unescape(fields[mountpoint])), strings.HasPrefix(fields[options], "ro")}) {
					return
				}
			}
		}
	}
}

func (m Mount) isReached(device uint64) bool {
	there, _, err := Identify(m.Way)
	return err == nil && there == device
}

// WorkingDir returns a path that leads to the thread's working directory.
func (t Thread) WorkingDir() string { return t.path("cwd") }

// A mountTable is the text of a process's mountinfo. Pid is empty if its namespace has none.
type mountTable struct{ pid, text string }

// tables returns one mount table for each namespace, that of this process first.
//
// What is remembered of a process only spares a look at it. One that has ended or moved speaks for
// no namespace: others may still be in the one that it left, and the kernel soon gives its name to a new one.
func (m *Mounts) tables() (tables []mountTable) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.since) > namespaceLasts {
		m.namespaces, m.since = map[string]string{}, time.Now()
	}
	seen := map[string]bool{"": true}
	look := func(process, through string) Answer {
		namespace := namespaceOf(through)
		if m.namespaces[process] = namespace; !seen[namespace] {
			if text, err := os.ReadFile("/proc/" + through + "/mountinfo"); err == nil {
				tables, seen[namespace] = append(tables, mountTable{through, string(text)}), namespaceOf(through) == namespace
			}
		}
		return answer(namespace != "" && seen[namespace])
	}
	look("self", "self")
	for _, process := range leaders() {
		name := strconv.Itoa(int(process))
		if namespace, known := m.namespaces[name]; !known || !seen[namespace] {
			process.askLiving(func(living Thread) Answer { return look(name, strconv.Itoa(int(living))) })
		}
	}
	for _, table := range tables {
		tables = append(tables, table.keptTables(seen)...)
	}
	return tables
}

// namespaceOf names a process's mount namespace. If it may not be traced, the ID of its first mount does, which no other namespace has.
func namespaceOf(pid string) string {
	name, err := os.Readlink("/proc/" + pid + "/ns/mnt")
	if !os.IsPermission(err) {
		return name
	}
	table, err := os.Open("/proc/" + pid + "/mountinfo")
	if err != nil {
		return ""
	}
	defer table.Close()
	_, _ = fmt.Fscan(table, &name) // its process may have ended
	return name
}

// processes lists /proc by number, so that a container's first process comes before its others.
func processes() []string { return namesIn("/proc") }

func namesIn(path string) []string {
	names, _ := listNames(path)
	return names
}

func listNames(path string) ([]string, error) {
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	return dir.Readdirnames(0)
}

// FollowsLinksOn reports whether the thread is seen to have mounts of the device, and none with nosymfollow.
func (t Thread) FollowsLinksOn(device uint64) (follows bool) {
	const number, options = 2, 5
	for line := range strings.Lines(string(t.read("mountinfo"))) {
		if fields := strings.Split(line, " "); len(fields) > options && fields[number] == deviceName(device) {
			if follows = !strings.Contains(fields[options], "nosymfollow"); !follows {
				break
			}
		}
	}
	return follows
}

// ReadOnly says which of a mount's two flags of that name are set.
type ReadOnly struct{ Mount, Superblock bool }

// ReadOnlyAt returns the flags of the device's mount at a place, in the mount namespace of this process.
func ReadOnlyAt(place string, device uint64) (state ReadOnly, mounted bool) {
	const number, mountpoint, options = 2, 4, 5
	table, _ := os.ReadFile("/proc/self/mountinfo") // then nothing is known to be mounted
	for line := range strings.Lines(string(table)) {
		if fields := strings.Split(line, " "); len(fields) > options && fields[number] == deviceName(device) && unescape(fields[mountpoint]) == place {
			state, mounted = ReadOnly{strings.HasPrefix(fields[options], "ro"), strings.HasPrefix(fields[len(fields)-1], "ro")}, true
		}
	}
	return state, mounted
}

func deviceName(device uint64) string {
	return fmt.Sprintf("%d:%d", unix.Major(device), unix.Minor(device))
}

// coveredPaths reads a mountinfo table, and returns the device's paths that have something mounted on them.
func coveredPaths(table string, device uint64) (covered []string) {
	const id, parent, number, root, mountpoint = 0, 1, 2, 3, 4
	ours := deviceName(device)
	if !strings.Contains(table, " "+ours+" ") {
		return nil
	}
	mounts := map[string][]string{}
	for line := range strings.Lines(table) {
		if fields := strings.Split(line, " "); len(fields) > mountpoint {
			mounts[fields[id]] = fields
		}
	}
	for _, mount := range mounts {
		if on := mounts[mount[parent]]; on != nil && on[number] == ours {
			covered = append(covered, unescape(path.Join(on[root], strings.TrimPrefix(mount[mountpoint], on[mountpoint]))))
		}
	}
	return covered
}

// unescape undoes the kernel's three octal digits for a space, a backslash and the like.
func unescape(field string) string {
	parts := strings.Split(field, `\`)
	for i := 1; i < len(parts); i++ {
		if code, err := strconv.ParseUint(parts[i][:min(3, len(parts[i]))], 8, 8); err == nil {
			parts[i] = string([]byte{byte(code)}) + parts[i][min(3, len(parts[i])):]
		}
	}
	return strings.Join(parts, "")
}
