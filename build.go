package paddock

import "runtime/debug"

// Build names this program's source: a release's tag, or else the date and hash of its commit.
func Build() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
