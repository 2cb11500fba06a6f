package traffic

import (
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:vartuple WatchRequest Report Mount Directory PathsRequest PathsReply

var (
	// Watch has any server count what it is asked for a while, and report.
	Watch = wire.Method[WatchRequest, Report]{ID: 1200, Name: "traffic.Watch", Roles: paddock.RoleAdmin}
	// Paths has any metadata server name some inodes.
	Paths = wire.Method[PathsRequest, PathsReply]{ID: 1201, Name: "traffic.Paths", Roles: paddock.RoleAdmin}
)

// A WatchRequest says for how long to count.
type WatchRequest struct{ For time.Duration }

// A Report is what one or more servers were asked. Each list has the busiest first.
type Report struct {
	Mounts      []Mount
	Directories []Directory
}

// A Mount is what one caller asked. Look-ups that it answered from its cache are not seen.
type Mount struct {
	Name                    string
	Reads, Changes          uint64
	ReadBytes, WrittenBytes uint64
}

// A Directory is what was asked about the names in one directory.
type Directory struct {
	Inode          paddock.Inode
	Reads, Changes uint64
}

// A PathsRequest lists inodes.
type PathsRequest struct{ Inodes []paddock.Inode }

// A PathsReply has a path for each. One that does not lead up to the root begins with an inode's number.
type PathsReply struct{ Paths []string }
