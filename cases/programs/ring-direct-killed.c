// ring-direct-killed HERE THERE: tasks are killed just after the first of two writes to a direct descriptor has completed. Another node moves each file at once.
#include <fcntl.h>
#include <liburing.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include "verdict.h"

enum { FIRST = 65536, SECOND = 4 << 20, ROUNDS = 12 };

static void task(const char *path) {
	struct io_uring ring;
	struct io_uring_cqe *done;
	char *bytes = memset(aligned_alloc(4096, SECOND), 'x', SECOND);
	int fd = open(path, O_WRONLY | O_CREAT, 0644);
	must(fd >= 0 && io_uring_queue_init(1, &ring, 0) == 0 && io_uring_register_files(&ring, &fd, 1) == 0 && close(fd) == 0);
	for (int n = 0; n < 2; n++) {
		struct io_uring_sqe *entry = io_uring_get_sqe(&ring);
		io_uring_prep_write(entry, 0, bytes, n ? SECOND : FIRST, n * FIRST);
		entry->flags |= IOSQE_FIXED_FILE;
		must(io_uring_submit(&ring) == 1);
	}
	must(io_uring_wait_cqe(&ring, &done) == 0 && done->res == FIRST);
	raise(SIGKILL);
}

int main(int, char **argv) {
	char path[4096], good[4096];
	struct stat status;
	int emptied = 0, refused = 0;
	for (int round = 0; round < ROUNDS; round++) {
		snprintf(good, sizeof good, "%s/good%d", argv[2], round);
		int fd = creat(good, 0644);
		must(write(fd, "good", 4) == 4 && close(fd) == 0);
		snprintf(path, sizeof path, "%s/%d", argv[1], round);
		if (fork() == 0)
			task(path);
		must(wait(0) > 0);
		if (getenv("CONTROL"))
			sleep(3);
		snprintf(path, sizeof path, "%s/%d", argv[2], round);
		refused += rename(path, good) != 0;
	}
	sleep(5);
	for (int round = 0; round < ROUNDS; round++) {
		snprintf(good, sizeof good, "%s/good%d", argv[2], round);
		must(stat(good, &status) == 0);
		emptied += status.st_size == 0;
	}
	verdict(emptied, "of %d files, %d replaced a good one and then lost a completed write, and %d were refused", ROUNDS, emptied, refused);
}
