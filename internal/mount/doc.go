// Package mount turns the kernel's FUSE requests into client calls.
//
// The kernel checks permissions, and the servers check them again. It holds no dirty data but that of memory maps.
// Each request is one method of filesystem, in op_names.go, op_dirs.go or another
// file whose name begins with op_. It begins a request (request.go), calls the client, and ends with an errno.
// write_ordering.go publishes a file before a rename or a link gives it a name.
// mount.go serves them, and package mountpoint clears what an earlier mount has left. needs.go refuses a mount that lacks root's powers.
// export.go finds files by their handles, and listings.go keeps new names out of listings that are under way.
// fence_rejoin.go carries "paddock rejoin" to the mount's process, and fence_takers.go remembers who holds locks for the next mount. fence_heirs.go finds who shares them.
// slow.go gives "paddock slow" the slowest recent calls, and metrics.go has the metrics of the kernel's requests.
//
// The other files work around the kernel, which takes itself for the only one that changes
// the filesystem, and says little of why it asks. Each holds one mechanism, with its reasons.
//
// # A request does not say who wants it, or what for
//
// Package proc reads that in /proc, for these and for several below. admission.go refuses the callers that are not there.
//
//	write_calls.go      where a write(2) ends, so that it is published whole
//	write_paged.go      whether one through the pages was killed before its end, and what the rest was
//	write_synced.go     how one that must be synced is published before any of it is answered
//	write_unseen.go     whether one by io_uring, io_submit(2) or a 32-bit program may have been cut short
//	write_registered.go whether it is to a file that has no descriptor, and so no close
//	write_killed.go     where the offset belongs after a call whose caller was killed
//	write_copies.go     where a sendfile(2) or a copy_file_range(2) ends
//	write_appends.go    whether it is an append
//	write_rollbacks.go  whether a truncation is a program's, or the kernel's own after a failed write
//	write_starts.go     which of the kernel's sizes its call may have gone by
//	signals.go          whether an interrupt is meant to stop the caller
//	perm_setuid.go      whether its caller may leave a file setuid
//	perm_gateway.go     whether it is from an NFS server that reads no ACL
//	perm_squash.go      whether it is for an access(2) that a squashed root must be refused
//
// # The kernel decides things from the names that it holds
//
// Package dentry records what it holds where, the last look-ups of each thread, the names that are leased, and the directories whose attributes are lent.
// A directory goes by an alias, so that it can be given another. These files act on those records:
//
//	name_relocate.go    the helper threads that move a name, for the next four
//	name_moves.go       a directory keeps its node when another mount moves it, and no call fails for that
//	name_guides.go      it is brought to its place before a process that works in it goes to ".."
//	name_submounts.go   what is mounted beneath a directory stays, though the kernel detaches it when a look-up fails
//	name_covers.go      the same, for what is mounted on a file; name_covers_readonly.go serves read-only mounts
//	name_pins.go        the same, while this mount renames the directory
//	name_departures.go  the checks of its old name that come too late for that
//	name_sources.go     which look-up is of a rename's target, where a trail cannot say
//	perm_acls.go        it keeps no ACL beyond a grant
//	perm_modes.go       it has taken in a changed mode before it judges a call
//	name_deferred.go    a look-up before an exclusive create, an unlink or a rename is left to that change
//	name_found.go       the attributes that a look-up has fetched serve the rest of its system call
//	name_creates.go     a create that finds its name taken leaves the checks to it
//	name_busy.go        a check of a busy directory's permissions needs no server
//	name_steps.go       lends the attributes of still directories, and stands in for the steps that are then not heard
//	name_leases.go      gives names their timeouts, and ends them
//	name_holds.go       the files that it holds without an open, which must outlast their names
//	name_twins.go       a rename's target is hidden or given a second node, so that the kernel does not answer from two moments
//	name_retries.go     the kernel tries a call only twice, so the second try must not end in ESTALE
//	name_copies.go      a move between two binds is a copy, which must not put an incomplete file in a good one's place
//	name_links.go       link(2) is not refused unasked, nor because its source has just been replaced
//
// # The kernel keeps pages and sizes, and uses them without asking
//
// Package vfs keeps those true, under file delegations. These files serve it:
//
//	page_kernel.go      what it does to the kernel
//	page_guard.go       what package guard must drop, and when
//	page_writebacks.go  a write-back that waits for the servers holds no page beyond its delegation
//	page_bound.go       the mount holds no more than that can drop in time
//	visitors.go         our own threads open a file to drop its pages, stat it to set its size, or take its lock
//	routes.go           how they get to it without a lock that a program may hold
//	attempts.go         how such a thread is given up on, if it needs a lock that the request's caller holds
//	page_futexes.go     waking those who wait in a shared map
//	page_longreads.go   one state for a read of many requests
//	page_storedreads.go its caller's memory has all of it before any is answered
//	page_ringreads.go   the same for one whose call cannot be seen, which ends early if its bytes are overwritten
//	page_cachedreads.go the same for a read through the page cache, which changes wait for
//	page_inputs.go      files that lie still are read through the page cache, and stay there
//	page_splices.go     the same for a sendfile(2), which ends early if its source changes
//	page_followed.go    the sizes of files that are open for reading and have no delegation
//	page_stores.go      what has been stored to maps is fetched before a rename, a syncfs or a stop
//	page_targets.go     a read into a memory map is not lost when that map's pages are dropped
//	page_evictions.go   where the mount does not serve such a read, its pages are reclaimed and not dropped
//	page_senders.go     the same where another process writes into the map
//	page_storers.go     which processes may store to a map
//	generations.go      a file whose lock was lost gets a new inode, so that the old holder shares no pages
//	syncfs_errors.go    every syncfs(2) that is under way hears of a failure
//
// # Rules for a new request
//
//   - The attributes of a file that may have bytes pass through tell, stat or change before they go into a reply.
//   - A reply that puts an inode at a name is made by fillEntry, so that dentry.Nodes hears of it.
//   - A node id becomes an inode only through dentry.Nodes.Inode.
//   - A request that holds a kernel lock on a file or a directory never waits for a visitor to find its file without a deadline.
//   - A request that changes anything ends with endChange, and never says EINTR.
package mount
