package speed

import (
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Reading Delay

// Get asks a server for its latest reading.
var Get = wire.Method[wire.Empty, Reading]{ID: 1950, Name: "speed.Get", Roles: paddock.RoleAdmin}

// A Reading says what a server's machine has lately added to a call.
type Reading struct {
	// Stall is the wait for the process to run at all, as on a host that is busy with something else. Sync is the wait for its disk.
	Stall, Sync Delay
	// Busy is the greatest share of the machine's processors that the process has used in one of those seconds.
	Busy float64
	// Machine is the same for all processes under one running kernel, or zero if it is not known.
	Machine uint64
	// Quota is how many processors' time the process is allowed, or zero if it has no limit. Used is Busy as such a number.
	Quota, Used float64
}

// A Delay sums up the means of each of the last few seconds.
type Delay struct{ Median, Worst time.Duration }
