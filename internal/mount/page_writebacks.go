package mount

import (
	"context"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/paddockfs/paddock/internal/mount/fusedev"
	"github.com/paddockfs/paddock/internal/mount/vfs"
	"github.com/paddockfs/paddock/internal/wait"
)

// In an outage a write-back can wait for room without end, and no notice gets past its pages until it is answered.
// So once its delegation is lost it is answered early. Its bytes wait here, in place of the kernel's pages.

// takePause is between two looks at the delegation of a write-back that waits.
const takePause = 100 * time.Millisecond

func (fs *filesystem) writeBack(r *request, f *openFile, in *fuse.WriteIn, data []byte) {
	waiting, served := context.WithCancel(context.Background())
	defer served()
	w := vfs.WriteBack{Offset: in.Offset, Data: data, Answered: in.WriteFlags&fusedev.WriteAnswered != 0,
		Take: func() bool { return f.WriteBack(r.ctx, data, in.Offset) }, Abandon: func() { _ = f.AbandonPages() }}
	w.Checked = func() {
		turn := fs.device.Turn(&in.InHeader)
		if !w.Answered {
			go fs.answerOnceLost(waiting, f.record, *in, turn != nil)
		}
		if turn != nil {
			<-turn
		}
	}
	f.record.WriteBack(w)
}

// answerOnceLost gives a write-back time to be served, unless it is behind one that has had that in vain.
func (fs *filesystem) answerOnceLost(waiting context.Context, record *vfs.File, in fuse.WriteIn, behind bool) {
	for ; behind || wait.For(waiting, takePause); behind = false {
		if record.IsLost() {
			fs.device.AnswerEarly(in)
			return
		}
	}
}

// doubtAnsweredPage is for a write-back that the guard has answered. Its bytes are kept, but nobody has seen whether a direct read was still filling the page.
func (fs *filesystem) doubtAnsweredPage(node uint64) { fs.client.LosePage(fs.nodes.Inode(node)) }
