// checks-386 FILE DIRECTORY: asks about a file that it may not write, and enters a directory that it may not search, as a 32-bit program does.
#include <fcntl.h>

#include "verdict.h"

#include "routes.h"

enum { I386_CHDIR = 12, I386_ACCESS = 33, I386_FCHDIR = 133, I386_FACCESSAT = 307 };

static void expect(const char *call, int result, int wanted) {
	if (result != wanted)
		verdict(1, "%s gave %d, and not %d", call, result, wanted);
}

int main(int, char **argv) {
	long file = (long)strcpy(low_memory(4096), argv[1]), directory = (long)strcpy(low_memory(4096), argv[2]);
	int closed = open(argv[2], O_PATH);
	must(closed >= 0);
	expect("access for reading", call_i386(I386_ACCESS, file, R_OK, 0), 0);
	expect("access for writing", call_i386(I386_ACCESS, file, W_OK, 0), -EACCES);
	expect("faccessat for reading", call_i386(I386_FACCESSAT, AT_FDCWD, file, R_OK), 0);
	expect("faccessat for writing", call_i386(I386_FACCESSAT, AT_FDCWD, file, W_OK), -EACCES);
	expect("access of a directory", call_i386(I386_ACCESS, directory, R_OK, 0), -EACCES);
	expect("chdir", call_i386(I386_CHDIR, directory, 0, 0), -EACCES);
	expect("fchdir", call_i386(I386_FCHDIR, closed, 0, 0), -EACCES);
	verdict(0, "each call was answered as the servers would");
}
