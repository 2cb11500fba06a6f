// write-cut-by-exit HERE THERE: tasks exit or call execve while the kernel waits to page in the rest of a write's buffers.
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/userfaultfd.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include "verdict.h"

#include "routes.h"

// The first part ends after PRESENT buffers: a direct one has no room for more, and one through the pages has reached the end of a page.
enum { PRESENT = 255, BUFFERS = PRESENT + 1, EACH = 8, START = 4096 - PRESENT * EACH, WHOLE = START + BUFFERS * EACH };
enum { EARLIER = 7 }; // bytes that a finished call writes first
enum { FINISHES, EXITS, EXECUTES, ENDINGS };
static const char *routes[] = {"io_uring", "io_submit", "a 32-bit call"}, *endings[] = {"finished", "exited", "called execve"};

static int route, ending, faults;

static int write_record(int fd, char *present, char *last) {
	struct iovec vector[BUFFERS];
	uint32_t(*vector32)[2] = low_memory(BUFFERS * 8);
	for (int n = 0; n < BUFFERS; n++) {
		vector[n] = (struct iovec){n < PRESENT ? present : last, EACH};
		vector32[n][0] = (long)vector[n].iov_base, vector32[n][1] = EACH;
	}
	if (route == 0)
		return call_io_uring((struct io_uring_sqe){.opcode = IORING_OP_WRITEV, .fd = fd, .addr = (long)vector, .len = BUFFERS, .off = START});
	if (route == 2)
		return lseek(fd, START, SEEK_SET), call_i386(I386_WRITEV, fd, (long)vector32, BUFFERS);
	struct iocb request = {.aio_lio_opcode = IOCB_CMD_PWRITEV, .aio_fildes = fd, .aio_buf = (long)vector, .aio_nbytes = BUFFERS, .aio_offset = START}, *list = &request;
	aio_context_t context = 0;
	struct io_event done;
	must(syscall(SYS_io_setup, 1, &context) == 0 && syscall(SYS_io_submit, context, 1, &list) == 1);
	return syscall(SYS_io_getevents, context, 1, 1, &done, 0) == 1 ? done.res : -1;
}

static void *end_at_fault(void *unused) {
	struct uffd_msg fault;
	must(read(faults, &fault, sizeof fault) == sizeof fault);
	if (ending == EXECUTES)
		execl("/bin/sleep", "sleep", "0.1", NULL);
	_exit(0);
}

static void task(const char *path, int mode) {
	char *present = memset(low_memory(4096), 'x', 4096), *last = low_memory(4096);
	int fd = open(path, mode | O_CREAT | O_CLOEXEC, 0644);
	pthread_t ender;
	must(fd >= 0 && (faults = syscall(SYS_userfaultfd, O_CLOEXEC)) >= 0 && ioctl(faults, UFFDIO_API, &(struct uffdio_api){.api = UFFD_API}) == 0);
	if (ending != FINISHES)
		must(ioctl(faults, UFFDIO_REGISTER, &(struct uffdio_register){.range = {(long)last, 4096}, .mode = UFFDIO_REGISTER_MODE_MISSING}) == 0);
	must(write(fd, "earlier", EARLIER) == EARLIER);
	must(pthread_create(&ender, 0, end_at_fault, 0) == 0);
	must(write_record(fd, present, last) == BUFFERS * EACH);
	_exit(0);
}

int main(int, char **argv) {
	int files = 0, wrong = 0;
	char first[200];
	for (int mode = O_WRONLY; mode <= O_RDWR; mode++)
		for (route = 0; route < 3; route++)
			for (ending = 0; ending < ENDINGS; ending++, files++) {
				char here[4096], there[4096];
				struct stat status;
				snprintf(here, sizeof here, "%s/%d", argv[1], files);
				snprintf(there, sizeof there, "%s/%d", argv[2], files);
				if (fork() == 0)
					task(here, mode);
				must(wait(0) > 0 && stat(there, &status) == 0);
				if (status.st_size != (ending == FINISHES ? WHOLE : EARLIER) && !wrong++)
					snprintf(first, sizeof first, "another node sees %ld of %d bytes that were written by %s, in a task that %s", status.st_size, WHOLE, routes[route], endings[ending]);
			}
	if (wrong)
		verdict(1, "%d of %d files are wrong; %s", wrong, files, first);
	verdict(0, "in %d files each finished write is whole, and each other is absent", files);
}
