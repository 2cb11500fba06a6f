package api

import "github.com/paddockfs/paddock"

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:vartuple XattrRequest XattrReply XattrNames SetXattrRequest

// These calls go to the leader of the inode's partition. A missing attribute gives ENODATA.
var (
	GetXattr   = fileMethod[XattrRequest, XattrReply](440, "GetXattr")
	ListXattrs = fileMethod[XattrRequest, XattrNames](441, "ListXattrs")
	SetXattr   = fileMethod[SetXattrRequest, Attr](442, "SetXattr")
)

// An XattrRequest asks for an extended attribute. ListXattrs ignores its Name.
type XattrRequest struct {
	Inode  paddock.Inode
	Name   string
	Caller Caller
}

// An XattrReply has its value.
type XattrReply struct{ Value []byte }

// XattrNames are the attributes that the caller may know of.
type XattrNames struct{ Names []string }

// A SetXattrRequest is setxattr(2), or removexattr(2) if Remove is set.
type SetXattrRequest struct {
	Change
	Inode  paddock.Inode
	Name   string
	Value  []byte
	Flags  uint32
	Remove bool
}
