// map-apart-beside-a-write FILE PID: is map-beside-a-write, with a mapper that shares the writer's memory and is not its thread.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <sys/wait.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

static int plain, synced;
static aio_context_t context;
static pthread_barrier_t ready;

static int submit(void) {
	struct iocb write = {.aio_lio_opcode = IOCB_CMD_PWRITE, .aio_fildes = synced, .aio_buf = (long)"frame", .aio_nbytes = 5}, *list = &write;
	struct io_event done = {0};
	return syscall(SYS_io_submit, context, 1, &list) == 1 && syscall(SYS_io_getevents, context, 1, 1, &done, 0) == 1 && done.res == 5;
}

static void *writer(void *failed) {
	pthread_barrier_wait(&ready);
	usleep(300000);
	return submit() ? 0 : failed;
}

static void *mapper(void *failed) {
	pthread_barrier_wait(&ready);
	usleep(600000);
	return mmap(0, 4096, PROT_READ, MAP_PRIVATE, plain, 0) == MAP_FAILED ? failed : 0;
}

static int apart(void *failed) { return mapper(failed) != 0; }

int main(int argc, char **argv) {
	plain = open(argv[1], O_RDWR | O_CREAT, 0644), synced = open(argv[1], O_RDWR | O_DSYNC);
	if (syscall(SYS_io_setup, 1, &context) || !submit())
		return 2;
	// Another process wakes the mount, since this one's memory will be locked.
	int mount = atoi(argv[2]);
	kill(mount, SIGSTOP);
	if (fork() == 0) {
		usleep(1200000);
		_exit(kill(mount, SIGCONT));
	}
	pthread_t threads[2];
	void *failed[2];
	pthread_barrier_init(&ready, 0, 2);
	pthread_create(threads, 0, writer, argv);
	int status = 0, child = clone(apart, (char *)malloc(1 << 20) + (1 << 20), CLONE_VM | SIGCHLD, argv);
	pthread_join(threads[0], failed);
	waitpid(child, &status, 0), failed[1] = status ? argv : 0;
	return failed[0] || failed[1];
}
