package proc

import "testing"

func TestAWaiterForARobustMutexIsWokenByASwapOfItsWord(t *testing.T) {
	path, _ := newFile(t)
	process := startPython(t, `
mapped, libc = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 4096), ctypes.CDLL(None)
mutex, kind = ctypes.byref(ctypes.c_char.from_buffer(mapped, 64)), ctypes.create_string_buffer(8)
libc.pthread_mutexattr_setpshared(kind, 1), libc.pthread_mutexattr_setrobust(kind, 1)
libc.pthread_mutex_init(mutex, kind), libc.pthread_mutex_lock(mutex)
threading.Thread(target=lambda: libc.pthread_mutex_lock(mutex) == 130 and os._exit(0)).start() # EOWNERDEAD
print(flush=True)
time.sleep(1000)`, path)
	var sleepers []Sleeper
	await(t, "its waiter is found", func() bool { sleepers, _ = Sleepers(process); return len(sleepers) == 1 })
	s := sleepers[0]
	if s.Offset != 64 || s.Word != 1<<31|uint32(process) || !s.AwaitsRobustMutex() {
		t.Fatalf("the waiter is %+v", s)
	}
	s.Device, s.Inode, _ = Identify(s.path) // on an overlay, a map may show another device
	if s.Swap(t.Context(), s.Word+1, 3<<30) == nil {
		t.Error("a word that differs was swapped")
	}
	if err := s.Swap(t.Context(), s.Word, 3<<30); err != nil {
		t.Error(err)
	}
	await(t, "its waiter has the mutex", func() bool { return process.Leader() == 0 })
}
