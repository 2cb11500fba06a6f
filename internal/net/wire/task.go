package wire

import (
	"context"

	"github.com/paddockfs/paddock"
)

// A task is a call at its server. It first gets room for its reply, then its turn, and only then a worker,
// so a queue of any length costs no goroutines. One holder has it at a time: the reader, the queue or a worker.
type task struct {
	from   *caller
	header header
	method *method
	body   payload
	ctx    context.Context
	cancel context.CancelFunc
	// hasRoom says that the reply may be made. If the method is bulky, the task then holds one of bulkReplies.
	hasRoom bool
	ticket  ticket // zero unless the task is rationed, and has asked for its turn
}

func (t *task) tryTakeRoom() bool {
	if t.hasRoom = !t.method.bulky; !t.hasRoom {
		select {
		case t.from.bulkReplies <- struct{}{}:
			t.hasRoom = true
		default:
		}
	}
	return t.hasRoom
}

// awaitRoom reports false if the call is given up first.
func (t *task) awaitRoom() bool {
	select {
	case t.from.bulkReplies <- struct{}{}:
		t.hasRoom = true
	case <-t.ctx.Done():
	}
	return t.hasRoom
}

func (t *task) giveRoomBack() {
	if t.hasRoom && t.method.bulky {
		<-t.from.bulkReplies
	}
}

func (t *task) refuse() {
	t.body.buffer.Free()
	t.reply(nil, paddock.ErrBusy)
}

// reply queues the answer. The link must then be flushed.
func (t *task) reply(message Message, err error) {
	l := t.from.link
	if err == nil {
		err = l.queue(l.ctx, header{kindReply, t.header.method, t.header.number}, message)
	}
	if reply, ok := message.(buffered); ok {
		reply.buffer().Free()
	}
	if err != nil {
		l.queue(l.ctx, header{kindFailure, t.header.method, t.header.number}, failureOf(err))
	}
}
