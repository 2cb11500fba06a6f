// usage: read-386-into-map SOURCE FILE BYTES
// Maps the start of the file, prints a line, and at a line on its input reads the source into the map, with O_DIRECT and a 32-bit call. It exits with the errno of its msync.
#include <fcntl.h>
#include <stdlib.h>
#include "verdict.h"

#include "routes.h"

enum { I386_READ = 3 };

int main(int argc, char **argv) {
	int bytes = atoi(argv[3]), source = open(argv[1], O_RDONLY | O_DIRECT);
	char line, *mapped = mmap(0, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_32BIT | MAP_POPULATE, open(argv[2], O_RDWR), 0);
	must(source >= 0 && mapped != MAP_FAILED && write(1, "\n", 1) == 1 && read(0, &line, 1) == 1);
	must(call_i386(I386_READ, source, (long)mapped, bytes) == bytes);
	return msync(mapped, bytes, MS_SYNC) ? errno : 0;
}
