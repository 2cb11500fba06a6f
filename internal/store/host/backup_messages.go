package host

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store/host/roster"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:limit arrays:2097152
//msgp:vartuple BackupRequest BackupPart Manifest scanRequest scanReply Row
//msgp:replace paddock.Partition with:uint16

// The calls by which the control partition's leader looks after a server's part of a backup. All are safe to repeat.
var (
	DescribeBackup = wire.Method[BackupRequest, BackupPart]{ID: 150, Name: "host.DescribeBackup", Roles: paddock.RoleServer}
	SealBackup     = wire.Method[Manifest, wire.Empty]{ID: 151, Name: "host.SealBackup", Roles: paddock.RoleServer}
	RemoveBackup   = wire.Method[BackupRequest, wire.Empty]{ID: 152, Name: "host.RemoveBackup", Roles: paddock.RoleServer}
)

// checkBackup fails unless all of the server's part can be read.
var checkBackup = wire.Method[BackupRequest, wire.Empty]{ID: 153, Name: "host.CheckBackup", Roles: paddock.RoleAdmin}

// scanCopy reads a page of a copy of a partition that need have no leader.
var scanCopy = wire.Method[scanRequest, scanReply]{ID: 154, Name: "host.ScanCopy", Roles: paddock.RoleAdmin}

// A scanRequest asks for the first rows of a range. With no Backup they are the store's own.
type scanRequest struct {
	Backup    uint64
	Partition paddock.Partition
	From, To  string
	// Frame and Skip are a disk.Bookmark, before which the backup has no row of the range.
	Frame, Skip int64
}

type scanReply struct {
	Rows []Row
	// Next asks for the rest. It is nil if there is none.
	Next *scanRequest
}

// A Row is one of a partition's.
type Row struct {
	Key   string
	Value []byte
}

// A BackupRequest names a backup.
type BackupRequest struct{ Backup uint64 }

// A BackupPart is what one server has of a backup.
type BackupPart struct {
	Saved []paddock.Partition
	// Saving says that more is being written, and Failure why something could not be.
	Saving  bool
	Failure string
	// Sealed says that it has the manifest.
	Sealed bool
	Bytes  uint64
	// Others are the other backups that it has some part of.
	Others []uint64
}

// A Manifest says where the parts of a backup are.
type Manifest struct {
	Backup uint64
	// Time is when the cut was taken, in nanoseconds since 1970. It is only shown.
	Time   int64
	Roster roster.Roster
	// Holders names, for each partition, the servers that have saved it.
	Holders [][]string
	// Format is that of the saved rows. Format 2 lacks this field, and format 3 has two more, which are ignored.
	Format int
}
