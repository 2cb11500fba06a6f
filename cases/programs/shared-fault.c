// shared-fault HERE [THERE]: two threads store to a clean page of a shared map at almost the same moment. The later one then reads its
// word with pread; or, given THERE, it calls msync and reads the word through that other mount. With CONTROL each has its own map of the page.
// With SYNCFS it calls syncfs in place of msync.
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include "verdict.h"

#ifndef SECONDS
#define SECONDS 30
#define LEAST_STORES 500
#endif

enum { PAGE = 4096, LONGEST_SPIN = 8000 };
static volatile long *mine, *theirs;
static _Atomic long asked, done;

static void *neighbour(void *unused) {
	for (;; done++) {
		while (asked == done) {}
		theirs[1] = asked;
	}
}

static long word_of(int fd) {
	long word;
	must(pread(fd, &word, sizeof word, 0) == sizeof word);
	return word;
}

int main(int argc, char **argv) {
	int fd = open(argv[1], O_RDWR | O_CREAT, 0644);
	must(fd >= 0 && !ftruncate(fd, PAGE));
	must((mine = theirs = mmap(0, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0)) != MAP_FAILED);
	if (getenv("CONTROL")) must((theirs = mmap(0, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0)) != MAP_FAILED);
	must(!pthread_create(&(pthread_t){0}, 0, neighbour, 0));
	for (time_t end = time(0) + SECONDS; time(0) < end;) {
		long stored = ++asked, got;
		for (volatile int spin = rand() % LONGEST_SPIN; spin > 0; spin--) {}
		mine[0] = stored;
		if (argc > 2) {
			must(getenv("SYNCFS") ? !syncfs(fd) : !msync((void *)mine, PAGE, MS_SYNC));
			int there = open(argv[2], O_RDONLY);
			got = word_of(there), close(there);
		} else {
			got = word_of(fd);
		}
		if (got != stored) verdict(1, "%s gave %ld after the store of %ld", argc > 2 ? "after the sync, another mount" : "pread", got, stored);
		while (done != asked) {}
		word_of(fd); // which makes the page clean
	}
	if (asked < LEAST_STORES) cannot_run("only %ld stores were made", (long)asked);
	verdict(0, "all %ld stores were seen", (long)asked);
}
