.PHONY: build packages tools demo test lint fuse check fuzz model sim torture hosts cases quick-cases generate clean

# Paddock is one static binary. The race detector needs cgo, so only this build turns it off.
build:
	CGO_ENABLED=0 go build -trimpath -o bin/paddock ./cmd/paddock

# A package takes its version from the commit.
packages: export GOFLAGS += -buildvcs=true
packages: build
	deploy/packages/build

demo: build
	@examples/demo/run

# Many tests run the program, whose changes Go's cache of results cannot see; hence -count.
# Those on virtual time run twice, since the race detector keeps them to one thread: see internal/lab/bubble.
# Packages that run real clusters judge them by real leases, so each has the machine to itself.
CLUSTERS = $(shell go list $(sort $(dir $(shell grep -rl --include='*_test.go' lab/clustertest ./cmd ./internal))))
test: tools fuse lint
	go test -race -count=1 -timeout 15m -p 1 $(CLUSTERS)
	go test -race -count=1 -timeout 15m $(filter-out $(CLUSTERS),$(shell go list ./...))
	go test -count=1 -timeout 15m $(dir $(shell grep -rl --include='*_test.go' bubble.Main ./internal))

lint:
	@unformatted=$$(gofmt -l .); [ -z "$$unformatted" ] || { echo "run gofmt -w on:" $$unformatted; exit 1; }
	go vet ./...
	go tool staticcheck ./...

tools:
	@.ci/needs cc:build-essential fio:fio git:git rsync:rsync setfacl:acl sqlite3:sqlite3 promtool:prometheus spin:spin \
		ip:iproute2 nft:nftables python3:python3 setfacl:acl strace:strace

fuse:
	@[ "$$(id -u)" = 0 ] || { echo 'Only root can make a mount: run this with sudo'; exit 1; }
	@[ -c /dev/fuse ] || { echo 'FUSE is missing: run "modprobe fuse", or give the container --device /dev/fuse'; exit 1; }
	@[ -c /dev/loop-control ] || { echo 'Loop devices are missing: run "modprobe loop", or give the container the /dev of its host'; exit 1; }

# The longer checks. .ci/run calls these after the tests.
check: demo hosts quick-cases model sim fuzz torture

# Each target gets a number of runs, and no less than it made in 10 s on 32 idle cores.
# Given a time, Go before 1.27 fails at random as that time ends (golang/go#75804).
# Each starts from its seeds, since a cached corpus can slow the fuzzer a hundredfold. On a slow machine an interrupt ends it, without that race.
FUZZ_LIMIT ?= 2m
FUZZ_RUNS ?= 400000
FUZZ_RUNS_OF = FuzzAClientOutlastsGarbage=1500000 FuzzAServerOutlastsGarbage=900000 FuzzEveryDecoder=80000 FuzzParse=50000 \
	FuzzJournal=200000 FuzzAMountCannotStopTheServers=1500
fuzz:
	@grep -r --include='*_test.go' -o '^func Fuzz[A-Za-z0-9]*' . | sed 's|/[^/]*:func | |' | while read -r package target; do \
		runs=$$(printf '%s\n' $(FUZZ_RUNS_OF) | sed -n "s/^$$target=//p"); \
		echo "$$package $$target"; \
		go test "$$package" -c -fuzz . -o bin/fuzz.test && rm -rf out/fuzz && \
		(cd "$$package" && timeout --foreground --signal INT --preserve-status $(FUZZ_LIMIT) $(CURDIR)/bin/fuzz.test -test.paniconexit0 -test.run '^$$' \
			-test.fuzz "^$$target\$$" -test.fuzztime "$${runs:-$(FUZZ_RUNS)}x" -test.fuzzminimizetime 2s -test.fuzzcachedir $(CURDIR)/out/fuzz) || exit 1; \
	done

model: tools
	model/check

# Half of the schedules are the same every time, and half are new. A failure leaves its log and history in out/sim.
SCHEDULES ?= 1000
sim:
	go test -c -o bin/sim.test ./internal/lab/sim
	for seed in 1 0; do \
		bin/sim.test -test.run Seeded -test.v -sim.seed $$seed -sim.count $$(($(SCHEDULES) / 2)) -sim.out out/sim || exit 1; \
	done
	for mix in rebuilds replicas fences rollbacks backups holds features; do \
		bin/sim.test -test.run Seeded -test.v -sim.mix $$mix -sim.count 250 -sim.out out/sim || exit 1; \
	done

# A run that finds something leaves its cluster's logs and its record in out/torture.
TORTURE_TIME ?= 1m
torture: fuse build
	rm -rf --one-file-system out/torture
	bin/paddock torture --dir out/torture --duration $(TORTURE_TIME)
	rm -rf --one-file-system out/torture

hosts: tools fuse build
	examples/hosts/run

# The scripts that have shown bugs. Many provoke a race or watch the clock, so check runs only those in cases/quick.
JOBS ?= 5
# The releases that upgrades are tried from.
RECENT = bin/paddock-0d7faa3 bin/paddock-a6239e2 bin/paddock-c6f651d
LAST = bin/paddock-7e310c6
OLD = bin/paddock-abd52b1
OLDER = bin/paddock-f7c9a75
cases: fuse build $(RECENT) $(LAST) $(OLD) $(OLDER)
	RECENT="$(abspath $(RECENT))" LAST=$(CURDIR)/$(LAST) OLD=$(CURDIR)/$(OLD) OLDER=$(CURDIR)/$(OLDER) JOBS=$(JOBS) cases/check bin/paddock $(CASES)

bin/paddock-%:
	source=$$(mktemp -d) && git archive $* | tar -x -C $$source && \
		CGO_ENABLED=0 go -C $$source build -trimpath -o $(CURDIR)/$@ ./cmd/paddock && rm -r $$source

quick-cases: tools fuse build
	JOBS=$(JOBS) cases/run-all bin/paddock $$(grep '^[a-z]' cases/quick)

generate:
	go generate ./...

clean:
	rm -rf --one-file-system bin out
