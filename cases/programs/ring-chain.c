// ring-chain HERE THERE: saves files by a linked open, write and close of a direct descriptor, uses the ring's entries again at once, and reads each file through another mount.
// With CONTROL=1 the entries are left alone.
#include <fcntl.h>
#include <liburing.h>
#include <stdlib.h>
#include "verdict.h"

enum { FILES = 50, BYTES = 100000, ENTRIES = 4 };

int main(int, char **argv) {
	static char frame[BYTES], seen[BYTES], here[4096], there[4096];
	const char *control = getenv("CONTROL");
	int others = control && *control ? 0 : ENTRIES, stale = 0, slot = -1;
	struct io_uring ring;
	must(io_uring_queue_init(ENTRIES, &ring, 0) == 0 && io_uring_register_files(&ring, &slot, 1) == 0);
	for (int n = 0; n < FILES; n++) {
		memset(frame, n + 1, BYTES);
		sprintf(here, "%s/%d", argv[1], n), sprintf(there, "%s/%d", argv[2], n);
		struct io_uring_sqe *next = io_uring_get_sqe(&ring);
		io_uring_prep_openat_direct(next, AT_FDCWD, here, O_WRONLY | O_CREAT, 0644, 0);
		next->flags = IOSQE_IO_LINK;
		io_uring_prep_write(next = io_uring_get_sqe(&ring), 0, frame, BYTES, 0);
		next->flags = IOSQE_IO_LINK | IOSQE_FIXED_FILE;
		io_uring_prep_close_direct(io_uring_get_sqe(&ring), 0);
		must(io_uring_submit(&ring) == 3);
		for (int i = 0; i < others; i++)
			io_uring_prep_nop(io_uring_get_sqe(&ring));
		must(io_uring_submit(&ring) == others);
		for (int i = 0; i < 3 + others; i++) {
			struct io_uring_cqe *done;
			must(io_uring_wait_cqe(&ring, &done) == 0 && done->res >= 0);
			io_uring_cqe_seen(&ring, done);
		}
		int fd = open(there, O_RDONLY);
		must(fd >= 0);
		stale += read(fd, seen, BYTES) != BYTES || memcmp(seen, frame, BYTES);
		close(fd);
	}
	verdict(stale, "%d of %d files lacked their bytes on another node after the close had succeeded", stale, FILES);
}
