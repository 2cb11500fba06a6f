// ring-save HERE THERE: saves files by an open, a write and a close of io_uring, with a direct descriptor, and at once reads each through another mount.
// With CONTROL=1 the descriptor is an ordinary one.
#include <fcntl.h>
#include <liburing.h>
#include <stdlib.h>
#include "verdict.h"

enum { FILES = 100, BYTES = 100000 };
static struct io_uring ring;

static int result(void) {
	struct io_uring_cqe *done;
	must(io_uring_submit(&ring) == 1 && io_uring_wait_cqe(&ring, &done) == 0);
	int outcome = done->res;
	io_uring_cqe_seen(&ring, done);
	errno = -outcome;
	must(outcome >= 0);
	return outcome;
}

int main(int argc, char **argv) {
	static char frame[BYTES], seen[BYTES], here[4096], there[4096];
	const char *control = getenv("CONTROL");
	int direct = !control || !*control, stale = 0, flags = O_WRONLY | O_CREAT | O_TRUNC, slot = -1;
	must(io_uring_queue_init(4, &ring, 0) == 0 && io_uring_register_files(&ring, &slot, 1) == 0);
	for (int n = 0; n < FILES; n++) {
		memset(frame, n + 1, BYTES);
		sprintf(here, "%s/%d", argv[1], n), sprintf(there, "%s/%d", argv[2], n);
		struct io_uring_sqe *next = io_uring_get_sqe(&ring);
		direct ? io_uring_prep_openat_direct(next, AT_FDCWD, here, flags, 0644, 0) : io_uring_prep_openat(next, AT_FDCWD, here, flags, 0644);
		int fd = result();
		io_uring_prep_write(next = io_uring_get_sqe(&ring), fd, frame, BYTES, 0);
		next->flags = direct ? IOSQE_FIXED_FILE : 0;
		must(result() == BYTES);
		next = io_uring_get_sqe(&ring);
		direct ? io_uring_prep_close_direct(next, fd) : io_uring_prep_close(next, fd);
		result();
		must((fd = open(there, O_RDONLY)) >= 0);
		stale += read(fd, seen, BYTES) != BYTES || memcmp(seen, frame, BYTES);
		close(fd);
	}
	verdict(stale, "%d of %d files lacked their bytes on another node after the close had succeeded", stale, FILES);
}
