// ring-doubted HERE THERE: tasks are killed in a long writev to a registered file, and their files are moved as soon as they have been reaped.
#include <fcntl.h>
#include <liburing.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include "verdict.h"

enum { RECORDS = 1024, EACH = 1000, ROUNDS = 60 };

static void task(const char *path, volatile int *begun) {
	static struct iovec body[RECORDS], trailer = {"end", 3};
	struct io_uring ring;
	struct io_uring_cqe *done;
	char *records = memset(aligned_alloc(4096, RECORDS * 4096), 'x', RECORDS * 4096);
	int fd = open(path, O_WRONLY | O_CREAT | O_APPEND, 0644);
	must(fd >= 0 && io_uring_queue_init(1, &ring, 0) == 0 && io_uring_register_files(&ring, &fd, 1) == 0);
	for (int n = 0; n < RECORDS; n++)
		body[n] = (struct iovec){records + n * 4096, EACH};
	for (int n = 0; n < 2; n++) {
		struct io_uring_sqe *entry = io_uring_get_sqe(&ring);
		io_uring_prep_writev(entry, 0, n ? &trailer : body, n ? 1 : RECORDS, -1);
		entry->flags |= IOSQE_FIXED_FILE;
		must(io_uring_submit(&ring) == 1);
	}
	*begun = 1;
	io_uring_wait_cqe_nr(&ring, &done, 2);
	pause();
}

int main(int, char **argv) {
	volatile int *begun = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
	int moved = 0, refused = 0;
	for (int round = 0; round < ROUNDS; round++) {
		char path[4096], good[4096], seen[4096];
		struct stat status;
		snprintf(path, sizeof path, "%s/%d", argv[1], round);
		snprintf(good, sizeof good, "%s/good", argv[1]);
		snprintf(seen, sizeof seen, "%s/good", argv[2]);
		must(close(creat(good, 0644)) == 0);
		*begun = 0;
		int pid = fork();
		if (pid == 0)
			task(path, begun);
		while (!*begun)
			usleep(50);
		usleep(rand() % 3000);
		must(kill(pid, SIGKILL) == 0 && wait(0) > 0);
		if (getenv("CONTROL"))
			usleep(300000);
		refused += rename(path, good) != 0;
		must(stat(seen, &status) == 0);
		moved += status.st_size % (RECORDS * EACH) > 3;
	}
	verdict(moved, "of %d files, %d with part of a writev replaced a good one, and %d were refused", ROUNDS, moved, refused);
}
