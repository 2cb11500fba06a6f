// Package dentry records what the kernel holds of the mount's names. It makes no system call and asks no server.
//
//	nodes.go     which node id each directory has, and at which name
//	names.go     what is at each name
//	top.go       the node at the mount point
//	lobby.go     the hidden directory in which nodes wait between two names
//	trails.go    each thread's last look-ups, which show a rename
//	leases.go    the names that the kernel may use without a request
//	dirloans.go  the directories whose attributes the kernel may use without a request
//
// The files of package mount whose names begin with name_ decide what to do about it.
package dentry
