// stopped-aio HERE THERE HOW SERVER_PID...: see the case stopped-writer-truncates-nothing.
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include "verdict.h"

enum { BLOCK = 4096, BATCH = 32, OTHERS_AT = 1 << 30, ROUNDS = 12 };
static char block[BLOCK];
static volatile sig_atomic_t asked;

static void note(int) { asked = 1; }

// Writes every other block from the start of the file, until it is asked to stop.
static void fill(int fd, int plainly, int handles) {
	aio_context_t context = 0;
	struct iocb writes[BATCH], *list[BATCH];
	struct io_event events[BATCH];
	if (handles) signal(SIGTERM, note);
	must(syscall(SYS_io_setup, BATCH, &context) == 0);
	for (long at = 0; plainly && !asked; at += 2 * BLOCK) pwrite(fd, block, BLOCK, at);
	for (long at = 0; !asked;) {
		for (int i = 0; i < BATCH; i++, at += 2 * BLOCK) {
			writes[i] = (struct iocb){.aio_lio_opcode = IOCB_CMD_PWRITE, .aio_fildes = fd, .aio_buf = (long)block, .aio_nbytes = BLOCK, .aio_offset = at};
			list[i] = &writes[i];
		}
		syscall(SYS_io_submit, context, BATCH, list);
		syscall(SYS_io_getevents, context, BATCH, BATCH, events, 0);
	}
	_exit(0);
}

int main(int argc, char **argv) {
	for (int round = 1; round <= 2 * ROUNDS; round++) {
		int here = open(argv[1], O_WRONLY | O_CREAT | O_EXCL, 0644), there = open(argv[2], O_WRONLY);
		must(here >= 0 && there >= 0 && pwrite(there, "result", 6, OTHERS_AT) == 6 && fsync(there) == 0 && close(there) == 0);
		pid_t writer = fork();
		if (!writer) fill(here, !strcmp(argv[3], "pwrite"), round <= ROUNDS);
		usleep(20000);
		for (int i = 4; i < argc; i++) kill(atoi(argv[i]), SIGSTOP);
		usleep(500000);
		kill(writer, SIGTERM);
		usleep(200000 + ((round - 1) % ROUNDS + 1) * 50000);
		for (int i = 4; i < argc; i++) kill(atoi(argv[i]), SIGCONT);
		waitpid(writer, 0, 0);
		close(here);
		struct stat after;
		must(stat(argv[2], &after) == 0 && unlink(argv[2]) == 0);
		if (after.st_size != OTHERS_AT + 6)
			verdict(1, "in round %d the file was cut from %d to %ld bytes, and the other node's synced bytes are gone", round, OTHERS_AT + 6, after.st_size);
	}
	verdict(0, "the other node's bytes stayed in %d rounds", 2 * ROUNDS);
}
