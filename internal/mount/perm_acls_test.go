package mount_test

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

func TestACLs(t *testing.T) {
	for _, program := range []string{"setfacl", "rsync"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip("it needs " + program)
		}
	}
	runScenarios(t, map[string]scenario{
		"a descriptor shows a change at once":     aDescriptorShowsAChangedACLWithNoStat,
		"a stranger's descriptor shows the first": aStrangersDescriptorShowsAFirstACL,
		"copies keep them":                        copiesKeepACLs,
		"a change binds a kernel that has a loan": aChangedACLBindsAKernelThatHasALoan,
		"an open file shows a change":             anOpenFileShowsAChangedACL,
		"an NFS server is shown the crew":         anNFSServerIsShownTheCrewAsTheGroup,
	})
}

func copiesKeepACLs(t *testing.T, here, there string) {
	shell(t, `cd "$1"; mkdir show cp tar rsync
		setfacl -m g:3001:rwx,g::-,d:g:3001:rwx,d:g::-,d:o::- show
		mkdir show/shot; echo secret >show/shot/plate; mkfifo show/fifo; ln -s shot show/link
		setfacl -m u:1002:r show/shot/plate
		cp -a show cp; tar --acls -c show | tar --acls -xp -C tar; rsync -aAX show rsync
		cd "$2"; getfacl -n show/shot/plate | grep group:3001:rwx
		for copy in cp tar rsync; do diff <(getfacl -Rn show) <(cd $copy; getfacl -Rn show); done`, here, there)
}

// The kernel answers access(2) by itself. Each node has lain still for long enough to be lent when it is changed.
func aChangedACLBindsAKernelThatHasALoan(t *testing.T, here, there string) {
	shell(t, `cd "$1"; mkdir dir closed grows; touch file; setfacl -m u:1002:- closed`, there)
	reads := func(name string) error {
		return asStranger(func() error { return unix.Faccessat2(unix.AT_FDCWD, here+"/"+name, unix.R_OK, unix.AT_EACCESS) })
	}
	dir, grows := open(t, here, "dir", unix.O_PATH), open(t, here, "grows", unix.O_PATH)
	readsHeldDir := func() error {
		return asStranger(func() error { return unix.Faccessat2(int(dir.Fd()), ".", unix.R_OK, unix.AT_EACCESS) })
	}
	began := time.Now()
	clustertest.Eventually(t, "they have lain still", func() bool {
		must(t, errors.Join(reads("dir"), reads("file"), reads("grows"), readsHeldDir()))
		expectErrno(t, "closed", reads("closed"), syscall.EACCES)
		return time.Since(began) > 3*time.Second
	})
	shell(t, `cd "$1"; setfacl -m u:1002:- dir file; setfacl -b closed; mkdir grows/more`, there)
	expectErrno(t, "a directory's descriptor", readsHeldDir(), syscall.EACCES)
	expectErrno(t, "a directory", reads("dir"), syscall.EACCES)
	expectErrno(t, "a file", reads("file"), syscall.EACCES)
	must(t, reads("closed"))
	var grown unix.Stat_t
	must(t, unix.Fstat(int(grows.Fd()), &grown))
	if grown.Nlink != 3 {
		t.Errorf("a directory that has gained another has %d links", grown.Nlink)
	}
}

func anOpenFileShowsAChangedACL(t *testing.T, here, there string) {
	f := open(t, here, "f", os.O_CREATE|os.O_RDONLY)
	for _, want := range []error{nil, syscall.ENODATA} {
		_, err := f.Stat()
		must(t, err)
		shell(t, `cd "$1"; if [ "$(getfacl -s f)" ]; then setfacl -b f; else setfacl -m u:1002:r f; fi`, there)
		if _, err := unix.Fgetxattr(int(f.Fd()), "system.posix_acl_access", nil); err != want {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func aDescriptorShowsAChangedACLWithNoStat(t *testing.T, here, there string) {
	f := open(t, here, "f", os.O_CREATE|os.O_RDONLY)
	last := 0
	for _, change := range []string{"-b", "-mu:1002:r", "-mu:1003:r", "-xu:1002", "-b"} {
		shell(t, `setfacl "$1" "$2/f"`, change, there)
		size, _ := unix.Fgetxattr(int(f.Fd()), "system.posix_acl_access", nil)
		if size == last {
			t.Errorf("after setfacl %s the list still has %d bytes", change, size)
		}
		last = size
	}
}

func aStrangersDescriptorShowsAFirstACL(t *testing.T, here, there string) {
	shell(t, `cd "$1"; touch file; mkdir dir; chown 5:5 file dir`, there)
	for _, name := range []string{"file", "dir"} {
		f := open(t, here, name, os.O_RDONLY)
		shell(t, `setfacl -m u:7:- "$1/$2"`, there, name)
		if _, err := unix.Fgetxattr(int(f.Fd()), "system.posix_acl_access", nil); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
