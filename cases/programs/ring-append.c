// ring-append HERE THERE: two mounts take turns to append a byte, this one by io_uring with RWF_APPEND.
#include <fcntl.h>
#include <sys/uio.h>

#include "verdict.h"

#include "routes.h"

enum { ROUNDS = 50 };

int main(int, char **argv) {
	int here = open(argv[1], O_WRONLY | O_CREAT, 0644), there = open(argv[2], O_RDWR | O_APPEND), refused = 0, wrong = 0;
	must(here >= 0 && there >= 0);
	struct io_uring_sqe request = {.opcode = IORING_OP_WRITE, .fd = here, .addr = (long)"h", .len = 1, .rw_flags = RWF_APPEND};
	for (int round = 0; round < ROUNDS; round++) {
		must(write(there, "t", 1) == 1 && !fsync(there));
		int result = call_io_uring(request);
		if (result < 0)
			refused++, result = call_io_uring(request);
		if (result < 0)
			verdict(1, "a second try gave \"%s\"", strerror(-result));
		must(!fsync(here));
	}
	char log[2 * ROUNDS] = "";
	must(pread(there, log, sizeof log, 0) >= 0);
	for (int i = 0; i < 2 * ROUNDS; i++)
		wrong += log[i] != "th"[i % 2];
	verdict(wrong, "%d of %d confirmed bytes are wrong, and %d appends were refused once", wrong, 2 * ROUNDS, refused);
}
