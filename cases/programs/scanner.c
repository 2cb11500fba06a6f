// scanner MOUNTPOINT [idle]: reads the head of each file before it lets that be opened, as an on-access virus scanner or fapolicyd does.
// Each event has a thread of its own. With a second argument it reads nothing.
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/fanotify.h>
#include "verdict.h"

static int events, reads;

static void *scan(void *given) {
	struct fanotify_event_metadata *event = given;
	char head[4096];
	if (reads && pread(event->fd, head, sizeof head, 0) < 0) perror("scanner");
	struct fanotify_response allow = {event->fd, FAN_ALLOW};
	must(write(events, &allow, sizeof allow) > 0);
	close(event->fd);
	free(event);
	return NULL;
}

int main(int argc, char **argv) {
	reads = argc == 2;
	must((events = fanotify_init(FAN_CLASS_CONTENT, O_RDONLY | O_LARGEFILE)) >= 0);
	must(fanotify_mark(events, FAN_MARK_ADD | FAN_MARK_MOUNT, FAN_OPEN_PERM, AT_FDCWD, argv[1]) == 0);
	puts("watching"), fflush(stdout);
	for (pthread_t thread;;) {
		struct fanotify_event_metadata *event = malloc(sizeof *event);
		if (read(events, event, sizeof *event) > 0 && pthread_create(&thread, NULL, scan, event) == 0) pthread_detach(thread);
	}
}
