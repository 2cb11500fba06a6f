"""Reads from a disk, by io_uring and by Linux AIO, for the cases' Python programs. The numbers of the calls are those of x86-64."""
import ctypes
import mmap
import os
import select
import struct
import subprocess

from case import cannot_run


def open_disk(image):
    """Returns an O_DIRECT descriptor of a loop device that shows the file. The device goes at its last close."""
    found = subprocess.run(["losetup", "--find", "--show", "--read-only", image], capture_output=True, text=True)
    loop = found.stdout.strip() or cannot_run("it needs a loop device")
    fd = os.open(loop, os.O_RDONLY | os.O_DIRECT)
    subprocess.run(["losetup", "--detach", loop], check=True)
    return fd


def syscall(*words):
    return ctypes.CDLL(None).syscall(*map(ctypes.c_long, words))


def address_of(buffer):
    return ctypes.addressof(ctypes.c_char.from_buffer(buffer))


class Ring:
    """An io_uring with one entry."""

    IN_A_WORKER = 16  # IOSQE_ASYNC

    def __init__(self):
        params = ctypes.create_string_buffer(120)
        self.fd = syscall(425, 1, address_of(params))  # io_uring_setup
        assert self.fd >= 0, "no io_uring"
        self.words = memoryview(mmap.mmap(self.fd, 4096)).cast("i")
        self.entry = mmap.mmap(self.fd, 64, offset=0x10000000)
        offsets = struct.unpack("30I", params)
        self.sq_tail, self.cq_head, self.cqes = (offsets[i] // 4 for i in (11, 20, 25))

    def watch(self):
        """Leaves a poll of an empty pipe waiting, as an event loop does."""
        self.pipe = os.pipe()
        self.entry[:] = struct.pack("BBHiQQII32x", 6, 0, 0, self.pipe[0], 0, 0, 0, select.POLLIN)
        self.words[self.sq_tail] += 1
        assert syscall(426, self.fd, 1, 0, 0, 0, 0) == 1  # io_uring_enter
        return self

    def miscount(self):
        """Leaves one completion more than there have been submissions, by a message to itself."""
        self.submit(40, self.fd, 0, 0, 0)
        self.words[self.cq_head] += 1
        return self

    def read(self, fd, buffer, offset=0, flags=0):
        """Returns the count of bytes, or minus an errno."""
        return self.submit(22, fd, offset, address_of(buffer), len(buffer), flags)

    def read_pieces(self, fd, buffer, offset=0, pieces=500):
        """Is read, with the buffer given as a vector of equal pieces."""
        length = len(buffer) // pieces
        vector = bytearray(b"".join(struct.pack("QQ", address_of(buffer) + i * length, length) for i in range(pieces)))
        return self.submit(1, fd, offset, address_of(vector), pieces)

    def submit(self, opcode, fd, offset, address, length, flags=0):
        self.entry[:] = struct.pack("BBHiQQI36x", opcode, flags, 0, fd, offset, address, length)
        self.words[self.sq_tail] += 1
        syscall(426, self.fd, 1, 1, 1, 0, 0)  # io_uring_enter
        result = self.words[self.cqes + self.words[self.cq_head] % 2 * 4 + 2]
        self.words[self.cq_head] += 1
        return result


class Context:
    """A context of Linux AIO."""

    def __init__(self):
        self.id = ctypes.c_long()
        assert syscall(206, 8, ctypes.addressof(self.id)) == 0, "no AIO"  # io_setup

    def read(self, fd, buffer, offset=0):
        """Returns the count of bytes, or minus an errno."""
        block = ctypes.create_string_buffer(struct.pack("QIIHhIQQqQII", 0, 0, 0, 0, 0, fd, address_of(buffer), len(buffer), offset, 0, 0, 0))
        blocks, event = ctypes.c_long(address_of(block)), (ctypes.c_long * 4)()
        assert syscall(209, self.id.value, 1, ctypes.addressof(blocks)) == 1  # io_submit
        assert syscall(208, self.id.value, 1, 1, ctypes.addressof(event), 0) == 1  # io_getevents
        return event[2]
