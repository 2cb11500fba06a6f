// ring-direct-log HERE THERE: a task appends a short line and then a long batch, through a file that only its ring has open. Another node watches the length.
#include <fcntl.h>
#include <liburing.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include "verdict.h"

enum { RECORDS = 1024, EACH = 1000, LINE = 1, ROUNDS = 30 };

static struct io_uring ring;

// The kernel has copied the vector once the entry is submitted (IORING_FEAT_SUBMIT_STABLE), so its memory can be used again at once.
static void append(char *records, int count, int each) {
	struct iovec *vector = calloc(count, sizeof *vector);
	struct io_uring_cqe *done;
	struct io_uring_sqe *entry = io_uring_get_sqe(&ring);
	for (int n = 0; n < count; n++)
		vector[n] = (struct iovec){records + n * 4096, each};
	io_uring_prep_writev(entry, 0, vector, count, -1);
	entry->flags |= IOSQE_FIXED_FILE;
	must(io_uring_submit(&ring) == 1);
	if (!getenv("KEPT"))
		explicit_bzero(vector, count * sizeof *vector);
	must(io_uring_wait_cqe(&ring, &done) == 0 && done->res == count * each);
	io_uring_cqe_seen(&ring, done);
}

static void task(const char *path) {
	char *records = memset(aligned_alloc(4096, RECORDS * 4096), 'x', RECORDS * 4096);
	int fd = open(path, O_WRONLY | O_APPEND);
	must(fd >= 0 && io_uring_queue_init(8, &ring, 0) == 0 && io_uring_register_files(&ring, &fd, 1) == 0);
	must(getenv("CONTROL") || close(fd) == 0);
	for (int round = 0; round < ROUNDS; round++) {
		append(records, 1, LINE);
		append(records, RECORDS, EACH);
		usleep(getenv("CONTROL") ? 150000 : 0);
	}
	sleep(3);
	_exit(0);
}

int main(int, char **argv) {
	char here[4096], there[4096];
	struct stat status;
	long last = 0, torn = 0, lengths = 0;
	snprintf(here, sizeof here, "%s/log", argv[1]);
	snprintf(there, sizeof there, "%s/log", argv[2]);
	must(close(creat(here, 0644)) == 0);
	if (fork() == 0)
		task(here);
	while (waitpid(-1, 0, WNOHANG) == 0) {
		must(stat(there, &status) == 0);
		if (status.st_size != last)
			last = status.st_size, lengths++, torn += last % (RECORDS * EACH + LINE) > LINE;
	}
	must(lengths > 0);
	verdict(torn, "of %ld lengths that another node saw, %ld were in the middle of a writev", lengths, torn);
}
