// nfs-client EXPORT FILE
// Writes a line to a new file over NFS on this machine. After a line of input it expects to read a second, and writes a third.
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/time.h>

#include <nfsc/libnfs.h>

static struct nfs_context *nfs;
static struct nfsfh *file;

static int failed(const char *what) { return printf("%s failed: %s\n", what, nfs_get_error(nfs)); }

static int put(int offset, const char *line) {
	if (nfs_pwrite(nfs, file, offset, strlen(line), line) < 0 || nfs_fsync(nfs, file))
		return failed("a write");
	puts("written");
	return fflush(stdout);
}

int main(int, char **argv) {
	char bytes[16] = "";
	nfs = nfs_init_context();
	if (nfs_mount(nfs, "127.0.0.1", argv[1]) || nfs_creat(nfs, argv[2], 0644, &file))
		return failed("the create");
	if (put(0, "one\n"))
		return 1;
	getchar();
	int count = nfs_pread(nfs, file, 0, sizeof bytes - 1, bytes);
	if (strcmp(bytes, "one\ntwo\n"))
		return printf("the read gave %d\n", count);
	return put(8, "three\n");
}
