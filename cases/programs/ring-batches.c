// ring-batches HERE THERE FIRST: a task appends a batch of FIRST records through io_uring, then one of 1,024, and is killed in that.
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include "verdict.h"

#include "routes.h"

enum { RECORDS = 1024, ROUNDS = 30 };
static int first, each;

static void task(const char *path, volatile int *begun) {
	static struct iovec vector[RECORDS];
	char *records = memset(aligned_alloc(4096, RECORDS * 4096), 'x', RECORDS * 4096);
	int fd = open(path, O_WRONLY | O_CREAT | O_APPEND, 0644);
	must(fd >= 0);
	for (int n = 0; n < RECORDS; n++)
		vector[n] = (struct iovec){records + n * 4096, each};
	for (int count = first;; count = RECORDS) {
		struct io_uring_sqe request = {.opcode = IORING_OP_WRITEV, .fd = fd, .addr = (long)vector, .len = count, .off = -1};
		must(call_io_uring_in(count == RECORDS, request) == count * each); // the first batch's entry stays
		*begun = 1;
	}
}

int main(int, char **argv) {
	volatile int *begun = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
	int torn = 0, moved = 0;
	first = atoi(argv[3]), each = atoi(argv[4]);
	for (int round = 0; round < ROUNDS; round++) {
		char here[4096], there[4096], good[4096];
		struct stat status;
		snprintf(here, sizeof here, "%s/%d.%d.%d", argv[1], first, each, round);
		snprintf(there, sizeof there, "%s/%d.%d.%d", argv[2], first, each, round);
		snprintf(good, sizeof good, "%s/good", argv[2]);
		must(close(creat(good, 0644)) == 0);
		*begun = 0;
		int pid = fork();
		if (pid == 0)
			task(here, begun);
		while (!*begun)
			usleep(50);
		usleep(200 + rand() % 4000);
		must(kill(pid, SIGKILL) == 0 && wait(0) > 0);
		usleep(300000);
		must(stat(there, &status) == 0);
		if (status.st_size && (status.st_size - first * each) % (RECORDS * each)) {
			torn++, moved += rename(there, good) == 0;
		}
	}
	verdict(torn, "%d of %d files have part of a writev, and %d of those replaced a good file", torn, ROUNDS, moved);
}
