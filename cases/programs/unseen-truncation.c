// unseen-truncation HERE THERE
// Another node lengthens a file that is open here. A write through io_uring then fails, which must cut nothing off.
// A truncation to the size that the kernel holds must still work, by a 32-bit call, and by io_uring where that can truncate.
#include "verdict.h"
#include "routes.h"
#include <fcntl.h>
#include <sys/stat.h>

enum { I386_FTRUNCATE = 93, RING_FTRUNCATE = 55, BYTES = 5000 };

static long size_of(int fd) {
	struct stat info;
	must(!fstat(fd, &info));
	return info.st_size;
}

int main(int argc, char **argv) {
	static char data[BYTES];
	void *unreadable = mmap(0, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	int here = open(argv[1], O_WRONLY | O_CREAT | O_DIRECT, 0644), there = open(argv[2], O_WRONLY | O_SYNC);
	must(here >= 0 && pwrite(there, data, BYTES, 0) == BYTES);
	must(call_io_uring((struct io_uring_sqe){.opcode = IORING_OP_WRITE, .fd = here, .addr = (long)unreadable, .len = 4096}) < 0);
	if (size_of(there) != BYTES)
		verdict(1, "a failed write left %ld of another node's %d bytes", size_of(there), BYTES);
	for (int by_ring = 0; by_ring < 2; by_ring++) {
		must(!ftruncate(here, 0) && pwrite(there, data, BYTES, 0) == BYTES);
		int result = by_ring ? call_io_uring((struct io_uring_sqe){.opcode = RING_FTRUNCATE, .fd = here}) : call_i386(I386_FTRUNCATE, here, 0, 0);
		if (by_ring && result == -EINVAL) // before Linux 6.9
			break;
		if (result || size_of(there))
			verdict(1, "a truncation by %s gave %d, and left %ld bytes", by_ring ? "io_uring" : "a 32-bit call", result, size_of(there));
	}
	verdict(0, "the failed write cut nothing off, and the truncations worked");
}
