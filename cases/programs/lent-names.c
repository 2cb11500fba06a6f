// lent-names SECONDS WRITING CHURN STARVE MOUNT...
// Each of many directories goes through numbered states, changed from any of the first WRITING mounts. Threads on all mounts keep looking.
// None may see a state that is older than one which any thread had made or seen before its call began.
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/fsuid.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

enum { REPLACE, CREATE, UNLINK, MOVE, RELINK, MKDIR, CHMOD, REWRITE, KINDS, SLOTS = 6 * KINDS, STATES = 24 };
static const char *kinds[] = {"replace", "create", "unlink", "move", "relink", "mkdir", "chmod", "rewrite"};
static char **mounts, filler[STATES + 1];
static int count, writing, dirs[8][SLOTS];
static atomic_long least[SLOTS], stale[KINDS], looks, changes, errors, last_error, longest_look, longest_change;

static long now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000 + t.tv_nsec / 1000000; }
static void raise_to(atomic_long *a, long v) { for (long old = *a; old < v && !atomic_compare_exchange_weak(a, &old, v);); }
static int must(int result) { if (result < 0) errors++, last_error = errno; return result; }
static char *name(char *into, const char *prefix, long n) { sprintf(into, "%sn%ld", prefix, n); return into; }
static void put(int dir, const char *path, long bytes) { int fd = must(openat(dir, path, O_CREAT | O_WRONLY, 0644)); if (fd >= 0) must(write(fd, filler, bytes)), must(close(fd)); }

static void change(int slot) {
	char a[64], b[64];
	int dir = dirs[random() % writing][slot];
	long next = least[slot] + 1, began = now();
	switch (slot % KINDS) {
	case REPLACE: put(dir, "new", next), must(renameat(dir, "new", dir, "n0")); break;
	case REWRITE: put(dir, "n0", next); break;
	case CREATE: put(dir, name(a, "", next), 0); break;
	case UNLINK: must(unlinkat(dir, name(a, "", next), 0)); break;
	case MOVE: must(renameat(dir, name(a, "", next), dir, name(b, "", next + 1))); break;
	case RELINK: sprintf(a, "%ld", next), must(symlinkat(a, dir, "new")), must(renameat(dir, "new", dir, "n0")); break;
	case MKDIR: must(mkdirat(dir, name(a, "", next), 0755)); break;
	case CHMOD: must(fchmodat(dir, name(a, "", next), 0700, 0)); break;
	}
	raise_to(&least[slot], next), raise_to(&longest_change, now() - began), changes++;
}

static int exists(int dir, const char *prefix, long n) {
	char path[512];
	int fd = openat(dir, name(path, prefix, n), O_PATH);
	if (fd >= 0) close(fd); else if (errno != ENOENT) must(-1);
	return fd >= 0;
}

static int barred(int dir, const char *prefix, long n) {
	char path[512];
	struct stat s;
	int result = fstatat(dir, strcat(name(path, prefix, n), "/."), &s, 0);
	if (result < 0 && errno != EACCES) must(-1);
	return result < 0;
}

static void *look(void *arg) {
	long mount = (long)arg % 8;
	unsigned seed = random();
	if ((long)arg >= 8) sched_setscheduler(0, SCHED_IDLE, &(struct sched_param){0});
	for (setfsuid(1000);; looks++) {
		char prefix[400] = "", path[512], text[64] = "";
		int slot = rand_r(&seed) % SLOTS, dir = dirs[mount][slot], fd;
		if (rand_r(&seed) % 2) sprintf(prefix, "%s/show/%d/", mounts[mount], slot);
		long floor = least[slot], seen = floor, began = now();
		struct stat s;
		switch (slot % KINDS) {
		case REPLACE: if (!must(fstatat(dir, name(path, prefix, 0), &s, 0))) seen = s.st_size; break;
		case REWRITE: if ((fd = must(openat(dir, name(path, prefix, 0), O_RDONLY))) >= 0) seen = must(read(fd, text, sizeof text)), close(fd); break;
		case CREATE: seen = !exists(dir, prefix, floor) ? -1 : floor + exists(dir, prefix, floor + 1); break;
		case UNLINK: case MOVE: seen = exists(dir, prefix, floor) ? -1 : floor + !exists(dir, prefix, floor + 1); break;
		case RELINK: if (must(readlinkat(dir, name(path, prefix, 0), text, 63)) > 0) seen = atol(text); break;
		case MKDIR: if (!must(fstatat(dir, prefix, &s, AT_EMPTY_PATH))) seen = s.st_nlink - 2; break;
		case CHMOD: seen = floor && !barred(dir, prefix, floor) ? -1 : floor + barred(dir, prefix, floor + 1); break;
		}
		stale[slot % KINDS] += seen < floor;
		if (slot % KINDS != REWRITE) raise_to(&least[slot], seen); // a writer's mount shows its bytes before the close
		raise_to(&longest_look, now() - began);
		if (rand_r(&seed) % 16 == 0) usleep(200);
	}
}

// Names are lent once they have lain still. The second change then meets what the first has left.
static void *keep_changing(void *slot) {
	while (usleep(4000000 + random() % 3000000), least[(long)slot] < STATES - 3) change((long)slot), change((long)slot);
	return NULL;
}

// This keeps queues at the locks of the first directory of each kind.
static void *churn(void *arg) {
	char path[64];
	int dir = dirs[(long)arg % writing][(long)arg / writing % KINDS];
	for (name(path, "churn", (long)arg);;) put(dir, path, 0), must(unlinkat(dir, path, 0));
}

int main(int argc, char **argv) {
	char path[512];
	pthread_t thread;
	writing = atoi(argv[2]), mounts = argv + 5, count = argc - 5;
	sprintf(path, "%s/show", mounts[0]), mkdir(path, 0755);
	for (int slot = 0; slot < SLOTS; slot++) {
		for (int m = 0; m < count; m++) sprintf(path, "%s/show/%d", mounts[m], slot), mkdir(path, 0755), dirs[m][slot] = must(open(path, O_PATH));
		int dir = dirs[0][slot], kind = slot % KINDS;
		if (kind == REPLACE || kind == CREATE || kind == REWRITE) put(dir, "n0", 0);
		if (kind == RELINK) must(symlinkat("0", dir, "n0"));
		if (kind == MOVE) slot / KINDS % 2 ? put(dir, "n1", 0) : (void)must(mkdirat(dir, "n1", 0755));
		for (int n = 1; n <= STATES && kind == UNLINK; n++) put(dir, name(path, "", n), 0);
		for (int n = 1; n <= STATES && kind == CHMOD; n++) must(mkdirat(dir, name(path, "", n), 0755));
	}
	for (long i = 0; i < 2 * count; i++) pthread_create(&thread, NULL, look, (void *)(i % count));
	for (long i = 0; i < atoi(argv[4]) * count; i++) pthread_create(&thread, NULL, look, (void *)(8 + i % count));
	for (long i = 0; i < atoi(argv[3]) * writing * KINDS; i++) pthread_create(&thread, NULL, churn, (void *)i);
	for (long slot = 0; slot < SLOTS; slot++) pthread_create(&thread, NULL, keep_changing, (void *)slot);
	sleep(atoi(argv[1]));
	long all = 0;
	for (int k = 0; k < KINDS; k++) all += stale[k];
	printf("%s %ld stale of %ld looks beside %ld changes, %ld errors (%s); longest look %ld ms, change %ld ms", all || errors ? "FAILS:" : changes < SLOTS ? "cannot run:" : "holds:",
		all, (long)looks, (long)changes, (long)errors, errors ? strerror(last_error) : "none", (long)longest_look, (long)longest_change);
	for (int k = 0; k < KINDS; k++) if (stale[k]) printf("; %s %ld", kinds[k], (long)stale[k]);
	puts(""), fflush(stdout), _exit(0);
}
