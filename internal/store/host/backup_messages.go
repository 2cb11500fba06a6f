package host

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:limit arrays:2097152
//msgp:vartuple BackupRequest BackupPart Manifest BlockPart sampleRequest sampleReply Row
//msgp:replace paddock.Partition with:uint16

// The calls by which the control partition's leader looks after a server's part of a backup. All are safe to repeat.
var (
	DescribeBackup = wire.Method[BackupRequest, BackupPart]{ID: 150, Name: "host.DescribeBackup", Roles: paddock.RoleServer}
	SealBackup     = wire.Method[Manifest, wire.Empty]{ID: 151, Name: "host.SealBackup", Roles: paddock.RoleServer}
	RemoveBackup   = wire.Method[BackupRequest, wire.Empty]{ID: 152, Name: "host.RemoveBackup", Roles: paddock.RoleServer}
)

// checkBackup fails unless all of the server's part can be read.
var checkBackup = wire.Method[BackupRequest, wire.Empty]{ID: 153, Name: "host.CheckBackup", Roles: paddock.RoleAdmin}

// sampleCopy reads a copy of a partition that need have no leader.
var sampleCopy = wire.Method[sampleRequest, sampleReply]{ID: 154, Name: "host.SampleCopy", Roles: paddock.RoleAdmin}

// A sampleRequest asks for rows from all over a range: all of them, or Count at least. With no Backup they are the store's own.
type sampleRequest struct {
	Backup    uint64
	Partition paddock.Partition
	From, To  string
	Count     int
}

type sampleReply struct{ Rows []Row }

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
	Roster Roster
	// Holders names, for each partition, the servers that have saved it.
	Holders [][]string
	// Format is that of the saved rows. Format 2 has neither this field nor those below.
	Format int
	Blocks []BlockPart
	// Needs are sets of indexes into Blocks. The backup has all its data if it has one part of each set.
	Needs [][]int
}

// A BlockPart is a block server whose disk was pinned.
type BlockPart struct {
	Name, Addr string
	// Sums are those of a block.PinSample.
	Sums []uint32
}
