package host

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/speed"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple loadNotice

var tellLoad = wire.Method[loadNotice, wire.Empty]{ID: 170, Name: "host.TellLoad", Roles: paddock.RoleServer}

// A loadNotice is what each server tells the others once a second. It is a hint: nothing is safe because of it.
type loadNotice struct {
	From  uint16
	Speed speed.Reading
	// Load is the sum of the loads of the partitions that it leads.
	Load float64
}
