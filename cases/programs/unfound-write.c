// unfound-write HERE THERE: tasks write many buffers by requests that the mount cannot find, and end in various ways.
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
enum { EARLIER = 7 }; // bytes that are synced first
enum { I386_IO_SETUP = 245, I386_IO_SUBMIT = 248 };
enum { ENTRY, VECTOR, OTHER_FILE, OTHER_BYTES, OTHER_REGISTERED, REGISTERED, NO_DESCRIPTOR, SUBMIT_386, WAYS };
static const char *ways[] = {"entry was used again", "vector was used again", "entry names another file", "entry names other bytes",
			     "entry names another registered file", "file is registered", "ring has no descriptor", "call is a 32-bit io_submit"};
enum { EXITS, EXECUTES, CLOSES, SYNCS, OUTLIVES, LEAVES_OPEN, ENDINGS };
static const char *endings[] = {"exited during it", "called execve during it", "closed", "synced", "closed long after its thread had ended", "exited after it"};

static int way, ending, faults, fd;
static char *present, *last;

// write_by_ring links the write to a read of a pipe, so that the task can cover its tracks before the write begins.
static int write_by_ring(void) {
	static struct iovec vector[BUFFERS];
	static char byte, other[PRESENT * EACH];
	struct io_uring_params p = {0};
	int ring = syscall(SYS_io_uring_setup, 2, &p), gate[2], flags = 0;
	char *queues = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
	struct io_uring_sqe *entries = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES);
	must(queues != MAP_FAILED && entries != MAP_FAILED && pipe(gate) == 0);
	if (way == NO_DESCRIPTOR) {
		struct io_uring_rsrc_update slot = {.offset = -1, .data = ring};
		must(syscall(SYS_io_uring_register, ring, IORING_REGISTER_RING_FDS, &slot, 1) == 1 && close(ring) == 0);
		ring = slot.offset, flags = IORING_ENTER_REGISTERED_RING;
	}
	if (way == OTHER_REGISTERED || way == REGISTERED)
		must(syscall(SYS_io_uring_register, ring, IORING_REGISTER_FILES, (int[]){way == REGISTERED ? fd : memfd_create("other", 0)}, 1) == 0);
	for (int n = 0; n < BUFFERS; n++)
		vector[n] = (struct iovec){n < PRESENT ? present : last, EACH};
	entries[0] = (struct io_uring_sqe){.opcode = IORING_OP_READ, .flags = IOSQE_IO_LINK, .fd = gate[0], .addr = (long)&byte, .len = 1};
	entries[1] = (struct io_uring_sqe){.opcode = IORING_OP_WRITEV, .fd = fd, .addr = (long)vector, .len = BUFFERS, .off = START};
	if (way == REGISTERED)
		entries[1].flags = IOSQE_FIXED_FILE, entries[1].fd = 0;
	((unsigned *)(queues + p.sq_off.array))[1] = 1;
	__sync_fetch_and_add((unsigned *)(queues + p.sq_off.tail), 2);
	must(syscall(SYS_io_uring_enter, ring, 2, 0, flags, 0, 0) == 2);

	if (way == ENTRY)
		entries[1] = (struct io_uring_sqe){.opcode = IORING_OP_NOP};
	if (way == VECTOR)
		memset(vector, 0, sizeof vector);
	if (way == OTHER_FILE || way == OTHER_BYTES)
		entries[1] = (struct io_uring_sqe){.opcode = IORING_OP_WRITE, .fd = way == OTHER_FILE ? memfd_create("other", 0) : fd,
						   .addr = (long)(way == OTHER_FILE ? present : other), .len = PRESENT * EACH, .off = START};
	if (way == OTHER_REGISTERED)
		entries[1] = (struct io_uring_sqe){.opcode = IORING_OP_WRITE, .flags = IOSQE_FIXED_FILE, .addr = (long)present, .len = PRESENT * EACH, .off = START};
	must(write(gate[1], "", 1) == 1);
	while (ending <= EXECUTES) // the worker may be killed first, and a thread that looked could then be told the true count
		pause();
	unsigned *tail = (void *)(queues + p.cq_off.tail);
	while (__atomic_load_n(tail, __ATOMIC_ACQUIRE) < 2)
		syscall(SYS_io_uring_enter, ring, 0, 2, flags | IORING_ENTER_GETEVENTS, 0, 0);
	int result = ((struct io_uring_cqe *)(queues + p.cq_off.cqes))[1].res;
	__sync_fetch_and_add((unsigned *)(queues + p.cq_off.head), 2);
	return result;
}

static int write_by_submit(void) {
	struct {
		uint32_t vector[BUFFERS][2], context, list;
		struct iocb request;
	} *low = low_memory(sizeof *low);
	struct io_event done;
	for (int n = 0; n < BUFFERS; n++)
		low->vector[n][0] = (long)(n < PRESENT ? present : last), low->vector[n][1] = EACH;
	low->request = (struct iocb){.aio_lio_opcode = IOCB_CMD_PWRITEV, .aio_fildes = fd, .aio_buf = (long)low->vector, .aio_nbytes = BUFFERS, .aio_offset = START};
	low->list = (long)&low->request;
	must(call_i386(I386_IO_SETUP, 1, (long)&low->context, 0) == 0 && call_i386(I386_IO_SUBMIT, low->context, 1, (long)&low->list) == 1);
	return syscall(SYS_io_getevents, (long)low->context, 1, 1, &done, 0) == 1 ? done.res : -1;
}

static void *write_record(void *unused) {
	int result = way == SUBMIT_386 ? write_by_submit() : write_by_ring();
	if (result != BUFFERS * EACH)
		cannot_run("a write whose %s gave %d, in a task that was to have %s", ways[way], result, endings[ending]);
	return unused;
}

static void *end_at_fault(void *unused) {
	struct uffd_msg fault;
	must(read(faults, &fault, sizeof fault) == sizeof fault);
	if (ending == EXECUTES)
		execl("/bin/sleep", "sleep", "0.1", NULL);
	_exit(0);
}

static long size_of(const char *path) {
	struct stat status;
	must(stat(path, &status) == 0);
	return status.st_size;
}

static void task(const char *here, const char *there, int mode) {
	pthread_t thread;
	present = memset(low_memory(4096), 'x', 4096), last = low_memory(4096);
	must((fd = open(here, mode | O_CREAT, 0644)) >= 0 && write(fd, "earlier", EARLIER) == EARLIER && fsync(fd) == 0);
	if (ending <= EXECUTES) {
		must((faults = syscall(SYS_userfaultfd, O_CLOEXEC)) >= 0 && ioctl(faults, UFFDIO_API, &(struct uffdio_api){.api = UFFD_API}) == 0);
		must(ioctl(faults, UFFDIO_REGISTER, &(struct uffdio_register){.range = {(long)last, 4096}, .mode = UFFDIO_REGISTER_MODE_MISSING}) == 0);
		must(pthread_create(&thread, 0, end_at_fault, 0) == 0);
	}
	if (ending == OUTLIVES) {
		must(pthread_create(&thread, 0, write_record, 0) == 0 && pthread_join(thread, 0) == 0);
		for (int tenths = 0; tenths < 100 && size_of(there) != WHOLE; tenths++) // the mount publishes it unasked
			usleep(100000);
	} else {
		write_record(0);
	}
	_exit(ending == SYNCS ? fsync(fd) != 0 : ending == LEAVES_OPEN ? 0 : close(fd) != 0);
}

int main(int, char **argv) {
	int files = 0, wrong = 0;
	char first[300];
	for (int mode = O_WRONLY; mode <= O_RDWR; mode++)
		for (way = 0; way < WAYS; way++)
			for (ending = 0; ending < ENDINGS; ending++) {
				if (ending == OUTLIVES && way != ENTRY) // it takes seconds
					continue;
				files++;
				char here[4096], there[4096], final[4096];
				int status;
				snprintf(here, sizeof here, "%s/%d", argv[1], files);
				snprintf(there, sizeof there, "%s/%d", argv[2], files);
				snprintf(final, sizeof final, "%s/%d.final", argv[2], files);
				if (fork() == 0)
					task(here, there, mode);
				must(wait(&status) > 0);
				long size = size_of(there);
				int moved = rename(there, final) == 0, right;
				if (ending <= EXECUTES) // a like request to a registered file may be the true one
					right = (size == EARLIER || way == OTHER_REGISTERED) && !moved;
				else if (ending == LEAVES_OPEN) // nothing shows that a ring without a descriptor has finished
					right = size == WHOLE || way == NO_DESCRIPTOR && size == EARLIER && !moved;
				else
					right = size == WHOLE && moved;
				if ((!right || status) && !wrong++)
					snprintf(first, sizeof first, "another node sees %ld of %d bytes, and %s rename them, after a write whose %s, by a task that %s with status %d",
						 size, WHOLE, moved ? "can" : "cannot", ways[way], endings[ending], status);
			}
	if (wrong)
		verdict(1, "%d of %d files are wrong; %s", wrong, files, first);
	verdict(0, "in %d files each finished write is whole, and each other is absent", files);
}
