# The steps of "make test" and "make check". Each is a target that can be made by itself, such as
# "make real/internal/mount/TestTwoMounts", "make race/internal/store", "make sim/rebuilds" or "make fuzz/internal/block/FuzzJournal".
#
# They run in two lanes, on separate cores: see .ci/lanes. Within a lane, the longest steps come first.
STEP = @.ci/step $@

# packages_with TEXT: the directories whose tests have that text.
packages_with = $(patsubst ./%/,%,$(sort $(dir $(shell grep -rl --include='*_test.go' '$(1)' .))))
# functions PATTERN,DIRECTORIES: each function of their tests whose name matches, as DIRECTORY/NAME.
functions = $(shell grep -oP '^func \K$(1)(?=\(\w+ \*testing\.[TF]\))' $(addsuffix /*_test.go,$(2)) /dev/null | sed 's|/[^/]*:|/|')

PACKAGES := $(patsubst ./,.,$(call packages_with,^func ))
CLUSTERS := $(call packages_with,lab/clustertest)

# Real time. These steps run real processes, and judge them by real leases.

# A torture's load keeps four cores busy, so these wait until both lanes have ended.
TORTURE_TESTS := $(addprefix real/,$(call functions,Test\w*,internal/lab/torture))
CLUSTER_TESTS := $(call functions,(Test|Fuzz)\w*,$(filter-out internal/lab/torture,$(CLUSTERS)))
SLOWEST := $(foreach test,$(shell grep '^[a-z]' .ci/slowest),$(filter $(test),$(CLUSTER_TESTS)))
REAL_TESTS = $(addprefix real/,$(SLOWEST) $(filter-out $(SLOWEST),$(CLUSTER_TESTS)))
QUICK_CASES = $(addprefix case/,$(shell grep '^[a-z]' cases/quick))
KERNEL_CASES = $(addprefix linux-6.1/,$(shell grep '^[a-z]' cases/emulated))
REAL_CHECKS = $(KERNEL_CASES) apart/demo apart/hosts

# A new mount namespace copies the mounts of the old, and a copy keeps a mount alive. So no step makes one where another's can be copied.
APART = unshare --mount --net sh -c 'ip link set lo up && exec "$$@"' apart

TEST_PROGRAMS = $(CLUSTERS:%=bin/tests/%.test)
bin/tests/%.test: always
	$(STEP) go test -c -race -o $@ ./$*

bin/paddock-race: always
	$(STEP) go build -race -buildvcs=false -o $@ ./cmd/paddock

# The lanes are given BUILT=1, since all that their steps need has been built by then.
unless_built = $(if $(BUILT),,$(1))

real/%: $(call unless_built,bin/paddock-race $(TEST_PROGRAMS))
	$(STEP) $(APART) env -C $(*D) PADDOCK_UNDER_TEST=$(CURDIR)/bin/paddock-race \
		$(CURDIR)/bin/tests/$(*D).test -test.paniconexit0 -test.v -test.timeout 15m -test.run '^$(*F)$$'

case/%: $(call unless_built,build)
	$(STEP) cases/*/$* bin/paddock

apart/%: $(call unless_built,build)
	$(STEP) $(APART) examples/$*/run

# Debian 12 has Linux 6.1, where the mount takes other paths than on the latest kernels.
bin/linux-6.1.deb:
	$(STEP) .ci/fetch-kernel 6.1 $@

linux-6.1/%: $(call unless_built,build bin/linux-6.1.deb)
	$(STEP) env UP='--meta 1 --partitions 1' cases/on-kernel bin/linux-6.1.deb $* bin/paddock

# Virtual time, and whatever else no clock judges.

# Packages on virtual time run twice, since the race detector keeps them to one thread: see internal/lab/bubble.
HEAVIEST = internal/lab/sim/sabotage internal/lab/sim internal/client internal/store internal/meta/check
VIRTUAL_TESTS = $(addprefix race/,$(HEAVIEST) $(filter-out $(HEAVIEST) $(CLUSTERS),$(PACKAGES))) \
	$(addprefix plain/,$(call packages_with,bubble.Main))
SIMULATIONS = $(addprefix sim/,features fixed fresh replicas backups rebuilds healing compaction fences holds rollbacks sets margins crossing)
FUZZERS = $(addprefix fuzz/,$(call functions,Fuzz\w*,$(PACKAGES)))
VIRTUAL_CHECKS = $(HEAVIEST:%=race/%) fuzz/internal/block/FuzzJournal sim/features sim/fixed sim/fresh plain/internal/lab/sim race/internal/meta/arena \
	$(FUZZERS) $(SIMULATIONS) model $(VIRTUAL_TESTS)

# Some tests read files and run programs whose changes Go's cache of results cannot see; hence -count.
race/%:
	$(STEP) go test -race -count=1 -timeout 15m ./$*

plain/%:
	$(STEP) go test -count=1 -timeout 15m ./$*

model: tools
	$(STEP) model/check

bin/sim.test: always
	$(STEP) go test -c -o $@ ./internal/lab/sim

# Half of the general schedules are the same every time, and half are new. A failure leaves its log and history in out/sim.
SCHEDULES ?= 1000
SIM_FLAGS = -sim.mix $* -sim.count 250
sim/compaction: SIM_FLAGS = -sim.mix compaction -sim.seed 1 -sim.count 60
sim/margins: SIM_FLAGS = -sim.mix margins -sim.seed 1 -sim.count 60
sim/sets: SIM_FLAGS = -sim.mix sets -sim.seed 1 -sim.count 60
# In this seed three crossing moves miss their deadlines, in about one run of four.
sim/crossing: SIM_FLAGS = -sim.seed 517647331289716 -sim.count 1 -sim.repeat 20
sim/fixed: SIM_FLAGS = -sim.seed 1 -sim.count $$(($(SCHEDULES) / 2))
sim/fresh: SIM_FLAGS = -sim.seed 0 -sim.count $$(($(SCHEDULES) / 2))
sim/%: $(call unless_built,bin/sim.test)
	$(STEP) bin/sim.test -test.run Seeded -test.v $(SIM_FLAGS) -sim.out out/$@

# Each fuzzer gets a number of runs, about what it makes in 10 s on 32 idle cores. Given a time, Go before 1.27 fails
# at random as that time ends (golang/go#75804). Each starts from its seeds, since a cached corpus can slow it a hundredfold.
FUZZ_RUNS ?= 400000
FUZZ_RUNS_OF = FuzzAClientOutlastsGarbage=1500000 FuzzAServerOutlastsGarbage=900000 FuzzEveryDecoder=80000 FuzzParse=50000 \
	FuzzJournal=200000 FuzzAMountCannotStopTheServers=1500
fuzz/internal/block/FuzzJournal: export GOMAXPROCS = 8
fuzz/%:
	@rm -rf out/$@
	$(STEP) go test ./$(*D) -run '^$$' -fuzz '^$(*F)$$' -fuzzminimizetime 2s -test.fuzzcachedir $(CURDIR)/out/$@ \
		-fuzztime $(or $(patsubst $(*F)=%,%,$(filter $(*F)=%,$(FUZZ_RUNS_OF))),$(FUZZ_RUNS))x

# A run that finds something leaves its cluster's logs and its record in out/torture.
TORTURE_TIME ?= 1m
torture: fuse $(call unless_built,build)
	@rm -rf --one-file-system out/torture
	$(STEP) $(APART) bin/paddock torture --dir out/torture --duration $(TORTURE_TIME)
	@rm -rf --one-file-system out/torture

lint:
	$(STEP) .ci/lint

always:
