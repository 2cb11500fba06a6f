package proc

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// A Target is memory of a thread, and the bytes that a read is to put there.
type Target struct {
	Address uint64
	Data    []byte
}

// A Read is a read(2), or one of its positional and vectored forms, that a thread waits in.
type Read struct {
	Start   uint64 // in the file
	buffers []struct{ Address, Length uint64 }
}

// Read reports false if the call is not seen to be one, of that inode.
func (t Thread) Read(call Call, inode uint64) (_ Read, seen bool) {
	buffers, _ := t.readBuffers(call)
	if buffers == nil {
		return Read{}, false
	}
	start, seen := t.readsFrom(call, inode)
	return Read{start, buffers}, seen
}

// readBuffers returns nil if the call is not seen to be a read.
func (t Thread) readBuffers(call Call) ([]struct{ Address, Length uint64 }, error) {
	return t.buffersOf(call, 8)
}

func (t Thread) buffersOf(call Call, word int) ([]struct{ Address, Length uint64 }, error) {
	switch call.Number {
	case unix.SYS_READ, unix.SYS_PREAD64:
		return []struct{ Address, Length uint64 }{{call.Args[1], call.Args[2]}}, nil
	case unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2:
		return t.vector(call.Args[1], call.Args[2], word)
	}
	return nil, nil
}

// vector reads that many buffers, each described by two words of that many bytes.
func (t Thread) vector(address, count uint64, word int) (buffers []struct{ Address, Length uint64 }, _ error) {
	encoded := make([]byte, 2*word*int(min(count, mostBuffers)))
	if err := t.fetch(address, encoded); err != nil {
		return nil, err
	}
	for buffer := range slices.Chunk(encoded, 2*word) {
		buffers = append(buffers, struct{ Address, Length uint64 }{wordIn(buffer[:word]), wordIn(buffer[word:])})
	}
	return buffers, nil
}

// MayReadMoreThan reports false only if the call's own arguments show that it asks for no more.
func (c Call) MayReadMoreThan(length int) bool {
	return c.Number != unix.SYS_READ && c.Number != unix.SYS_PREAD64 || c.Args[2] > uint64(length)
}

// Length returns how many bytes it has asked for.
func (r Read) Length() uint64 { return VectoredWrite{buffers: r.buffers}.Length() }

// Overlaps reports whether two of its buffers share an address, so that its memory cannot hold all of it at once.
func (r Read) Overlaps() bool {
	buffers, end := slices.Clone(r.buffers), uint64(0)
	slices.SortFunc(buffers, func(a, b struct{ Address, Length uint64 }) int { return cmp.Compare(a.Address, b.Address) })
	for _, buffer := range buffers {
		if buffer.Length > 0 {
			if buffer.Address < end {
				return true
			}
			end = buffer.Address + buffer.Length
		}
	}
	return false
}

// Targets returns where the bytes go that the file has at that offset.
func (r Read) Targets(offset uint64, data []byte) (targets []Target) {
	if r.Start > offset {
		return nil
	}
	skip := offset - r.Start // the kernel asks for a long read in parts
	for _, buffer := range r.buffers {
		skipped := min(skip, buffer.Length)
		length := min(buffer.Length-skipped, uint64(len(data)))
		if length > 0 {
			targets = append(targets, Target{buffer.Address + skipped, data[:length]})
		}
		skip, data = skip-skipped, data[length:]
	}
	return targets
}

// readsFrom returns the offset at which a read began, if it is of the inode. A descriptor's position moves only as the call returns.
func (t Thread) readsFrom(call Call, inode uint64) (offset uint64, ok bool) {
	info := t.fdinfo(uint32(call.Args[0]))
	offset, err := strconv.ParseUint(field(info, "pos"), 10, 64)
	if call.Number != unix.SYS_READ && call.Number != unix.SYS_READV && call.Args[3] != math.MaxUint64 {
		offset = call.Args[3]
	}
	return offset, err == nil && field(info, "ino") == fmt.Sprint(inode)
}

// fdinfo starts with a newline, for field.
func (t Thread) fdinfo(descriptor uint32) []byte {
	return append([]byte{'\n'}, t.read(fmt.Sprint("fdinfo/", descriptor))...)
}

type sharedMap struct {
	File
	from, to, offset uint64
}

func (table mapTable) shared() []sharedMap {
	return table.having("s ", func(_ File, permissions string) bool { return strings.HasSuffix(permissions, "s") })
}

// on returns the private maps of the device's files too.
func (table mapTable) on(device uint64) []sharedMap {
	return table.having(fmt.Sprintf(" %02x:%02x ", unix.Major(device), unix.Minor(device)), func(file File, _ string) bool { return file.Device == device })
}

// having parses only the lines that have the text.
func (table mapTable) having(text string, chosen func(_ File, permissions string) bool) (maps []sharedMap) {
	for line := range strings.Lines(table.text) {
		if !strings.Contains(line, text) {
			continue
		}
		var m sharedMap
		var major, minor uint32
		var permissions string
		fmt.Sscanf(line, "%x-%x %s %x %x:%x %d", &m.from, &m.to, &permissions, &m.offset, &major, &minor, &m.Inode)
		if m.Device = unix.Mkdev(major, minor); chosen(m.File, permissions) {
			maps = append(maps, m)
		}
	}
	return maps
}

// MappedTargets returns where a read of the inode puts the bytes at that offset, as far as that is in shared maps of files on the chosen devices.
// It returns none for a call that is not a read of the inode.
func (t Thread) MappedTargets(call Call, inode, offset uint64, data []byte, chosen func(device uint64) bool) (mapped []Target, _ error) {
	call, word := call.asRead()
	buffers, err := t.buffersOf(call, word)
	if buffers == nil {
		return nil, err
	}
	if private, _ := t.arePrivate(buffers); private { // a lock shows again in the look at its maps
		return nil, err
	}
	start, seen := t.readsFrom(call, inode)
	if !seen {
		return nil, nil
	}
	table, err := t.maps()
	targets := Read{start, buffers}.Targets(offset, data)
	for _, m := range table.shared() {
		for _, target := range targets {
			start, end := max(m.from, target.Address), min(m.to, target.Address+uint64(len(target.Data)))
			if start < end && chosen(m.Device) {
				mapped = append(mapped, Target{start, target.Data[start-target.Address : end-target.Address]})
			}
		}
	}
	return mapped, err
}

// HasRings says whether the thread's process has set up io_uring or Linux AIO.
func (t Thread) HasRings() Answer {
	table, err := t.maps()
	if err != nil {
		return Unknown
	}
	return answer(strings.Contains(table.text, "[io_uring]") || strings.Contains(table.text, "/[aio]"))
}

var errNotKept = errors.New("a memory map did not keep the bytes that were read into it")

// ArePrivate reports whether the targets are seen to lie in no shared map. It may give ErrLocked, as may Fetch and Fill.
func (t Thread) ArePrivate(targets []Target) (bool, error) {
	buffers := make([]struct{ Address, Length uint64 }, len(targets))
	for i, target := range targets {
		buffers[i].Address, buffers[i].Length = target.Address, uint64(len(target.Data))
	}
	return t.arePrivate(buffers)
}

// Put is Fill for memory that no mount can drop. It waits for a process that keeps its memory locked, so the request in hand must hold no page.
func (t Thread) Put(targets []Target) error { return t.transfer(targets, unix.ProcessVMWritev) }

// Get is Fetch on the same terms.
func (t Thread) Get(targets []Target) error { return t.transfer(targets, unix.ProcessVMReadv) }

func (t Thread) transfer(targets []Target, move func(int, []unix.Iovec, []unix.RemoteIovec, uint) (int, error)) error {
	if len(targets) == 0 {
		return nil
	}
	local, remote, length := make([]unix.Iovec, len(targets)), make([]unix.RemoteIovec, len(targets)), 0
	for i, target := range targets {
		local[i].Base = &target.Data[0]
		local[i].SetLen(len(target.Data))
		remote[i], length = unix.RemoteIovec{Base: uintptr(target.Address), Len: len(target.Data)}, length+len(target.Data)
	}
	n, err := move(int(t), local, remote, 0)
	if err == nil && n < length {
		return unix.EFAULT
	}
	return err
}

// Fetch replaces the target's bytes with those that the thread's memory has there. That may fault pages in.
func (t Thread) Fetch(target Target) error { return t.fetch(target.Address, target.Data) }

// Fill stores the bytes in the thread's memory, until they are seen to be there. That may fault pages in.
func (t Thread) Fill(target Target) error {
	const stepBytes, maxTries = 64 << 10, 100
	address, seen := target.Address, make([]byte, stepBytes)
	for step := range slices.Chunk(target.Data, stepBytes) {
		local := unix.Iovec{Base: &step[0]}
		local.SetLen(len(step))
		remote := unix.RemoteIovec{Base: uintptr(address), Len: len(step)}
		for tries, kept := 0, false; !kept; tries++ {
			_, err := unix.ProcessVMWritev(int(t), []unix.Iovec{local}, []unix.RemoteIovec{remote}, 0)
			if err != nil || tries == maxTries {
				return errors.Join(errNotKept, err)
			}
			if err = t.fetch(address, seen[:len(step)]); errors.Is(err, ErrLocked) {
				return err
			}
			kept = err == nil && bytes.Equal(seen[:len(step)], step)
		}
		address += uint64(len(step))
	}
	return nil
}
