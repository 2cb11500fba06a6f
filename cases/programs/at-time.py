"""at-time.py SECONDS COMMAND...: runs a command whose wall clock is that far ahead, by a detour in its own copy of the vDSO. For x86-64."""
import ctypes, os, re, struct, sys

def vdso(pid):
    return [int(x, 16) for x in re.search(r"^(\w+)-(\w+) .*\[vdso\]$", open(f"/proc/{pid}/maps").read(), re.M).groups()]

DETOUR = bytes.fromhex("b8e4000000 0f05 85ff 750a 488b1504000000 480116 c3")  # the system call, plus the seconds for CLOCK_REALTIME
TRACEME, DETACH = 0, 17
libc = ctypes.CDLL(None)
entry = ctypes.cast(ctypes.CDLL("linux-vdso.so.1").__vdso_clock_gettime, ctypes.c_void_p).value - vdso("self")[0]
pid = os.fork()
if not pid:
    libc.ptrace(TRACEME, 0, 0, 0)
    os.execv(sys.argv[2], sys.argv[2:])
os.waitpid(pid, 0)
start, end = vdso(pid)
patch = end - len(DETOUR) - 8
memory = os.open(f"/proc/{pid}/mem", os.O_RDWR)
os.pwrite(memory, DETOUR + struct.pack("<q", int(sys.argv[1])), patch)
os.pwrite(memory, b"\xe9" + struct.pack("<i", patch - start - entry - 5), start + entry)
libc.ptrace(DETACH, pid, 0, 0)
sys.exit(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]))
