"""Two nodes keep moving and exchanging directories, within one parent and between two. On the first, processes walk, lock, enter and make them.

Each error must be one that a local filesystem could give. Arguments: the two mounts, and the seconds to run."""
import ctypes, errno, fcntl, mmap, os, random, sys, time
from case import *

here, there, seconds = sys.argv[1:]
libc, AT_FDCWD, RENAME_EXCHANGE = ctypes.CDLL(None, use_errno=True), -100, 2
NAMES = [f"{parent}/{n}" for parent in "pq" for n in range(3)]
counts = memoryview(mmap.mmap(-1, 4096)).cast("Q")
for name in NAMES[::2]:
    os.makedirs(f"{there}/{name}/sub/deep")
    os.symlink("../../q/1/sub", f"{there}/{name}/link")


def pick(rest="", mount=here):
    return f"{mount}/{random.choice(NAMES)}{rest}"


def move(mount, pause):
    time.sleep(pause)
    if libc.renameat2(AT_FDCWD, pick("", mount).encode(), AT_FDCWD, pick("", mount).encode(), random.choice([0, 0, RENAME_EXCHANGE])):
        raise OSError(ctypes.get_errno(), "rename")


def lock():
    fd = os.open(pick("/sub"), os.O_RDONLY)
    fcntl.flock(fd, fcntl.LOCK_SH)
    time.sleep(0.05)
    os.close(fd)


def enter():
    os.chdir(pick("/sub"))
    time.sleep(0.02)
    os.listdir("."), os.stat("deep"), os.listdir("..")


def repeat(work):
    random.seed()
    while True:
        try:
            work()
            counts[0] += 1
        except OSError as error:
            counts[error.errno] += 1


def seen():
    return {errno.errorcode.get(n, "success"): counts[n] for n in range(200) if counts[n]}


def false_errors():
    return set(seen()) - {"success", "ENOENT", "EEXIST", "ENOTEMPTY"}


for work in (lambda: move(there, 0.003), lambda: move(here, 0.01), lock, lock, enter, lambda: put(pick("/sub/file"), ""), lambda: os.mkdir(pick("/sub")),
             lambda: os.stat(pick("/sub/deep")), lambda: os.stat(pick("/link/deep")), lambda: os.stat(pick("/../1/sub"))):
    Child(repeat, work)
verdict(wait_until(false_errors, float(seconds)), f"the calls gave {seen()}")
