"""blind-disk.py IMAGE FILE: mounts the image over FILE, to back a loop device that fails on request.

While IMAGE.blind exists, every read fails with EIO. No byte is ever lost or changed.
"""
import contextlib, ctypes, errno, os, struct, sys

image, target = sys.argv[1:]
SECTOR, MOST = 4096, 128 << 10
GETATTR, OPEN, READ, WRITE, RELEASE, FSYNC, FLUSH, INIT = 3, 14, 15, 16, 18, 20, 25, 26
UNANSWERED = {2, 36, 42}  # FORGET, INTERRUPT, BATCH_FORGET
disk, device = os.open(image, os.O_RDWR), os.open("/dev/fuse", os.O_RDWR)
size = os.fstat(disk).st_size
if ctypes.CDLL(None).mount(b"disk", target.encode(), b"fuse", 0, f"fd={device},rootmode=100600,user_id=0,group_id=0,allow_other".encode()):
    sys.exit("mount failed")


def answer(opcode, body):
    if opcode == INIT:
        return struct.pack("<IIIIHHI", 7, 22, 0, 1 << 5, 0, 0, MOST)
    if opcode == GETATTR:
        return struct.pack("<QII6Q10I", 3600, 0, 0, 1, size, size // 512, 0, 0, 0, 0, 0, 0, 0o100600, 1, 0, 0, 0, SECTOR, 0)
    if opcode == OPEN:
        return struct.pack("<QII", 0, 1, 0)  # direct I/O
    if opcode in (READ, WRITE):
        _, offset, length = struct.unpack_from("<QQI", body)
        if opcode == READ:
            return errno.EIO if os.path.exists(image + ".blind") else os.pread(disk, length, offset)
        os.pwrite(disk, body[40 : 40 + length], offset)
        return struct.pack("<II", length, 0)
    return b"" if opcode in (RELEASE, FSYNC, FLUSH) else errno.ENOSYS


while True:
    try:
        request = os.read(device, MOST + 8192)
    except OSError:
        break
    _, opcode, unique = struct.unpack_from("<IIQ", request)
    if opcode not in UNANSWERED:
        reply = answer(opcode, request[40:])
        error, reply = (-reply, b"") if isinstance(reply, int) else (0, reply)
        with contextlib.suppress(FileNotFoundError):  # the request was withdrawn
            os.write(device, struct.pack("<IiQ", 16 + len(reply), error, unique) + reply)
