// ring-ways WAY FILE COUNT BYTES [OTHER]: writes COUNT blocks through liburing and closes the file. It then compares OTHER, the same file on another mount.
// WAY is a list of words: slot (a direct descriptor), ahead (more writes under way than the ring has entries), vector (writev of 200 buffers), stack (writev of one,
// whose vector is used again), sqpoll, uncached (O_DIRECT), append, rdwr, twice (a second open file for writing), map (it has a shared map, and stores to it) and keep (no O_TRUNC).
#include <fcntl.h>
#include <liburing.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
#include "verdict.h"

static struct io_uring ring;
static char *way;
static int has(const char *word) { return strstr(way, word) != NULL; }

static struct io_uring_sqe *entry(void) {
	struct io_uring_sqe *next;
	while (!(next = io_uring_get_sqe(&ring))) usleep(100);
	return next;
}

static int result(void) {
	struct io_uring_cqe *done;
	must(io_uring_wait_cqe(&ring, &done) == 0);
	int outcome = done->res;
	io_uring_cqe_seen(&ring, done);
	if (outcome < 0) verdict(1, "a call gave \"%s\"", strerror(-outcome));
	return outcome;
}

int main(int argc, char **argv) {
	way = argv[1];
	long count = atol(argv[3]), bytes = atol(argv[4]), all = count * bytes;
	int slot = has("slot"), none = -1, under_way = 0, most = has("ahead") ? 8 : 1;
	int flags = (has("rdwr") ? O_RDWR : O_WRONLY) | O_CREAT | (has("keep") ? 0 : O_TRUNC) | (has("uncached") ? O_DIRECT : 0) | (has("append") ? O_APPEND : 0);
	char *data = aligned_alloc(4096, all + 4096), *seen = malloc(all), *map = NULL;
	for (long i = 0; i < all; i++) data[i] = 'a' + (has("append") ? 0 : i / bytes % 26);
	must(io_uring_queue_init(4, &ring, has("sqpoll") ? IORING_SETUP_SQPOLL : 0) == 0 && io_uring_register_files(&ring, &none, 1) == 0);
	slot ? io_uring_prep_openat_direct(entry(), AT_FDCWD, argv[2], flags, 0644, 0) : io_uring_prep_openat(entry(), AT_FDCWD, argv[2], flags, 0644);
	io_uring_submit(&ring);
	int fd = result(), second = has("twice") || has("map") ? open(argv[2], has("map") ? O_RDWR : O_WRONLY) : -1;
	if (has("map")) must(ftruncate(second, all + 8192) == 0 && (map = mmap(0, all + 8192, PROT_READ | PROT_WRITE, MAP_SHARED, second, 0)) != MAP_FAILED);
	struct timespec began, ended;
	clock_gettime(CLOCK_MONOTONIC, &began);
	for (long n = 0; n < count; n++) {
		struct io_uring_sqe *next = entry();
		struct iovec vector[200];
		int buffers = has("vector") ? 200 : has("stack");
		for (int i = 0; i < buffers; i++) vector[i] = (struct iovec){data + n * bytes + i * (bytes / buffers), bytes / buffers};
		buffers ? io_uring_prep_writev(next, fd, vector, buffers, n * bytes) : io_uring_prep_write(next, fd, data + n * bytes, bytes, n * bytes);
		next->flags = slot ? IOSQE_FIXED_FILE : 0;
		io_uring_submit(&ring);
		if (has("stack")) explicit_bzero(vector, sizeof vector);
		if (map) map[all + 4096]++;
		if (++under_way == most) must(result() == bytes), under_way--;
	}
	while (under_way--) must(result() == bytes);
	slot ? io_uring_prep_close_direct(entry(), fd) : io_uring_prep_close(entry(), fd);
	io_uring_submit(&ring);
	result();
	clock_gettime(CLOCK_MONOTONIC, &ended);
	long got = all, ms = (ended.tv_sec - began.tv_sec) * 1000 + (ended.tv_nsec - began.tv_nsec) / 1000000;
	if (argc > 5) must((fd = open(argv[5], O_RDONLY)) >= 0), got = read(fd, seen, all);
	verdict(got != all || (argc > 5 && memcmp(seen, data, all)), "after the close another node reads %ld of %ld bytes; the writes took %ld ms", got, all, ms);
}
