package namespace

import (
	"math"
	"slices"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// A mount that is killed or cut off cannot say which files lost writes. So a file has an intent of each epoch that is writing it.
// A good close or sync removes that (client/intent.go). A loss that the mount reports, or the epoch's fence, leaves a broken intent instead.
// The file is then incomplete, and each directory above it lists it. intent_names.go has what that means for a rename or a link.

const (
	// maxBrokenIntents bounds those in one file's record. The oldest are then merged into one that no mount can revise.
	maxBrokenIntents = 32
	// incompletePerStep bounds the listed files that one transaction reads or forgets.
	incompletePerStep = 64
	// rowBytes is about what a transaction holds to read a directory's record, or to list a file there.
	rowBytes = 64
	// unknownVersion is that of an intent from before format 6. No file has it, so the intent is refused one name.
	unknownVersion = math.MaxUint64
)

// SetIntent begins or ends the caller's writing of a file, or records its loss.
func (c *Call) SetIntent(r *api.SetIntentRequest) error {
	file, err := loadFile(c.Tx, r.Inode)
	if err != nil {
		c.Tx.Delete(schema.IntentKey(r.ID.Epoch, r.Inode))
		return nil // a file that has gone takes no name
	}
	if c.Squashed && (r.Writing || r.Loss != nil) {
		if err := access.WriteSquashed(file.attr()); err != nil {
			return err
		}
	}
	if r.Loss == nil {
		if was := file.setWriting(c.Tx, r.ID.Epoch, r.Writing); was || r.Within == 0 {
			file.boundWriting(r.ID.Epoch) // a bound never narrows, so the order of two requests does not matter
		} else {
			file.boundWriting(r.ID.Epoch, schema.Span{To: min(r.Within, maxFileBytes)})
		}
	} else {
		loss := *r.Loss
		if loss.Epoch = r.ID.Epoch; loss.Number == 0 || loss.Version > file.Version || loss.State != schema.Lost && loss.State != schema.Unfinished ||
			len(loss.Missing) > schema.MaxMissing {
			return syscall.EINVAL
		}
		// A mount knows no version whose answer it has missed. Its Writing intent does, and a revision keeps what the first report found.
		for _, writing := range file.writingIntents() {
			if r.Writing && writing.Epoch == loss.Epoch && writing.Version != unknownVersion {
				loss.Version = max(loss.Version, writing.Version)
			}
		}
		if earlier, had := file.removeIntent(loss.Epoch, loss.Number); had && !r.Writing {
			loss.Version, loss.Missing = max(loss.Version, earlier.Version), earlier.Missing
		} else if r.Writing && loss.Version >= file.EmptiedAt {
			loss.Version = file.Version // the changes since then may have come before the lost writes
		} else if r.Late && file.EmptiedAt <= loss.Version && loss.Version < file.Version {
			if holes := file.holesIn(c.Tx, loss.Missing); len(holes) > 0 { // a rerun may have written all the rest
				loss.Version, loss.Missing = file.Version, holes
			}
		}
		file.addBroken(ancestryIn(c.Tx), loss)
	}
	file.save(c.Tx)
	return nil
}

// FinishWriting ends the caller's writing of files in partition p, beside another change there. If their records are large, it takes steps of its own first.
func (c *Call) FinishWriting(p paddock.Partition, files []paddock.Inode) error {
	bytes := 0
	for i, id := range files {
		if i >= api.MaxFinished || id.Partition() != p {
			return syscall.EINVAL
		}
		file, err := loadFile(c.Tx, id)
		if err != nil {
			c.Tx.Delete(schema.IntentKey(c.Epoch, id))
		} else if file.setWriting(c.Tx, c.Epoch, false) {
			file.save(c.Tx)
			bytes += file.Msgsize()
		}
		if bytes > kv.BatchBytes {
			return ErrUnfinished
		}
	}
	return nil
}

// BreakIntents returns the step for the rows of schema.IntentsOf an epoch that has been fenced.
// Beyond each file's record and its directories' it reads nothing, so the fences of many epochs do not conflict.
func BreakIntents(tx kv.Tx) kv.Step[kv.Key] {
	dirs := ancestryIn(tx)
	return func(row kv.Key) (bytes int) {
		tx.Delete(row)
		file, err := loadFile(tx, schema.Number[paddock.Inode](row, 1))
		if err != nil {
			return rowBytes
		}
		listings := file.breakIntent(dirs, schema.Number[paddock.Epoch](row, 0))
		return 2*file.Msgsize() + listings*rowBytes // a snapshot keeps the old record
	}
}

// BreakIntent is that step for one row.
func BreakIntent(tx kv.Tx, row kv.Key) { BreakIntents(tx)(row) }

func (n node) breakIntent(dirs ancestry, fenced paddock.Epoch) (listings int) {
	if intent, had := n.removeIntent(fenced, 0); had && n.counts(intent) {
		if intent.State = schema.Unfinished; intent.Version < n.EmptiedAt {
			intent.Version, intent.Lasting = n.EmptiedAt, false // as before the fence, it counts only while the file stays empty
		} else if intent.Version != unknownVersion {
			intent.Version = n.Version // the epoch may have taken writes after any other's
		}
		listings = n.addBroken(dirs, intent)
		n.save(dirs.tx)
	}
	return listings
}

// addBroken also lists the file in the directories above it, and returns how many those are.
func (n node) addBroken(dirs ancestry, intent schema.Intent) (listings int) {
	if !n.counts(intent) {
		return 0
	}
	writing, broken := n.writingIntents(), n.brokenIntents()
	if len(broken) >= maxBrokenIntents {
		a, b := broken[0], broken[1]
		broken = slices.Replace(broken, 0, 2, schema.Intent{State: min(a.State, b.State), Version: max(a.Version, b.Version), NoRoom: b.NoRoom, Lasting: a.Lasting || b.Lasting})
	}
	n.setIntents(slices.Concat(writing, broken, []schema.Intent{intent}))
	for dir := range dirs.above(n) {
		if dir != paddock.Root {
			dirs.tx.Put(schema.IncompleteKey(dir, n.id), kv.CounterValue(1))
			listings++
		}
	}
	return listings
}

// incompleteBeneath looks at the first files that a directory lists. It returns those that still bar its rename, and forgets the others.
func (c *Call) incompleteBeneath(dir paddock.Inode) (files []node, more bool) {
	rows, dirs := kv.ScanKeys(c.Tx, schema.IncompleteFiles.Of(dir), incompletePerStep), ancestryIn(c.Tx)
	var records []kv.Key
	for _, row := range rows {
		records = append(records, schema.InodeKey(schema.Number[paddock.Inode](row, 1)))
	}
	kv.Prefetch(c.Tx, records)
	for _, row := range rows {
		if file, bars := listedAt(c.Tx, row); bars && dirs.isBeneath(file, dir) {
			files = append(files, file)
		} else {
			c.Tx.Delete(row)
		}
	}
	return files, len(rows) == incompletePerStep
}

// listedAt returns the file of a row of schema.IncompleteFiles, and whether that still bars the rename of the directories above it.
func listedAt(tx kv.Tx, row kv.Key) (_ node, bars bool) {
	file, err := loadFile(tx, schema.Number[paddock.Inode](row, 1))
	return file, err == nil && slices.ContainsFunc(file.brokenIntents(), isUnrefused)
}

// ForgetComplete returns the step that drops the rows of schema.IncompleteFiles which bar nothing, since a directory may never be renamed.
func ForgetComplete(tx kv.Tx) kv.Step[kv.Key] {
	return func(row kv.Key) (bytes int) {
		if _, bars := listedAt(tx, row); !bars {
			tx.Delete(row)
		}
		return 32 * rowBytes // as each read may take a round trip, a batch is kept short
	}
}

func isUnrefused(intent schema.Intent) bool { return intent.State != schema.Refused }

// forgetIncomplete takes one step in dropping a directory's list, and reports whether that is gone.
func (n node) forgetIncomplete(tx kv.Tx) (done bool) {
	rows := kv.ScanKeys(tx, schema.IncompleteFiles.Of(n.id), incompletePerStep)
	for _, row := range rows {
		tx.Delete(row)
	}
	return len(rows) < incompletePerStep
}

// setWriting leaves it to the caller to save the record.
func (n node) setWriting(tx kv.Tx, epoch paddock.Epoch, is bool) (was bool) {
	earlier, was := n.removeIntent(epoch, 0)
	if is {
		n.setIntents(append(n.intents(), schema.Intent{Epoch: epoch, State: schema.Writing, Version: n.Version, Lasting: true, Missing: earlier.Missing}))
	}
	if key := schema.IntentKey(epoch, n.id); is && !was {
		tx.Put(key, kv.CounterValue(1))
	} else if was && !is {
		tx.Delete(key)
	}
	return was
}

// boundWriting says where the epoch may hold unpublished writes. With no spans that is anywhere.
func (n node) boundWriting(epoch paddock.Epoch, spans ...schema.Span) {
	intents := n.intents()
	for i, intent := range intents {
		if intent.State == schema.Writing && intent.Epoch == epoch {
			intents[i].Missing = spans
		}
	}
	n.setIntents(intents)
}

// forgetBrokenIntents is for a file that is being emptied. A mount that is writing it does not hear of that, so its intent stays.
func (n node) forgetBrokenIntents() {
	n.setIntents(slices.DeleteFunc(n.writingIntents(), func(intent schema.Intent) bool { return intent.Version == unknownVersion }))
}

// counts reports whether the file, as it is now, may lack bytes of the intent's.
// One that another epoch has emptied and written afresh does not: it is whole if this epoch's writes are taken to have come first.
func (n node) counts(intent schema.Intent) bool {
	return intent.Version == n.Version || intent.Lasting && n.EmptiedAt <= intent.Version ||
		intent.State == schema.Writing && n.EmptiedAt == n.Version
}

// mayLackBytes needs Intents. It leaves out those whose bytes have been replaced.
func (n node) mayLackBytes() bool {
	return slices.ContainsFunc(n.Intents.List, func(intent schema.Intent) bool { return intent.State == schema.Writing || intent.Version == n.Version })
}

// intents returns a list that the caller may change.
func (n node) intents() (intents []schema.Intent) {
	if n.Intents != nil {
		intents = slices.Clone(n.Intents.List)
	}
	if n.OldWriter != 0 {
		for _, epoch := range slices.Concat([]paddock.Epoch{n.OldWriter}, n.OldLaterWriters) {
			intents = append(intents, schema.Intent{Epoch: epoch, State: schema.Writing, Version: unknownVersion, Lasting: true})
		}
	}
	return intents
}

func (n node) writingIntents() []schema.Intent {
	return slices.DeleteFunc(n.intents(), func(intent schema.Intent) bool { return intent.State != schema.Writing })
}

// brokenIntents leaves out those that no longer count.
func (n node) brokenIntents() []schema.Intent {
	return slices.DeleteFunc(n.intents(), func(intent schema.Intent) bool { return intent.State == schema.Writing || !n.counts(intent) })
}

func (n node) setIntents(intents []schema.Intent) {
	if n.Intents, n.OldWriter, n.OldLaterWriters = nil, 0, nil; len(intents) > 0 {
		n.Intents = &schema.Intents{List: intents}
	}
}

// removeIntent removes the epoch's loss of that number, or for 0 the intent that says it is writing.
func (n node) removeIntent(epoch paddock.Epoch, number uint64) (_ schema.Intent, had bool) {
	intents := n.intents()
	at := slices.IndexFunc(intents, func(intent schema.Intent) bool {
		return intent.Epoch == epoch && intent.Number == number && (intent.State == schema.Writing) == (number == 0)
	})
	if at < 0 {
		return schema.Intent{}, false
	}
	intent := intents[at]
	n.setIntents(slices.Delete(intents, at, at+1))
	return intent, true
}
