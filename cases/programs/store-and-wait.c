// store-and-wait FILE: maps the file, closes it, stores to the map, prints a line, and waits to be killed.
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argc, char **argv) {
	int fd = open(argv[1], O_RDWR);
	char *map = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
	if (map == MAP_FAILED || close(fd))
		return 1;
	memcpy(map, "dead", 4);
	return write(1, "\n", 1) != 1 || pause();
}
