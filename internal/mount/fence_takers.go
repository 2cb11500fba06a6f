package mount

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/mountpoint"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// noteName has the version of its format, the device and its incarnation, the inode, the process and its start, and a serial number.
// heritableSuffix follows it if the lock belongs to an open file.
const noteName, heritableSuffix = "v1.%d.%d.%d.%d.%d.%d", ".heritable"

// completeName is that of an empty file among the notes. It says that no mount which had died before they were begun has a file open any longer.
const completeName = "complete"

// takers keeps an empty file for each holder of a lock, where the next mount at this place will find it.
//
// When a mount is restarted its locks go, and "flock LOCK job" goes on by path through the new one, beside the lock's
// next holder. So the new mount refuses changes to such a process and its children, as the old one would have
// after a fence, until it has closed its descriptor on the old mount. The notes need not outlast the machine's power.
type takers struct {
	prefix              string // of the paths of this mount point's notes
	device, incarnation uint64
	serial              atomic.Uint64
	log                 *slog.Logger
	warn                sync.Once

	mu        sync.Mutex
	inherited []*taker
	// heritable has the *taker of each such lock that is held through this mount.
	heritable sync.Map
	heirs     heirs
}

type taker struct {
	proc.Process
	device, incarnation uint64
	inode               paddock.Inode
	note                string
	of                  *takers
	handle              *client.Handle // that a heritable lock of this mount belongs to
	// handedDown has the descriptors that an ancestor had of the file, if that opened it.
	handedDown []proc.Descriptor
	// opener is the note of an ancestor that opened the file, if a security module hides that, and so is not found among the heirs.
	opener *taker
	// retired has the descriptors that the process had when its file was given a new generation; see generations.go.
	retired atomic.Pointer[[]proc.Descriptor]
}

// newTakers reads what the earlier mounts at the place have left. The device is this one's.
func newTakers(point string, device uint64, log *slog.Logger) *takers {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // without /proc no process can be seen either
	place := sha256.Sum256(append(boot, point...))
	ts := &takers{device: device, incarnation: incarnation(device), log: log, heirs: heirs{device: device, lost: map[proc.File][]*taker{}}}
	dir := mountpoint.NotesDir()
	if dir == "" {
		return ts
	}
	ts.prefix = filepath.Join(dir, fmt.Sprintf("lock.%x.", place[:8]))
	complete := filepath.Join(dir, completeName)
	mayLack := unix.Access(complete, unix.F_OK) != nil
	notes, _ := filepath.Glob(ts.prefix + "*")
	for _, note := range notes {
		t := &taker{note: note, of: ts}
		if _, err := fmt.Sscanf(strings.TrimPrefix(note, ts.prefix), noteName, &t.device, &t.incarnation, &t.inode, &t.PID, &t.Started, new(uint64)); err != nil {
			continue
		}
		// A device number is used again only once nothing is open on it.
		if t.inode == 0 { // the last mount only had suspicions, which may have ended
			mayLack = true
		} else if t.device != device && strings.HasSuffix(note, heritableSuffix) && t.isStranded() {
			ts.strand(t.file())
		}
		if t.device == device || t.PID == 0 || !t.believes() {
			t.Forget()
			continue
		}
		ts.inherited = append(ts.inherited, t)
	}
	if mayLack && !ts.suspectStranded() {
		_ = unix.Mknod(complete, unix.S_IFREG|0o600, 0) // or else the next mount searches too
	}
	ts.heirs.sweep()
	if len(ts.inherited) > 0 {
		log.Warn("processes lost locks with the last mount here, and may change nothing until they close those files",
			"locks", len(ts.inherited), "pid", ts.inherited[0].PID)
	}
	return ts
}

// Note implements client.Takers.
func (ts *takers) Note(pid uint32, inode paddock.Inode, heritable *client.Handle) client.Taker {
	t, suffix := &taker{Process: proc.Find(pid), device: ts.device, incarnation: ts.incarnation, inode: inode, of: ts}, ""
	if heritable != nil {
		opener := proc.Thread(heritable.Opener())
		if t.handle = heritable; !t.Has(opener) {
			ts.noteOpener(t, opener)
		}
		ts.heritable.Store(t, nil)
		suffix = heritableSuffix
	}
	return ts.write(t, suffix)
}

func (ts *takers) noteOpener(t *taker, opener proc.Thread) {
	for process := range proc.Thread(t.PID).Lineage() {
		if !process.Has(opener) {
			continue
		}
		if process.HasOpen(t.file()) == proc.Unknown {
			t.opener = ts.write(&taker{Process: process, device: t.device, incarnation: t.incarnation, inode: t.inode, of: ts}, "")
		}
		t.handedDown = process.Descriptors(t.file())
		return
	}
}

// Covers implements client.Taker.
func (t *taker) Covers(who client.Caller) bool {
	return who.Within(t.PID) && t.Alive() || t.opener != nil && t.opener.Covers(who)
}

func (ts *takers) write(t *taker, suffix string) *taker {
	err := os.ErrNotExist
	if ts.prefix != "" {
		t.note = ts.prefix + fmt.Sprintf(noteName, t.device, t.incarnation, uint64(t.inode), t.PID, t.Started, ts.serial.Add(1)) + suffix
		err = unix.Mknod(t.note, unix.S_IFREG|0o600, 0)
	}
	if err != nil {
		ts.warn.Do(func() {
			ts.log.Warn("holders of locks cannot be noted in /run or /tmp, so a restart of this mount will not bar them", "error", err)
		})
	}
	return t
}

// Bars implements client.Takers.
func (ts *takers) Bars(who client.Caller) bool {
	ts.mu.Lock()
	inherited := slices.Clone(ts.inherited)
	ts.mu.Unlock()
	over, ended := map[*taker]bool{}, map[proc.Process]bool{}
	for _, t := range inherited {
		theirs := who.Within(t.PID)
		if theirs && t.believes() {
			return true
		}
		if _, asked := ended[t.Process]; !asked {
			ended[t.Process] = !t.Alive()
		}
		if theirs || ended[t.Process] {
			over[t] = true
		}
	}
	ts.drop(func(t *taker) bool { return over[t] })
	return ts.heirs.include(proc.Thread(who.Thread), who.OnlyAdds)
}

func (ts *takers) drop(chosen func(*taker) bool) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for _, t := range ts.inherited {
		if chosen(t) {
			t.Forget()
		}
	}
	ts.inherited = slices.DeleteFunc(ts.inherited, chosen)
}

// believes reports whether the taker may still think that it has its lock on an earlier mount.
// One that cannot be seen may for as long as anything keeps that mount in the kernel.
func (t *taker) believes() bool {
	if !t.isNoted() || !t.Alive() {
		return false
	}
	has := t.HasOpen(t.file())
	if has == proc.No && strings.HasSuffix(t.note, heritableSuffix) { // such a lock lasts as long as its open file
		has = t.HasMapped(t.file())
	}
	return has == proc.Yes || has == proc.Unknown && t.isStranded()
}

// isNoted is false if the earlier mount still runs, and has seen it unlock.
func (t *taker) isNoted() bool { return unix.Access(t.note, unix.F_OK) == nil }

// isStranded reports whether its device number is still that of the earlier mount.
func (t *taker) isStranded() bool { return incarnation(t.device) == t.incarnation }

// incarnation tells a mount from others that have had its device number. It changes once the
// kernel has let go of the mount, and is always 0 if there is no /sys to ask.
func incarnation(device uint64) uint64 {
	name := fmt.Sprintf("%d:%d", unix.Major(device), unix.Minor(device))
	if unix.Major(device) != 0 {
		// The mount has a loop device, whose sequence number moves when it is taken and when it is freed.
		text, _ := os.ReadFile("/sys/dev/block/" + name + "/diskseq")
		sequence, _ := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
		return sequence
	}
	var stat unix.Stat_t
	if unix.Stat("/sys/class/bdi/"+name, &stat) != nil {
		return 0
	}
	return stat.Ino
}

// Forget implements client.Taker.
func (t *taker) Forget() {
	t.of.heritable.Delete(t)
	t.of.heirs.remove(t)
	if t.opener != nil {
		t.opener.Forget()
	}
	_ = syscall.Unlink(t.note) // it may never have been made
}
