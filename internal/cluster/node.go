package cluster

// The roles of nodes. Each is also the command that runs it.
const (
	RoleMeta  = "meta"
	RoleBlock = "block"
	RoleMount = "mount"
)

// A Node is one process of a cluster on one machine. Scripts rely on these fields.
type Node struct {
	Name string `json:"name"`
	Role string `json:"role"`
	// Argv runs the node in the foreground.
	Argv    []string `json:"argv"`
	Pidfile string   `json:"pidfile"`
	// Log is where Start sends the node's output.
	Log        string `json:"log"`
	Data       string `json:"data,omitempty"`
	Addr       string `json:"addr,omitempty"`
	Metrics    string `json:"metrics,omitempty"`
	Mountpoint string `json:"mountpoint,omitempty"`
}
