package mount

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/mount/proc"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// Totals and quotas are reached as the trash is: a change by setting an attribute, and a question by an ioctl.
const (
	setQuotaAttribute = "system.paddock.quota"

	usageIoctl      = listTrashIoctl + 2
	listQuotasIoctl = listTrashIoctl + 3

	// maxListedPathBytes lets one quota fit in an ioctl, however deep it lies.
	maxListedPathBytes = 4096
)

func (fs *filesystem) setQuota(r *request, value []byte) error {
	var request api.SetQuotaRequest
	if _, err := request.UnmarshalMsg(value); err != nil {
		return syscall.EINVAL
	}
	request.Dir = r.inode
	return fs.client.SetQuota(r.ctx, r.unchecked(), request)
}

func (fs *filesystem) usage(r *request, given, into []byte) error {
	var request api.UsageRequest
	if _, err := request.UnmarshalMsg(given); err != nil {
		return syscall.EINVAL
	}
	request.Dir = r.inode
	reply, err := fs.client.Usage(r.ctx, r.unchecked(), request)
	if err != nil {
		return err
	}
	return answerIoctl(into, reply)
}

func (fs *filesystem) listQuotas(r *request, given, into []byte) error {
	var request api.ListQuotasRequest
	if _, err := request.UnmarshalMsg(given); err != nil {
		return syscall.EINVAL
	}
	request.Dir = r.inode
	reply, err := fs.client.ListQuotas(r.ctx, r.unchecked(), request)
	if err != nil {
		return err
	}
	for i, quota := range reply.Quotas {
		if excess := len(quota.Path) - maxListedPathBytes; excess > 0 {
			reply.Quotas[i].Path = "..." + quota.Path[excess:]
		}
	}
	for reply.Msgsize() > len(into) {
		reply.Quotas = reply.Quotas[:len(reply.Quotas)-1]
	}
	return answerIoctl(into, reply)
}

// lengthOf lets a quota weigh the whole of a long write at its first part.
func lengthOf(writer proc.Thread, call proc.Call, inode, offset uint64, appends bool) func() uint64 {
	return func() uint64 { return writer.VectoredWrite(call, inode, offset, appends).Length() }
}

// applyLimits turns the figures of the whole filesystem into those that hold for one inode.
func applyLimits(out *fuse.StatfsOut, limits *api.LimitsReply) {
	out.Files += limits.Inodes
	if bytes := limits.Bytes; bytes.Max > 0 {
		// What is free may be less than the quota leaves, and df(1) takes the rest for used. So only Bavail shows that.
		out.Blocks, out.Bfree = (bytes.Max+blockBytes-1)/blockBytes, bytes.Left()/blockBytes
		out.Bavail = min(out.Bavail, out.Bfree)
	}
	if files := limits.Files; files.Max > 0 {
		out.Files, out.Ffree = files.Max, files.Left()
	}
}

// Usage returns what lies beneath a directory on a mount of this machine.
func Usage(dir string, request api.UsageRequest) (*api.UsageReply, error) {
	reply := &api.UsageReply{}
	return reply, askDirectory(dir, usageIoctl, &request, reply)
}

// SetQuota changes the limits of such a directory.
func SetQuota(dir string, request api.SetQuotaRequest) error {
	return setAttribute(dir, setQuotaAttribute, &request)
}

// ListQuotas returns the quotas above, at and beneath such a directory.
func ListQuotas(dir string) (quotas []api.ListedQuota, _ error) {
	for request := (api.ListQuotasRequest{}); ; request.After = quotas[len(quotas)-1].Dir {
		var page api.ListQuotasReply
		if err := askDirectory(dir, listQuotasIoctl, &request, &page); err != nil || len(page.Quotas) == 0 {
			return quotas, err
		}
		quotas = append(quotas, page.Quotas...)
	}
}

func askDirectory(dir string, command uintptr, request, reply wire.Message) error {
	opened, err := openDirectory(dir, 0)
	if err != nil {
		return err
	}
	defer opened.Close()
	return askIoctl(opened, command, request, reply)
}
