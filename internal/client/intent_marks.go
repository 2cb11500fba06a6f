package client

import (
	"context"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/lease"
)

// markPatience is how long a call that has failed already waits for a mark. The servers may be the reason why it failed.
const markPatience = 500 * time.Millisecond

// A mark keeps the servers' record of a loss, by which other mounts refuse to rename its file. It is guarded by losses.mu.
type mark struct {
	client *Client
	lease  *lease.Lease
	inode  paddock.Inode
	// deserted says that the writer had gone before the loss, so a later version is a successor's.
	deserted bool

	sent     markState
	sending  context.Context // ends when that is stored, or is slow to be
	answered chan struct{}
}

type markState struct{ stands, lasting bool }

func (m *mark) isSending() bool { return m.sending != nil && m.sending.Err() == nil }

// share begins to tell the servers what has become of the loss, after all that they were told before. It needs losses.mu.
func (l *loss) share() {
	m, state := l.mark, markState{}
	if l.stands() && (m.sent.stands || m.lease.Context().Err() == nil) {
		state = markState{true, !l.isTold() && !m.deserted}
	}
	if state == m.sent {
		return
	}
	request := api.SetIncompleteRequest{Inode: m.inode, Incomplete: state.stands,
		Loss: schema.Loss{Epoch: m.lease.Epoch(), Number: l.number, Version: l.version, NoRoom: l.errno() == syscall.ENOSPC, Lasting: state.lasting}}
	sending, done := context.WithTimeout(m.client.ctx, markPatience)
	earlier, answered := m.answered, make(chan struct{})
	m.sent, m.sending, m.answered = state, sending, answered
	m.client.spawn(func() {
		defer done()
		defer close(answered)
		if earlier != nil {
			select {
			case <-earlier:
			case <-m.client.ctx.Done():
			}
		}
		// It fails only with the epoch, or the file.
		_, _ = changeWithin(m.lease.Context(), m.client, m.lease, Caller{}, m.inode.Partition(), api.SetIncomplete, &request)
	})
}
