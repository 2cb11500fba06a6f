package main

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// The clients here aim at instants that the rest of the load would seldom hit.

const (
	frameEvery = 3 * time.Second
	frameSize  = 8 << 20

	refillLittle = 20000
	refillMost   = 3 << 20
	refillEvery  = 250 * time.Millisecond
	refillLead   = 15 * time.Millisecond // by which readers open a file before it is rewritten

	logStill = 4 * time.Second
)

// publishFrame begins one long write exactly on the beat, which is when stop-mount strikes.
// A frame that failed is left for the read-back, and must be whole or empty.
func (l *load) publishFrame() {
	subject := fmt.Sprintf("%s/%s-%d", outputDir(0), l.tag, newValue())
	v := newValue()
	content := v.content(frameSize)
	time.Sleep(onTheBeat(frameEvery, 0)())
	if l.change(opWrite, subject, v, func(path string) error { return writeFile(path, unix.O_CREAT|unix.O_EXCL, content) }) {
		l.change(opRemove, subject, absent, unlink)
	}
}

// raceRename makes the same rename as all other mounts, and then sets up a later race.
// Only the maker of a race's directory makes its file, so the file is there just once.
func (l *load) raceRename() {
	beat := now() / int64(claimEvery)
	l.change(opRename, fmt.Sprint("race/", beat), absent, func(dir string) error {
		return refusedIf(unix.ENOENT, unix.Rename(dir+"/a", dir+"/b"))
	})
	l.change(opOther, fmt.Sprint("race/", beat+5), absent, func(dir string) error {
		if err := unix.Mkdir(dir, 0o755); err != nil {
			return refusedIf(unix.EEXIST, err)
		}
		return touch(dir + "/a")
	})
}

// raceCreate creates the same new file as all other mounts, without a look at it first. One of them may win.
func (l *load) raceCreate() {
	l.change(opCreate, fmt.Sprint("race/file-", now()/int64(claimEvery)), absent, func(path string) error {
		fd, err := unix.Open(path, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, 0o644)
		if err != nil {
			return refusedIf(unix.EEXIST, err)
		}
		return unix.Close(fd)
	})
}

// signRoll does the same without O_EXCL, and appends. All must succeed, and in the one file.
func (l *load) signRoll() {
	e := event{Op: opAppend, Mount: l.name, Value: newValue(), Offset: anywhere, Start: now()}
	e.Subject, e.Locked = fmt.Sprint("roll/", e.Start/int64(time.Second)), e.Start
	l.log.add(e)
	l.finish(e, l.at(e.Subject, func(path string) error {
		return writeFile(path, unix.O_CREAT|unix.O_APPEND, e.Value.content(300))
	}))
}

// flicker and openFlickering race a symbolic link that comes and goes against opens that would create its name.
func (l *load) flicker() {
	l.change(opOther, "race/flicker", absent, unlink)
	l.change(opOther, "race/flicker", absent, func(path string) error {
		return refusedIf(unix.EEXIST, unix.Symlink("target", path))
	})
}

func (l *load) openFlickering() { l.change(opOther, "race/flicker", absent, touch) }

// calmRefill names the file whose turn it will be after a while. Each lies still between its turns.
func calmRefill(after time.Duration) string {
	return fmt.Sprint("refill/", int64((time.Duration(now())+after)%calmPeriod/refillEvery))
}

// refill rewrites a file as a shell's > does, to a new length and with no zero byte.
func (l *load) refill(subject string, most int) {
	l.change(opOther, subject, absent, func(path string) error {
		return writeFile(path, unix.O_CREAT|unix.O_TRUNC, bytes.Repeat([]byte{'x'}, 1+rand.N(most)))
	})
}

func openAndClose(path string) error {
	fd, err := unix.Open(path, unix.O_RDONLY, 0)
	if err != nil {
		return err
	}
	return unix.Close(fd)
}

// watchSize stats and opens such a file for a moment, as other programs may while one reads it.
func (l *load) watchSize(subject string) {
	l.change(opOther, subject, absent, func(path string) (err error) {
		for end := time.Now().Add(4 * refillLead); err == nil && time.Now().Before(end); {
			if _, err = getSize(path); err == nil {
				err = openAndClose(path)
			}
		}
		return refusedIf(unix.ENOENT, err)
	})
}

// sample reads such a file for a moment. A read may span two versions, but neither has zeros.
func (l *load) sample(subject string, most int, rest time.Duration) {
	l.change(opOther, subject, absent, func(path string) error {
		fd, err := unix.Open(path, unix.O_RDONLY, 0)
		if err != nil {
			return refusedIf(unix.ENOENT, err)
		}
		defer unix.Close(fd)
		b := make([]byte, most)
		for end := time.Now().Add(4 * refillLead); time.Now().Before(end); {
			n, err := unix.Pread(fd, b, 0)
			if err != nil {
				return err
			}
			if i := bytes.IndexByte(b[:n], 0); i >= 0 {
				return fmt.Errorf("%w: a zero at %d of %d", errGarbled, i, n)
			}
			time.Sleep(rest)
		}
		return nil
	})
}

func logSuffix() string { return fmt.Sprint("-", now()/int64(calmPeriod)) }

// growLog appends to this period's log. A log lies still after its first line, so that kernels keep its page.
func (l *load) growLog() {
	l.change(opOther, "log/"+l.tag+logSuffix(), absent, func(path string) error {
		return writeFile(path, unix.O_CREAT|unix.O_APPEND, newValue().content(700))
	})
	if age := time.Duration(now()) % calmPeriod; age < logStill {
		time.Sleep(logStill - age)
	}
}

// followLog reads another mount's log for two seconds through one descriptor, as tail -f does.
func (l *load) followLog() {
	for _, name := range l.list("log") {
		if strings.HasSuffix(name, logSuffix()) && !strings.HasPrefix(name, l.tag) {
			l.change(opOther, "log/"+name, absent, follow)
			return
		}
	}
}

func follow(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var seen bytes.Buffer
	for end := time.Now().Add(2 * time.Second); err == nil && time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
		_, err = seen.ReadFrom(file)
	}
	for size := 0; err == nil && seen.Len() > 0; seen.Next(size) {
		if _, size, err = firstContent(seen.Bytes()); errors.Is(err, errGarbled) {
			err = fmt.Errorf("%w: %d from the end, %d of them zeros", err, seen.Len(), bytes.Count(seen.Bytes(), []byte{0}))
		}
	}
	return err
}
