// delay DEVICE MICROSECONDS: gives each packet that is sent through a TUN device back to the kernel that much later.
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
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
	static char buffer[1 << 16];
	struct ifreq device = {.ifr_flags = IFF_TUN | IFF_NO_PI};
	struct pollfd tun = {open("/dev/net/tun", O_RDWR | O_NONBLOCK), POLLIN};
	if (argc != 3) return 2;
	strncpy(device.ifr_name, argv[1], IFNAMSIZ - 1);
	if (ioctl(tun.fd, TUNSETIFF, &device)) return 1;
	for (struct packet *first = 0, **last = &first, *p;;) {
		long left = first ? first->due - now() : 1000000;
		ppoll(&tun, 1, &(struct timespec){0, left > 0 ? left : 0}, 0);
		for (long length; (length = read(tun.fd, buffer, sizeof buffer)) > 0; last = &p->next) {
			*(*last = p = malloc(sizeof *p + length)) = (struct packet){0, now() + 1000 * atol(argv[2]), length};
			memcpy(p->bytes, buffer, length);
		}
		while ((p = first) && p->due <= now()) {
			if (write(tun.fd, p->bytes, p->length) < 0) return 1;
			if (!(first = p->next)) last = &first;
			free(p);
		}
	}
}
