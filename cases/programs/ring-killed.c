// ring-killed WAY HERE THERE BYTES ROUNDS: a child writes blocks through liburing, counts each result, and is killed. Another node must have each counted block, and no part of a block.
// WAY is a list of words: stack (writev of one buffer, whose vector is used again), vector (of 200), ahead (more writes under way than the ring has entries),
// uncached (O_DIRECT), append, sparse (the blocks lie apart) and idle (it stops writing before the kill).
#include <fcntl.h>
#include <liburing.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
#include "verdict.h"

enum { MOST = 4096, ROUNDS = 64 };
static char *way;
static long bytes, step;
static int has(const char *word) { return strstr(way, word) != NULL; }

static void work(const char *path, volatile char *done) {
	struct io_uring ring;
	char *data = memset(aligned_alloc(4096, bytes + 4096), 'x', bytes);
	int fd = open(path, O_WRONLY | O_CREAT | (has("uncached") ? O_DIRECT : 0) | (has("append") ? O_APPEND : 0), 0644);
	int under_way = 0, most = has("ahead") ? 8 : 1, buffers = has("vector") ? 200 : has("stack");
	must(fd >= 0 && io_uring_queue_init(4, &ring, 0) == 0);
	for (long n = 0; n < (has("idle") ? 4 : MOST); n++) {
		struct io_uring_sqe *next = io_uring_get_sqe(&ring);
		struct io_uring_cqe *result;
		struct iovec vector[200];
		for (int i = 0; i < buffers; i++) vector[i] = (struct iovec){data + i * (bytes / buffers), bytes / buffers};
		buffers ? io_uring_prep_writev(next, fd, vector, buffers, n * step) : io_uring_prep_write(next, fd, data, bytes, n * step);
		next->user_data = n;
		io_uring_submit(&ring);
		if (has("stack")) explicit_bzero(vector, sizeof vector);
		if (++under_way < most) continue;
		must(io_uring_wait_cqe(&ring, &result) == 0);
		done[result->user_data] = result->res == bytes, done[MOST]++, under_way--;
		io_uring_cqe_seen(&ring, result);
	}
	pause();
}

int main(int argc, char **argv) {
	way = argv[1], bytes = atol(argv[4]), step = has("sparse") ? 2 * bytes : bytes;
	int rounds = atoi(argv[5]), lost = 0, torn = 0, worst = 0;
	volatile char (*done)[MOST + 1] = mmap(0, ROUNDS * (MOST + 1), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
	char path[4096], *seen = malloc(bytes);
	for (int r = 0; r < rounds; r++) {
		sprintf(path, "%s.%d", argv[2], r);
		pid_t child = fork();
		if (!child) work(path, done[r]);
		while (done[r][MOST] < 4) usleep(100);
		usleep(rand() % 10000);
		kill(child, SIGKILL), waitpid(child, 0, 0);
	}
	sleep(2);
	for (int r = 0; r < rounds; r++) {
		sprintf(path, "%s.%d", argv[3], r);
		int fd = open(path, O_RDONLY), missing = 0, counted = 0;
		must(fd >= 0);
		for (int n = 0; n < MOST; n++) counted += done[r][n];
		for (long n = 0; n < counted + 20 && n < MOST; n++) {
			long got = pread(fd, seen, bytes, n * step), marks = 0;
			for (long i = 0; i < got; i++) marks += seen[i] == 'x';
			torn += marks > 0 && marks < bytes;
			missing += marks < bytes && (has("append") ? n < counted : done[r][n]);
		}
		lost += missing > 0, worst = missing > worst ? missing : worst;
		close(fd), unlink(path);
	}
	verdict(lost || torn, "%d of %d files lack writes whose results had been taken (%d at most), and %d writes are there in part", lost, rounds, worst, torn);
}
