// ring-synced HERE THERE HOW: makes long synced writes by io_uring on one mount, and watches the size through another.
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include "verdict.h"

#include "routes.h"

enum { RECORD = 3000000, FRAGMENTS = 1000, CALLS = 20 };

static char *there;
static volatile long part;

static long size_there(void) {
	struct stat status;
	must(stat(there, &status) == 0);
	return status.st_size;
}

static void *watch(void *unused) {
	while (!part)
		part = size_there() % RECORD;
	return unused;
}

int main(int, char **argv) {
	static char bytes[RECORD];
	static struct iovec buffers[FRAGMENTS];
	char *how = argv[3];
	int count = strstr(how, "fragments") ? FRAGMENTS : 1, by_flag = !!strstr(how, "flag");
	memset(bytes, 'x', RECORD);
	for (int i = 0; i < count; i++)
		buffers[i] = (struct iovec){bytes, RECORD / count};
	if (!strstr(how, "late"))
		call_io_uring((struct io_uring_sqe){.opcode = IORING_OP_NOP});
	int fd = open(argv[1], O_WRONLY | O_CREAT | (by_flag ? 0 : O_SYNC) | (strstr(how, "append") ? O_APPEND : 0), 0644);
	pthread_t thread;
	there = argv[2];
	must(fd >= 0);
	must(pthread_create(&thread, 0, watch, 0) == 0);
	for (long at = 0; at < CALLS * RECORD && !part; at += RECORD) {
		int written = call_io_uring((struct io_uring_sqe){
			.opcode = IORING_OP_WRITEV, .fd = fd, .addr = (long)buffers, .len = count, .off = at, .rw_flags = by_flag ? RWF_DSYNC : 0});
		if (written < 0 && (by_flag || strstr(how, "late")))
			verdict(size_there() != at, "the write was refused, and the file has %ld bytes of it", size_there() - at);
		must(written == RECORD);
	}
	verdict(part, "another node saw %ld bytes beyond the last whole write", part);
}
