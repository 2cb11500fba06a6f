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
