// ring-registered HERE THERE: writes files that only an io_uring has open, closes them, and at once reads each through another mount.
#include <fcntl.h>
#include <stdlib.h>
#include <sys/uio.h>

#include "verdict.h"

#include "routes.h"

enum { ROUNDS = 4, PART = 254 * 4096 + 1, MOST = 3000000 };
// A file is opened by the ring, or also has a descriptor of another open, or is registered through a descriptor that is then closed.
enum way { DIRECT, BESIDE_ANOTHER, REGISTERED, WAYS };

int main(int, char **argv) {
	static char bytes[MOST], seen[MOST + 1], here[4096], there[4096];
	const int lengths[] = {10, 100000, PART, MOST}, buffers[] = {0, 2, 1000}, flags = O_WRONLY | O_CREAT;
	static struct iovec vector[1000];
	int ring = dup(1), none = -1, files = 0;
	close(ring);
	call_io_uring((struct io_uring_sqe){.opcode = IORING_OP_NOP}); // which takes that number
	must(syscall(SYS_io_uring_register, ring, IORING_REGISTER_FILES, &none, 1) == 0);
	for (int n = 0; n < ROUNDS * WAYS * 12; n++, files++) {
		int length = lengths[n % 4], count = buffers[n / 4 % 3], way = n / 12 % WAYS, fd = -1;
		memset(bytes, n + 1, length);
		for (int i = 0; i < count; i++)
			vector[i] = (struct iovec){bytes, length / count + (i ? 0 : length % count)};
		sprintf(here, "%s/%d", argv[1], n), sprintf(there, "%s/%d", argv[2], n);
		must(way == DIRECT || (fd = open(here, flags, 0644)) >= 0);
		if (way == REGISTERED)
			must(call_io_uring((struct io_uring_sqe){.opcode = IORING_OP_FILES_UPDATE, .addr = (long)&fd, .len = 1}) == 1 && close(fd) == 0);
		else
			must(call_io_uring((struct io_uring_sqe){.opcode = IORING_OP_OPENAT, .fd = AT_FDCWD, .addr = (long)here, .len = 0644, .open_flags = flags, .file_index = 1}) == 0);
		must(length == call_io_uring((struct io_uring_sqe){.opcode = count ? IORING_OP_WRITEV : IORING_OP_WRITE, .flags = IOSQE_FIXED_FILE,
								   .addr = count ? (long)vector : (long)bytes, .len = count ? count : length}));
		must(call_io_uring((struct io_uring_sqe){.opcode = IORING_OP_CLOSE, .file_index = 1}) == 0);
		int reader = open(there, O_RDONLY), got = read(reader, seen, sizeof seen);
		if (got != length || memcmp(seen, bytes, length))
			verdict(1, "after the close another node read %d of %d bytes (%d buffers, way %d)", got, length, count, way);
		close(reader);
		if (way == BESIDE_ANOTHER)
			close(fd);
	}
	verdict(0, "all %d files had their bytes on another node", files);
}
