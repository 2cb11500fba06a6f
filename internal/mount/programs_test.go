package mount_test

import (
	"fmt"
	"os"
	"os/exec"
	"sync"
	"testing"

	"github.com/hanwen/go-fuse/v2/posixtest"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

func TestGoFusePosixSuite(t *testing.T) {
	c := clustertest.Start(t, "--mounts", "1", "--lease", "30s")
	// These run one at a time, since some count the descriptors of the process.
	for name, test := range posixtest.All {
		switch name {
		case "Tmpfile":
			continue // O_TMPFILE gives EOPNOTSUPP, as on NFS
		case "FcntlFlockLocksFile":
			continue // it wants a process to conflict with its own lock, which POSIX forbids
		}
		t.Run(name, func(t *testing.T) {
			must(t, os.Mkdir(c.Mount(1, name), 0o755))
			test(t, c.Mount(1, name))
		})
	}
}

func TestRealPrograms(t *testing.T) {
	for _, program := range []string{"fio", "git", "rsync", "sqlite3"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Fatalf("%s is missing; run \"apt-get install fio git rsync sqlite3\"", program)
		}
	}
	runScenarios(t, map[string]scenario{
		"fio verifies from another mount": fioVerifies,
		"git clones and checks":           gitClonesAndChecks,
		"tar keeps everything":            tarKeepsEverything,
		"rsync finds nothing to redo":     rsyncFindsNothingToRedo,
		"sqlite is written from two":      sqliteIsWrittenFromTwoMounts,
		"a program runs from the mount":   programRunsFromTheMount,
	})
}

// makeTree is a script that fills the directory $3 with one of everything.
const makeTree = `
	cd "$3"
	mkdir -p shots/{010,020}/{light,comp} empty
	for dir in shots/*/*; do
		for n in 0 1 700 70000; do head -c $n /dev/urandom >$dir/frame.$n; done
	done
	head -c 3000000 /dev/urandom >plate
	truncate -s 5M sparse && echo end >>sparse
	echo odd >"$(printf 'not \xff UTF-8')"
	ln plate plate.again
	ln -s shots/010 latest
	chmod 400 shots/010/comp/frame.1
	chmod 2750 shots/020
	touch -d '2001-02-03 04:05:06.789012345' shots/*/*/frame.700 shots/010
`

// The size is a multiple of every block size, or fio would find a file short and empty it.
func fioVerifies(t *testing.T, here, there string) {
	shell(t, `
		cd "$3"
		jobs="--size=3m --verify=crc32c --verify_fatal=1 --fallocate=none
			--name=stream --rw=write --bs=1m --ioengine=psync
			--name=scatter --rw=randwrite --bsrange=4k-64k --ioengine=psync
			--name=vectors --rw=write --bs=12k --ioengine=vsync --iodepth=32 --iodepth_batch=32
			--name=direct --rw=randwrite --bs=64k --ioengine=libaio --iodepth=8 --direct=1
			--name=mapped --rw=randwrite --bs=32k --ioengine=mmap --end_fsync=1"
		fio --directory="$1" --minimal $jobs
		fio --directory="$2" --verify_only --minimal $jobs`, here, there, t.TempDir())
}

func gitClonesAndChecks(t *testing.T, here, there string) {
	shell(t, makeTree+`
		export GIT_CONFIG_GLOBAL=/dev/null GIT_{AUTHOR,COMMITTER}_{NAME,EMAIL}=test
		git init -q -b main . && git add -A && git commit -qm first
		git rm -qr shots/020 && echo more >>sparse && git commit -qam second
		git clone -q --no-local . "$1/clone"
		cd "$2/clone"
		git checkout -q HEAD~ && test -f shots/020/comp/frame.1
		git checkout -q main && git gc -q
		cd "$1/clone"
		git fsck --full --strict
		test -z "$(git status --porcelain)"
		diff -r -x .git -x empty . "$3"`, here, there, t.TempDir())
}

func tarKeepsEverything(t *testing.T, here, there string) {
	shell(t, makeTree+`
		mkfifo pipe
		pack() { tar --format=posix --pax-option=delete=atime,delete=ctime,exthdr.name=x --sort=name -C "$1" -c .; }
		pack . >"$4/first.tar"
		tar -C "$1" -xpf "$4/first.tar"
		tar -C "$2" -df "$4/first.tar"
		pack "$2" | cmp - "$4/first.tar"`, here, there, t.TempDir(), t.TempDir())
}

func rsyncFindsNothingToRedo(t *testing.T, here, there string) {
	left := shell(t, makeTree+`
		rsync -aHS ./ "$1/"
		rm -r shots/020 && echo more >>plate
		rsync -aH --delete --inplace --no-whole-file ./ "$2/"
		rsync -aH "$1/" "$4/"
		rsync -aH --checksum --delete --dry-run --itemize-changes ./ "$4/"`, here, there, t.TempDir(), t.TempDir())
	if left != "" {
		t.Fatalf("the round trip changed:\n%s", left)
	}
}

func sqliteIsWrittenFromTwoMounts(t *testing.T, here, there string) {
	const transactions = 20
	shell(t, `sqlite3 "$1/db" 'create table total(n); insert into total values (0); create table log(n primary key, filler)'`, here)
	var writers sync.WaitGroup
	for _, dir := range []string{here, there} {
		writers.Go(func() {
			output, err := command(t, `
				for i in $(seq "$2"); do
					echo 'begin immediate; update total set n = n + 1; insert into log select n, randomblob(5000) from total; commit;'
				done | sqlite3 -bail -cmd '.timeout 240000' "$1/db"`, dir, fmt.Sprint(transactions)).CombinedOutput()
			if err != nil {
				t.Errorf("%v: %s", err, output)
			}
		})
	}
	writers.Wait()
	got := shell(t, `sqlite3 "$1/db" 'pragma journal_mode; pragma integrity_check; select n from total; select count(*) from log'`, there)
	if want := fmt.Sprintf("delete\nok\n%d\n%[1]d", 2*transactions); got != want {
		t.Fatalf("got %q, want %q", got, want)
	}
}

func programRunsFromTheMount(t *testing.T, here, there string) {
	got := shell(t, `
		cp "$(type -P echo)" "$1/program"
		"$2/program" first
		cp "$(type -P basename)" "$1/new" && mv "$1/new" "$1/program"
		"$2/program" /the/second
		chmod -x "$1/program"
		"$2/program" third 2>/dev/null || echo refused`, here, there)
	if want := "first\nsecond\nrefused"; got != want {
		t.Fatalf("got %q, want %q", got, want)
	}
}
