// async-follower HERE THERE: see the case async-read-follows-the-file.
#include <fcntl.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <time.h>
#include "verdict.h"

#include "routes.h"

static double now(void) {
	struct timespec t;
	clock_gettime(CLOCK_MONOTONIC, &t);
	return t.tv_sec + t.tv_nsec / 1e9;
}

int main(int, char **argv) {
	enum { RECORD = 4096, RECORDS = 10 };
	static char record[RECORD], name[4096];
	must(setrlimit(RLIMIT_NOFILE, &(struct rlimit){4000, 4000}) == 0);
	for (int i = 0; i < atoi(argv[3]); i++) {
		sprintf(name, "%s.%d", argv[1], i);
		must(open(name, O_RDONLY | O_CREAT, 0644) >= 0);
	}
	int writer = open(argv[2], O_WRONLY | O_CREAT | O_APPEND, 0644), reader = open(argv[1], O_RDONLY), late = 0;
	must(writer >= 0 && reader >= 0);
	double longest = 0;
	for (long n = 0; n < RECORDS; n++) {
		must(write(writer, record, RECORD) == RECORD && fsync(writer) == 0);
		struct io_uring_sqe request = {.opcode = IORING_OP_READ, .fd = reader, .addr = (long)record, .len = RECORD, .off = n * RECORD};
		double synced = now(), lag = 0;
		for (double began = synced; (getenv("CONTROL") ? pread(reader, record, RECORD, request.off) : call_io_uring(request)) == 0 && lag < 8; began = now())
			lag = began - synced, usleep(5000);
		late += lag > 0.2;
		longest = lag > longest ? lag : longest;
	}
	verdict(late, "%d of %d synced records still read as the end of the file after 0.2 s; the longest did for %.2f s", late, RECORDS, longest);
}
