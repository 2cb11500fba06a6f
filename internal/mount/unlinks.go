package mount

import (
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/api"
)

// Setting unlinkAttribute on a directory unlinks many names in it. See trash.go for why it is an attribute.
const unlinkAttribute = "system.paddock.unlink"

func (fs *filesystem) unlinkMany(r *request, value []byte) error {
	var request api.UnlinkManyRequest
	if _, err := request.UnmarshalMsg(value); err != nil {
		return syscall.EINVAL
	}
	return fs.client.UnlinkMany(r.ctx, r.caller, r.inode, request.Names)
}

// UnlinkMany sends an api.UnlinkManyRequest through an open directory. It fails with EOPNOTSUPP on another filesystem.
func UnlinkMany(dir int, names []string) error {
	value, err := (&api.UnlinkManyRequest{Names: names}).MarshalMsg(nil)
	if err != nil {
		return err
	}
	return unix.Fsetxattr(dir, unlinkAttribute, value, 0)
}

// CheckUnlinkMany fails unless the directory is on a Paddock mount that takes changes.
func CheckUnlinkMany(dir string) error {
	return setAttribute(dir, unlinkAttribute, &api.UnlinkManyRequest{})
}
