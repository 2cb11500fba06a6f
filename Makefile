.PHONY: build packages tools emulator always demo test lint fuse check fuzz model sim torture hosts cases quick-cases generate clean

# Paddock is one static binary. The race detector needs cgo, so only this build turns it off.
build:
	CGO_ENABLED=0 go build -trimpath -o bin/paddock ./cmd/paddock

# A package takes its version from the commit.
packages: export GOFLAGS += -buildvcs=true
packages: build
	deploy/packages/build

demo: build
	@examples/demo/run

include .ci/checks.mk

# prepare TARGETS: lints and builds, all at once, and forgets the logs of the last run.
prepare = rm -rf out/logs && $(MAKE) --no-print-directory --jobs lint bin/paddock-race $(TEST_PROGRAMS) $(1)

# tortures TARGETS: makes them with four cores for each.
tortures = $(MAKE) --no-print-directory --keep-going --jobs $$((($$(nproc) + 3) / 4)) BUILT=1 $(1)

# The linters, and every test in Go.
test: tools fuse
	@$(call prepare)
	@.ci/lanes "$(REAL_TESTS)" "$(VIRTUAL_TESTS)"
	@$(call tortures,$(TORTURE_TESTS))

# Those, and the longer checks.
check: tools emulator fuse
	@$(call prepare,build bin/sim.test bin/linux-6.1.deb)
	@.ci/lanes "$(REAL_CHECKS) $(REAL_TESTS) $(QUICK_CASES)" "$(VIRTUAL_CHECKS)"
	@$(call tortures,torture $(TORTURE_TESTS))

sim: $(SIMULATIONS)
fuzz: $(FUZZERS)
quick-cases: tools fuse $(QUICK_CASES)

emulator:
	@.ci/needs qemu-system-x86_64:qemu-system-x86 busybox:busybox-static cpio:cpio depmod:kmod mkfs.ext4:e2fsprogs xz:xz-utils

tools:
	@.ci/needs cc:build-essential fio:fio git:git rsync:rsync setfacl:acl getfattr:attr sqlite3:sqlite3 promtool:prometheus spin:spin \
		ip:iproute2 nft:nftables python3:python3 strace:strace

fuse:
	@[ "$$(id -u)" = 0 ] || { echo 'Only root can make a mount: run this with sudo'; exit 1; }
	@[ -c /dev/fuse ] || { echo 'FUSE is missing: run "modprobe fuse", or give the container --device /dev/fuse'; exit 1; }
	@[ -c /dev/loop-control ] || { echo 'Loop devices are missing: run "modprobe loop", or give the container the /dev of its host'; exit 1; }

hosts: tools fuse build
	examples/hosts/run

# The scripts that have shown bugs. Many provoke a race or watch the clock, so check runs only those in cases/quick.
JOBS ?= 5
# The releases that upgrades are tried from.
LEVEL1 = bin/paddock-b081fdbd
RECENT = bin/paddock-0d7faa3 bin/paddock-a6239e2 bin/paddock-c6f651d
LAST = bin/paddock-7e310c6
OLD = bin/paddock-abd52b1
OLDER = bin/paddock-f7c9a75
cases: fuse build $(LEVEL1) $(RECENT) $(LAST) $(OLD) $(OLDER)
	LEVEL1=$(CURDIR)/$(LEVEL1) RECENT="$(abspath $(RECENT))" LAST=$(CURDIR)/$(LAST) OLD=$(CURDIR)/$(OLD) OLDER=$(CURDIR)/$(OLDER) JOBS=$(JOBS) cases/check bin/paddock $(CASES)

bin/paddock-%:
	source=$$(mktemp -d) && git archive $* | tar -x -C $$source && \
		CGO_ENABLED=0 go -C $$source build -trimpath -o $(CURDIR)/$@ ./cmd/paddock && rm -r $$source

generate:
	go generate ./...

clean:
	rm -rf --one-file-system bin out
