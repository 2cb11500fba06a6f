// Package clock sets the wall clock of one running process, and nobody else's.
//
// A program reads the time by calling clock_gettime in the vDSO, a few pages that the kernel maps
// into it. Jump rewrites the process's own copy, as a debugger would, so that the call adds an
// offset to the kernel's answer. The program needs no switch. It works on x86-64 only.
package clock

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"time"
)

// detour takes the place of clock_gettime. It is followed by the offset, in seconds.
const detour = "" +
	"\xb8\xe4\x00\x00\x00" + // mov $SYS_clock_gettime, %eax
	"\x0f\x05" + // syscall
	"\x85\xff" + // test %edi, %edi, which is 0 for CLOCK_REALTIME
	"\x75\x0a" + // jne done
	"\x48\x8b\x15\x04\x00\x00\x00" + // mov offset(%rip), %rdx
	"\x48\x01\x16" + // add %rdx, (%rsi)
	"\xc3" // done: ret

const (
	// patchBytes at the end of the vDSO, which are padding, hold the detour and its offset.
	patchBytes = len(detour) + 8
	jumpBytes  = 5
)

// Supported reports whether Jump can work here.
func Supported() bool {
	v, err := openVDSO(os.Getpid())
	if err != nil {
		return false
	}
	defer v.memory.Close()
	_, err = v.memory.WriteAt(v.patch, v.patchAt)
	return err == nil
}

// Jump moves a child's wall clock by whole seconds. It stops the child for a moment, and leaves it running.
func Jump(pid int, by time.Duration) error {
	v, err := openVDSO(pid)
	if err != nil {
		return err
	}
	defer v.memory.Close()
	defer syscall.Kill(pid, syscall.SIGCONT)
	if err := stopOutside(pid, v.entry, v.entry+jumpBytes); err != nil {
		return err
	}
	offset := v.patch[copy(v.patch, detour):]
	binary.LittleEndian.PutUint64(offset, binary.LittleEndian.Uint64(offset)+uint64(by/time.Second))
	if _, err := v.memory.WriteAt(v.patch, v.patchAt); err != nil {
		return err
	}
	_, err = v.memory.WriteAt(binary.LittleEndian.AppendUint32([]byte{0xe9}, uint32(v.patchAt-v.entry-jumpBytes)), v.entry)
	return err
}

// A vdso is that of one process.
type vdso struct {
	memory *os.File
	// entry is the address of clock_gettime. At patchAt is patch, which is blank until the first jump.
	entry, patchAt int64
	patch          []byte
}

var vdsoLine = regexp.MustCompile(`(?m)^(\w+)-(\w+) .*\[vdso\]$`)

func openVDSO(pid int) (_ *vdso, err error) {
	maps, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	line := vdsoLine.FindSubmatch(maps)
	if line == nil || runtime.GOARCH != "amd64" {
		return nil, errors.Join(errors.New("it has no vDSO for x86-64"), err)
	}
	from, _ := strconv.ParseInt(string(line[1]), 16, 64)
	to, _ := strconv.ParseInt(string(line[2]), 16, 64)
	v := &vdso{patchAt: to - int64(patchBytes)}
	if v.memory, err = os.OpenFile(fmt.Sprintf("/proc/%d/mem", pid), os.O_RDWR, 0); err != nil {
		return nil, err
	}
	if err := v.read(from, to); err != nil {
		v.memory.Close()
		return nil, err
	}
	return v, nil
}

func (v *vdso) read(from, to int64) error {
	image := make([]byte, to-from)
	if _, err := v.memory.ReadAt(image, from); err != nil {
		return err
	}
	if v.patch = image[len(image)-patchBytes:]; !bytes.HasPrefix(v.patch, []byte(detour)) && bytes.Count(v.patch, []byte{0}) < patchBytes {
		return errors.New("its vDSO has no room to spare")
	}
	library, err := elf.NewFile(bytes.NewReader(image))
	if err != nil {
		return err
	}
	symbols, err := library.DynamicSymbols()
	i := slices.IndexFunc(symbols, func(s elf.Symbol) bool { return s.Name == "__vdso_clock_gettime" })
	if i < 0 {
		return errors.Join(errors.New("its vDSO has no clock_gettime"), err)
	}
	v.entry = from + int64(symbols[i].Value)
	return nil
}

// stopOutside stops the process at a moment when none of its threads is between the two addresses.
func stopOutside(pid int, from, to int64) error {
	for deadline := time.Now().Add(time.Second); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if err := syscall.Kill(pid, syscall.SIGSTOP); err != nil {
			return err
		}
		places, still := threadsOf(pid)
		if slices.ContainsFunc(places, func(at int64) bool { return from < at && at < to }) {
			syscall.Kill(pid, syscall.SIGCONT)
		} else if still {
			return nil
		}
	}
	return errors.New("it does not stop")
}

// threadsOf returns the address at which each thread will go on, and whether none of them is running.
func threadsOf(pid int) (places []int64, still bool) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/syscall", pid))
	for _, path := range paths {
		text, _ := os.ReadFile(path) // it says "running", or ends with the address
		text = bytes.TrimSpace(text)
		at, err := strconv.ParseInt(string(text[bytes.LastIndexByte(text, ' ')+1:]), 0, 64)
		if err != nil {
			return nil, false
		}
		places = append(places, at)
	}
	return places, len(places) > 0
}
