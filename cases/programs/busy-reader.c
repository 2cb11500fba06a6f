// busy-reader FILE: reads a file in eight threads, for ever.
#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

static void *read_for_ever(void *path) {
	char byte;
	for (int fd = open(path, O_RDONLY); pread(fd, &byte, 1, 0) >= 0;) {}
	_exit(1);
}

int main(int argc, char **argv) {
	pthread_t thread;
	for (int i = 0; i < 8; i++) pthread_create(&thread, NULL, read_for_ever, argv[1]);
	pause();
}
