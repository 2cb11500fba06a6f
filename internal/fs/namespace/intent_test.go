package namespace

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/tinylib/msgp/msgp"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/history"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// rename commits what a Notice has changed, as a server does.
func (tr *tree) rename(from, to string) (verdict error) {
	request := tr.renaming(from, to, 0)
	tr.must(try(tr, func(c *Call, r *api.RenameRequest) (_ struct{}, err error) {
		_, verdict = c.Rename(r)
		return
	}, request))
	return verdict
}

// oldLoss decodes a loss as formats 1 to 5 stored it.
func (tr *tree) oldLoss(version uint64, noRoom, lasting bool) *schema.Intents {
	stored := msgp.AppendArrayHeader(msgp.AppendArrayHeader(msgp.AppendArrayHeader(nil, 1), 1), 5)
	stored = msgp.AppendUint64(msgp.AppendUint64(msgp.AppendUint64(stored, 5), 1), version)
	intents := new(schema.Intents)
	_, err := intents.UnmarshalMsg(msgp.AppendBool(msgp.AppendBool(stored, noRoom), lasting))
	tr.must(err)
	return intents
}

func TestTheMarksOfEarlierFormatsMeanWhatTheyDid(t *testing.T) {
	for name, test := range map[string]struct {
		mark          func(*tree, *schema.Inode)
		first, second error
	}{
		"a fenced writer":          {func(_ *tree, n *schema.Inode) { n.OldWriter = 5 }, syscall.EIO, nil},
		"two fenced writers":       {func(_ *tree, n *schema.Inode) { n.OldWriter, n.OldLaterWriters = 5, []paddock.Epoch{6} }, syscall.EIO, nil},
		"a loss":                   {func(tr *tree, n *schema.Inode) { n.Intents = tr.oldLoss(0, false, false) }, syscall.EIO, syscall.EIO},
		"a loss for want of room":  {func(tr *tree, n *schema.Inode) { n.Intents = tr.oldLoss(0, true, false) }, syscall.ENOSPC, syscall.ENOSPC},
		"an earlier loss":          {func(tr *tree, n *schema.Inode) { n.Intents, n.Version = tr.oldLoss(0, false, false), 1 }, nil, nil},
		"an earlier, lasting loss": {func(tr *tree, n *schema.Inode) { n.Intents, n.Version = tr.oldLoss(0, false, true), 1 }, syscall.EIO, nil},
	} {
		t.Run(name, func(t *testing.T) {
			tr := newTree(t, "tmp", "current")
			id := tr.resolve("tmp")
			tr.update(func(tx kv.Tx) {
				file, _ := load(tx, id)
				test.mark(tr, file.Inode)
				file.save(tx)
				for _, epoch := range []paddock.Epoch{5, 6} {
					schema.Put(tx, schema.StandingKey(id.Partition(), epoch), &schema.Standing{Fenced: true})
				}
			})
			if tr.expect("the rename", tr.rename("tmp", "current"), test.first); test.first != nil {
				tr.expect("its second try", tr.rename("tmp", "current"), test.second)
			}
		})
	}
}

func TestAFileThatIsWrittenAfreshAcrossAFenceIsWhole(t *testing.T) {
	for name, want := range map[string]error{"written": nil, "left empty": syscall.EIO} {
		t.Run(name, func(t *testing.T) {
			tr := newTree(t, "tmp", "current")
			id, dead := tr.resolve("tmp"), api.Change{ID: api.CallID{Epoch: 5}}
			tr.watch(func(c *Call) error { return c.SetIntent(&api.SetIntentRequest{Change: dead, Inode: id, Writing: true}) })
			do(tr, (*Call).SetAttr, api.SetAttrRequest{Inode: id, Set: api.SetSize})
			tr.update(func(tx kv.Tx) { BreakIntent(tx, schema.IntentKey(5, id)) })
			if want == nil {
				do(tr, (*Call).SetAttr, api.SetAttrRequest{Inode: id, Set: api.SetSize, Size: 3})
			}
			tr.expect("the rename", tr.rename("tmp", "current"), want)
		})
	}
}

func TestAnIntentLeavesNoRowBehind(t *testing.T) {
	tr := newTree(t)
	change := api.Change{ID: api.CallID{Epoch: 5}}
	for _, name := range []string{"closed", "freed"} {
		tr.must(tr.make(api.MakeRequest{Change: change, Dir: paddock.Root, Name: name, Mode: syscall.S_IFREG, ToWrite: true}))
	}
	if rows := tr.table(schema.OpenIntents); len(rows) != 2 {
		t.Fatalf("two new files have %d rows", len(rows))
	}
	files := []paddock.Inode{tr.resolve("closed"), tr.resolve("freed")}
	tr.must(tr.remove("freed"))
	tr.free(files[1])
	for _, file := range files {
		tr.watch(func(c *Call) error { return c.SetIntent(&api.SetIntentRequest{Change: change, Inode: file}) })
	}
	if rows := tr.table(schema.OpenIntents); len(rows) != 0 {
		t.Errorf("%d rows are left", len(rows))
	}
}

func TestAnIncompleteFileIsRefusedBeforeAnErrorAtWhichProgramsCopy(t *testing.T) {
	full := Headroom{IsLimited: true}
	for name, test := range map[string]struct {
		from, to string
		headroom Headroom
		second   error
	}{
		"a replacement in a full quota":   {"scratch/task/frame", "show/current", full, syscall.EIO},
		"a move into a full quota":        {"scratch/task/frame", "show/frame", full, syscall.EDQUOT},
		"a directory that leaves scratch": {"scratch/task", "show/v001", Headroom{}, syscall.EXDEV},
	} {
		t.Run(name, func(t *testing.T) {
			tr := newTree(t, "scratch/", "show/", "show/current")
			do(tr, (*Call).Exclude, api.ExcludeRequest{Dir: tr.resolve("scratch")})
			tr.must(tr.create("scratch/task/"))
			tr.must(tr.make(api.MakeRequest{Change: api.Change{ID: api.CallID{Epoch: 5}}, Dir: tr.resolve("scratch/task"), Name: "frame", Mode: syscall.S_IFREG, ToWrite: true}))
			frame, request := tr.resolve("scratch/task/frame"), tr.renaming(test.from, test.to, 0)
			tr.update(func(tx kv.Tx) { BreakIntent(tx, schema.IntentKey(5, frame)) })
			for _, want := range []error{syscall.EIO, test.second} {
				var verdict error
				tr.watch(func(c *Call) error {
					c.Headroom = test.headroom
					_, verdict = c.Rename(&request)
					return nil
				})
				tr.expect("the rename", verdict, want)
			}
		})
	}
}

func TestADirectoryThatIsNeverRenamedForgetsFilesThatBarNothing(t *testing.T) {
	tr := newTree(t, "shot/")
	for _, name := range []string{"emptied", "half", "refused"} {
		tr.must(tr.make(api.MakeRequest{Change: api.Change{ID: api.CallID{Epoch: 5}}, Dir: tr.resolve("shot"), Name: name, Mode: syscall.S_IFREG, ToWrite: true}))
		file := tr.resolve("shot/" + name)
		tr.update(func(tx kv.Tx) { BreakIntent(tx, schema.IntentKey(5, file)) })
	}
	do(tr, (*Call).SetAttr, api.SetAttrRequest{Inode: tr.resolve("shot/emptied"), Set: api.SetSize})
	tr.expect("the rename", tr.rename("shot/refused", "shot/aside"), syscall.EIO)
	_, err := kv.UpdateEachKey(tr.Context(), tr.db, schema.IncompleteFiles.Of(tr.resolve("shot")), ForgetComplete)
	tr.must(err)
	if rows := tr.table(schema.IncompleteFiles); len(rows) != 1 || rows[0].Key != schema.IncompleteKey(tr.resolve("shot"), tr.resolve("shot/half")) {
		t.Errorf("these rows are left: %q", rows)
	}
}

func TestACallThatSavesManyLargeRecordsTakesSteps(t *testing.T) {
	tr := newTree(t, "caches/")
	dir, files := tr.resolve("caches"), []paddock.Inode(nil)
	for n := range api.MaxFinished {
		tr.must(tr.make(api.MakeRequest{Change: api.Change{ID: api.CallID{Epoch: 5}}, Dir: dir, Name: fmt.Sprint(n), Mode: syscall.S_IFREG, ToWrite: true}))
		files = append(files, tr.resolve(fmt.Sprint("caches/", n)))
		tr.update(func(tx kv.Tx) {
			file, _ := load(tx, files[n])
			for link := 0; file.hasRoomForLink(); link++ {
				file.AddLink(schema.Link{Dir: dir, Name: fmt.Sprintf("%0255d", link)})
			}
			file.save(tx)
		})
	}
	tr.update(func(tx kv.Tx) { history.Take(tx, tr.db.Partitions(), 0, &schema.Snapshot{}) })
	for err := ErrUnfinished; err == ErrUnfinished; {
		tr.update(func(tx kv.Tx) { err = (&Call{Tx: history.Keeping(tx), Epoch: 5}).FinishWriting(dir.Partition(), files) })
	}
	if rows := tr.table(schema.OpenIntents); len(rows) != 0 {
		t.Errorf("%d files are still being written", len(rows))
	}
	tr.update(func(tx kv.Tx) { history.Take(tx, tr.db.Partitions(), 0, &schema.Snapshot{}) })
	for reply := (&api.ExcludeReply{More: true}); reply.More; {
		request := &api.ExcludeRequest{Dir: dir, After: reply.Last}
		tr.must(tr.db.Update(tr.Context(), dir.Partition(), func(tx kv.Tx) (err error) {
			reply, err = (&Call{Tx: history.Keeping(tx)}).Exclude(request)
			return err
		}))
	}
	tr.update(func(tx kv.Tx) {
		for _, id := range files {
			if file, _ := load(tx, id); !file.isScratch() {
				t.Errorf("inode %d was not excluded", id)
			}
		}
	})
}
