package schema

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:vartuple Backup

// A Backup describes the one that is open.
type Backup struct {
	// ID is random, or zero if none is open.
	ID uint64
	// Nonce tells a repeated request for it from a new one.
	Nonce int64
	// Time is when its cut was taken. It is only shown.
	Time int64
	// Servers each hold a part of it.
	Servers []string
	// Short is the most whole copies that any arena lacked at the cut.
	Short int
}

// BackupKey names the Backup.
func BackupKey() kv.Key { return Backups.key(paddock.Control, "") }
