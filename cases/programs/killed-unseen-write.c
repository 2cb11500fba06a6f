// killed-unseen-write HERE THERE: tasks write records by calls whose length /proc does not show, and end in the middle.
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include "verdict.h"

#include "routes.h"

enum { RECORD = 3000000, TURNS = 12, I386_WRITE = 4 };
static const char *routes[] = {"io_uring", "io_submit", "a 32-bit call"};

static int route, fd;

static int write_record(long at) {
	static char *bytes;
	static aio_context_t context;
	if (!bytes)
		memset(bytes = low_memory(RECORD), 'x', RECORD);
	if (route == 0)
		return call_io_uring((struct io_uring_sqe){.opcode = IORING_OP_WRITE, .fd = fd, .addr = (long)bytes, .len = RECORD, .off = at});
	if (route == 2)
		return call_i386(I386_WRITE, fd, (long)bytes, RECORD);
	struct iocb request = {.aio_lio_opcode = IOCB_CMD_PWRITE, .aio_fildes = fd, .aio_buf = (long)bytes, .aio_nbytes = RECORD, .aio_offset = at}, *list = &request;
	struct io_event done;
	must(context || syscall(SYS_io_setup, 1, &context) == 0);
	must(syscall(SYS_io_submit, context, 1, &list) == 1 && syscall(SYS_io_getevents, context, 1, 1, &done, 0) == 1);
	return done.res;
}

static void *write_records(void *unused) {
	for (long at = 0; write_record(at) == RECORD; at += RECORD)
		;
	return unused;
}

// size_held asks only the kernel, which raises the size after a call and not after a part.
static long size_held(void) {
	struct statx status;
	must(statx(fd, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &status) == 0);
	return status.stx_size;
}

// task writes one record and exits without a close, or goes on writing until it is ended: by a signal, or by another thread's exit.
static void task(const char *path, int flags, int turn) {
	pthread_t writer;
	call_io_uring((struct io_uring_sqe){.opcode = IORING_OP_NOP});
	must((fd = open(path, O_RDWR | O_CREAT | flags, 0644)) >= 0);
	if (turn == 0)
		_exit(write_record(0) != RECORD);
	must(pthread_create(&writer, 0, write_records, 0) == 0);
	while (size_held() == 0)
		usleep(100);
	usleep(turn * 200);
	if (turn % 2)
		kill(getpid(), SIGKILL);
	_exit(0);
}

int main(int, char **argv) {
	int files = 0;
	for (route = 0; route < 3; route++)
		for (int synced = !getenv("UNSYNCED"), turn = 0; turn < TURNS; turn++, files++) {
			char here[4096], there[4096];
			struct stat status;
			snprintf(here, sizeof here, "%s/%d", argv[1], files);
			snprintf(there, sizeof there, "%s/%d", argv[2], files);
			if (fork() == 0)
				task(here, synced ? O_SYNC : 0, turn);
			must(wait(0) > 0);
			must(stat(there, &status) == 0);
			if (status.st_size % RECORD || turn == 0 && status.st_size != RECORD)
				verdict(1, "another node sees %ld bytes after writes of %d by %s", status.st_size, RECORD, routes[route]);
		}
	verdict(0, "%d files have only whole records", files);
}
