package namespace

import (
	"slices"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// An incomplete file must not be taken for a finished one. Until the lost bytes have been replaced (intent_missing.go):
//
//   - It never takes the place of another file.
//   - If it is known to lack bytes, and a writer may not have heard, neither it nor a directory above it takes any new name.
//
// In every other case one rename or link is refused, so that somebody hears. A dead task's log can then be put away.

// owesRefusal is the Cursor of a rename that has more incomplete files to go through before it fails.
const owesRefusal = 3

// A Notice is a refusal whose changes are to be committed all the same, so that it is given once.
type Notice struct{ Errno syscall.Errno }

func (n Notice) Error() string { return n.Errno.Error() }
func (n Notice) Unwrap() error { return n.Errno }

// A WritersError says that a rename or a link must wait to hear whether these writers of its file still live.
// For a directory it names none: those are the epochs that are writing beneath it.
type WritersError struct {
	Inode   paddock.Inode
	Writers []paddock.Epoch
}

func (WritersError) Error() string { return "the file's writers have yet to close it" }

// Heard has the answers to a call's WritersErrors.
type Heard struct {
	// Writers have lived since the call came, or been fenced.
	Writers []paddock.Epoch
	// Dirs have had no other writers beneath them since then.
	Dirs []paddock.Inode
}

// Writers says who is writing the files that a small directory names.
func (c *Call) Writers(r *api.WritersRequest) (*api.WritersReply, error) {
	rows := schema.Scan[schema.Entry](c.Tx, schema.Entries.Of(r.Dir), entriesPerReply)
	reply := &api.WritersReply{TooMany: len(rows) == entriesPerReply}
	for i := 0; i < len(rows) && !reply.TooMany; i++ {
		if entry := rows[i].Record; entry.Type == syscall.S_IFDIR {
			reply.Subdirectories = append(reply.Subdirectories, entry.Inode)
		} else if file, err := loadFile(c.Tx, entry.Inode); err == nil {
			for _, intent := range file.writingIntents() {
				reply.Epochs = append(reply.Epochs, intent.Epoch)
			}
		}
	}
	return reply, nil
}

// WritersBeneath returns those of the epochs that are writing a file of partition p that lies beneath dir. It reads nothing else of dir's tree.
func WritersBeneath(tx kv.Tx, p paddock.Partition, epochs []paddock.Epoch, dir paddock.Inode) (writers []paddock.Epoch) {
	dirs := ancestryIn(tx)
	for _, e := range epochs {
		writes := false
		kv.ScanAll(tx, schema.IntentsOf(p, e), func(row kv.Key, _ []byte) {
			if !writes {
				file, err := load(tx, schema.Number[paddock.Inode](row, 1))
				writes = err == nil && dirs.isBeneath(file, dir)
			}
		})
		if writes {
			writers = append(writers, e)
		}
	}
	return writers
}

// checkComplete is for nodes that are to get new names. Replaces says that those are the names of others.
// It must follow the checks of permission, since its refusal is recorded. It must come before EXDEV, EDQUOT and EMLINK, at which programs copy instead.
func (c *Call) checkComplete(replaces bool, nodes ...node) error {
	var refusal syscall.Errno
	if c.Cursor == owesRefusal {
		refusal = syscall.EIO
	}
	unfinished := false
	for _, n := range nodes {
		files, more := []node{n}, false
		if err := c.hearWriters(n); err != nil {
			return err
		}
		if n.IsDir() {
			files, more = c.incompleteBeneath(n.id)
		}
		for _, file := range files {
			errno, again := c.refuse(file, replaces && !n.IsDir())
			if again {
				return errno
			}
			if refusal = max(refusal, errno); n.IsDir() {
				c.Tx.Delete(schema.IncompleteKey(n.id, file.id)) // it bars nothing now
			}
		}
		unfinished = unfinished || more
	}
	switch {
	case unfinished && refusal != 0:
		c.Cursor = owesRefusal
		return ErrUnfinished
	case unfinished:
		return ErrUnfinished
	case refusal != 0:
		return Notice{refusal}
	}
	return nil
}

// checkReplacement fails if the file can replace no other, however often that is tried. It records no refusal, so it needs no permission.
func (c *Call) checkReplacement(file node) error {
	if err := c.hearWriters(file); err != nil {
		return err
	}
	for _, intent := range file.brokenIntents() {
		if intent.Version == file.Version {
			return refusalFor(intent)
		}
	}
	return nil
}

func refusalFor(intent schema.Intent) syscall.Errno {
	if intent.NoRoom {
		return syscall.ENOSPC
	}
	return syscall.EIO
}

// hearWriters fails unless each other epoch that is writing the file has lived since the call came, or has been fenced.
// Nothing lists a directory's writers before their fences, so the caller must look for those.
func (c *Call) hearWriters(file node) error {
	if file.IsDir() && c.Epoch != 0 && !slices.Contains(c.Heard.Dirs, file.id) {
		return WritersError{Inode: file.id}
	}
	var unheard []paddock.Epoch
	for _, intent := range file.writingIntents() {
		switch epoch := intent.Epoch; {
		case epoch == c.Epoch || !file.counts(intent):
		case StandingOf(c.Tx, file.id.Partition(), epoch).Fenced:
			file.breakIntent(ancestryIn(c.Tx), epoch) // the keeper of leases has yet to, or its fence was an earlier release's
		case !slices.Contains(c.Heard.Writers, epoch):
			unheard = append(unheard, epoch)
		}
	}
	if len(unheard) > 0 {
		return WritersError{file.id, unheard}
	}
	return nil
}

// refuse returns the error that the file's intents owe a new name, or 0. Unless a second try would get it again, it records the refusal.
func (c *Call) refuse(file node, replaces bool) (errno syscall.Errno, again bool) {
	intents := file.writingIntents()
	for _, intent := range file.brokenIntents() {
		its := refusalFor(intent)
		if intent.Version == file.Version && (replaces || intent.State == schema.Lost) {
			return its, true
		}
		if isUnrefused(intent) {
			errno, intent.State = its, schema.Refused
		}
		if intent.Version == file.Version {
			intents = append(intents, intent)
		}
	}
	if errno != 0 {
		file.setIntents(intents)
		file.save(c.Tx)
	}
	return errno, false
}
