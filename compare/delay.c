// delay DEVICE MICROSECONDS gives each packet that is routed to one queue of a TUN device back to the kernel, that much later.
// It stands in for netem, which many virtual machines' kernels lack.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

struct packet {
	struct packet *next;
	long due, length;
	char bytes[];
};

static long now(void) {
	struct timespec t;
	clock_gettime(CLOCK_MONOTONIC, &t);
	return t.tv_sec * 1000000000 + t.tv_nsec;
}

int main(int argc, char **argv) {
	struct ifreq device = {.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_MULTI_QUEUE};
	if (argc != 3) return fputs("usage: delay DEVICE MICROSECONDS\n", stderr), 2;
	strncpy(device.ifr_name, argv[1], IFNAMSIZ - 1);
	int tun = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
	if (tun < 0 || ioctl(tun, TUNSETIFF, &device)) return perror(argv[1]), 1;
	prctl(PR_SET_TIMERSLACK, 1);
	long delay = 1000 * atol(argv[2]);
	static char buffer[1 << 16];
	for (struct packet *first = NULL, *last = NULL, *p;;) {
		long left = first ? first->due - now() : 1000000000;
		if (left > 0) ppoll(&(struct pollfd){tun, POLLIN}, 1, &(struct timespec){left / 1000000000, left % 1000000000}, NULL);
		for (long length, i = 0; i < 64 && (length = read(tun, buffer, sizeof buffer)) > 0; i++) {
			p = malloc(sizeof *p + length);
			*p = (struct packet){NULL, now() + delay, length};
			memcpy(p->bytes, buffer, length);
			last = first ? (last->next = p) : (first = p);
		}
		while ((p = first) && p->due <= now()) {
			if (write(tun, p->bytes, p->length) < 0) perror("write");
			first = p->next;
			free(p);
		}
	}
}
