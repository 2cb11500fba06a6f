// usage: spin-with-locked-maps FILE
// It maps the file, and prints a line. At a line on its input, one thread touches the map, a second maps the file again, and the first thread computes for ever.
// If the file's mount is paused by then, the second waits with the lock of the process's maps. With CONTROL=1 those two do nothing.
// New kernels list the maps without that lock, so the process also has so many that this takes long.
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include "verdict.h"

static int file;
static volatile char *mapped;
static pthread_barrier_t go;

static void *touch(void *unused) {
	pthread_barrier_wait(&go);
	return getenv("CONTROL") ? NULL : (void *)(long)mapped[0];
}

static void *map_again(void *unused) {
	pthread_barrier_wait(&go);
	usleep(200000);
	return getenv("CONTROL") ? NULL : mmap(NULL, 4096, PROT_READ, MAP_SHARED, file, 0);
}

int main(int argc, char **argv) {
	char line;
	int memory = memfd_create("one of the many maps that take long to list", 0);
	for (int n = 0; n < 60000; n++)
		must(mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, memory, 0) != MAP_FAILED);
	must((file = open(argv[1], O_RDONLY)) >= 0 && open(argv[1], O_RDONLY | O_DIRECT) >= 0);
	must((mapped = mmap(NULL, 4096, PROT_READ, MAP_SHARED, file, 0)) != MAP_FAILED);
	pthread_t others[2];
	pthread_barrier_init(&go, NULL, 3);
	must(!pthread_create(&others[0], NULL, touch, NULL) && !pthread_create(&others[1], NULL, map_again, NULL));
	must(write(1, "\n", 1) == 1 && read(0, &line, 1) == 1);
	pthread_barrier_wait(&go);
	for (;;) {}
}
