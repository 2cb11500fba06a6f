// splice-through: splices its input to its output and exits, as pv(1) does. It leaves the close to its exit.
#include <fcntl.h>
#include <unistd.h>

int main(void) {
	ssize_t moved;
	while ((moved = splice(0, NULL, 1, NULL, 1 << 20, 0)) > 0) {}
	return moved < 0;
}
