package access

import (
	"syscall"
	"testing"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/acl"
)

func TestAModeThatIsSentBackDropsNoRightUnseen(t *testing.T) {
	user := entry(acl.User, 2001, 6)
	alone, beside := acl.Encode(user, entry(acl.OwningGroup, 0, 0)), acl.Encode(user, entry(acl.OwningGroup, 0, 4))
	for _, c := range []struct {
		list              string
		mode, shown, sent uint32
		want              error
	}{
		{alone, 0o660, 0o660, 0o760, nil},
		{alone, 0o660, 0o660, 0o700, nil},
		{alone, 0o2660, 0o2600, 0o2700, syscall.EPERM},
		{beside, 0o660, 0o640, 0o740, syscall.EPERM},
		{beside, 0o660, 0o640, 0o760, nil},
		{beside, 0o660, 0o640, 0o600, nil},
	} {
		a := &api.Attr{Mode: c.mode, UID: 2000, GID: 100, ACL: c.list}
		if shown, _ := Folded(a); shown != c.shown || ChmodFolded(a, c.sent) != c.want {
			t.Errorf("%o shows as %o, and chmod %o gives %v", c.mode, shown, c.sent, ChmodFolded(a, c.sent))
		}
	}
}

func TestALinkForAnUnknownUserNeedsTheRightOfEachWriter(t *testing.T) {
	for _, c := range []struct {
		file, dir, dirOwner uint32
		want                error
	}{
		{0o600, 0o755, 2000, nil},
		{0o600, 0o755, 2001, syscall.EPERM},
		{0o660, 0o770, 2001, nil},
		{0o640, 0o770, 2000, syscall.EPERM},
		{0o660, 0o777, 0, syscall.EPERM},
	} {
		file := &api.Attr{Mode: syscall.S_IFREG | c.file, UID: 2000, GID: 100}
		if err := LinkFolded(file, &api.Attr{Mode: syscall.S_IFDIR | c.dir, UID: c.dirOwner, GID: 100}); err != c.want {
			t.Errorf("%o into %o of user %d gives %v", c.file, c.dir, c.dirOwner, err)
		}
	}
}

func TestNoChmodNarrowsTheMaskUnlessItShutsOutAllButTheOwner(t *testing.T) {
	a := &api.Attr{Mode: 0o660, UID: 2000, GID: 100, ACL: acl.Encode(entry(acl.User, 2001, 6), entry(acl.OwningGroup, 0, 4))}
	for sent, want := range map[uint32]error{0o600: nil, 0o770: nil, 0o640: syscall.EPERM, 0o644: syscall.EPERM, 0o444: syscall.EPERM,
		0o440: syscall.EPERM, 0o740: syscall.EPERM, 0o751: syscall.EPERM} {
		if err := ChmodFolded(a, sent); err != want {
			t.Errorf("chmod %o gives %v", sent, err)
		}
	}
}

func TestAMemberOfTheShownGroupCannotGrantTheRealOne(t *testing.T) {
	const file, dir = syscall.S_IFREG, syscall.S_IFDIR
	list := acl.Encode(entry(acl.OwningGroup, 0, 0), entry(acl.Group, 300, 7))
	for _, c := range []struct {
		mode, gid uint32
		want      error
	}{
		{file | 0o770, 400, syscall.EPERM},
		{file | 0o2660, 400, syscall.EPERM},
		{dir | 0o770, 400, syscall.EPERM},
		{dir | 0o2770, 400, nil},
		{file | 0o770, 300, nil},
	} {
		if err := ChmodFolded(&api.Attr{Mode: c.mode, UID: 2000, GID: c.gid, ACL: list}, 0o2770); err != c.want {
			t.Errorf("chmod 2770 of %o in group %d gives %v", c.mode, c.gid, err)
		}
	}
}
