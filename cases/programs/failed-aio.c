// failed-aio HERE THERE HOW: see the case failed-write-truncates-nothing.
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include "verdict.h"

enum { OTHERS = 1 << 20, RECORD = 4096 };

int main(int argc, char **argv) {
	const char *how = argv[3];
	static char bytes[OTHERS];
	memset(bytes, 'x', sizeof bytes);
	int here = open(argv[1], O_WRONLY | O_CREAT | O_APPEND, 0644);
	must(here >= 0 && write(here, "start\n", 6) == 6 && fsync(here) == 0);
	int there = open(argv[2], O_WRONLY | O_APPEND);
	must(there >= 0 && write(there, bytes, OTHERS) == OTHERS && fsync(there) == 0 && close(there) == 0);
	sleep(3);

	char *unreadable = mmap(0, RECORD, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	struct iocb first = {.aio_lio_opcode = IOCB_CMD_PWRITE, .aio_fildes = here, .aio_buf = (long)bytes, .aio_nbytes = RECORD}, second = first;
	struct iocb *both[] = {&first, &second};
	int count = 1;
	long result;
	if (!strcmp(how, "flags")) first.aio_rw_flags = RWF_APPEND, count = 2;
	if (!strcmp(how, "fault")) first.aio_buf = (long)unreadable;
	if (!strcmp(how, "write")) {
		result = write(here, unreadable, RECORD) < 0 ? -errno : RECORD;
	} else {
		aio_context_t context = 0;
		struct io_event events[2];
		must(syscall(SYS_io_setup, 2, &context) == 0 && syscall(SYS_io_submit, context, count, both) == count);
		must(syscall(SYS_io_getevents, context, count, count, events, 0) == count);
		result = events[0].res;
	}
	must(close(here) == 0);
	struct stat after;
	must(stat(argv[2], &after) == 0);
	verdict(after.st_size < 6 + OTHERS, "the write gave %s, and the log has %ld bytes; %d had been confirmed", result < 0 ? strerror(-result) : "success", after.st_size, 6 + OTHERS);
}
