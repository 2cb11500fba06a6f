package wire_test

import (
	"context"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

func TestANoticeComesBackOverItsSendersConnectionWhileThatLasts(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		backs, heard := make(chan *wire.Back, 1), make(chan string, 1)
		other.Handle(r.server, func(ctx context.Context, _ *blob) (*blob, error) { backs <- wire.BackOf(ctx); return nil, nil })
		node := r.net.Node("peer", paddock.RoleServer)
		pool, own := wire.NewPool(node), wire.NewServer(node)
		defer pool.Close()
		other.Handle(own, func(ctx context.Context, b *blob) (*blob, error) {
			if wire.BackOf(ctx) != nil {
				t.Error("a connection that was dialled has a way back")
			}
			heard <- string(b.bytes)
			return nil, nil
		})
		for !other.Notify(pool.To("server"), &blob{}) {
			time.Sleep(time.Millisecond)
		}
		back := <-backs
		other.NotifyBack(back, &blob{[]byte("unheard")})
		time.Sleep(time.Second)
		pool.Hear(own)
		if !other.NotifyBack(back, &blob{[]byte("heard")}) || <-heard != "heard" {
			t.Error("the wrong notice came back")
		}
		pool.Close()
		if time.Sleep(time.Second); other.NotifyBack(back, &blob{}) {
			t.Error("a closed connection took a notice")
		}
	})
}

func TestAPeerThatCannotBeCalledDoesNotPassForAnsweringByWhatItSends(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		backs := make(chan *wire.Back, 1)
		other.Handle(r.server, func(ctx context.Context, _ *blob) (*blob, error) { backs <- wire.BackOf(ctx); return nil, nil })
		pool := wire.NewPool(r.net.Node("peer", paddock.RoleServer))
		defer pool.Close()
		client := pool.To("server")
		for !other.Notify(client, &blob{}) {
			time.Sleep(time.Millisecond)
		}
		back, open := <-backs, r.net.ClosePort("peer", "server")
		for client.Answers() {
			time.Sleep(50 * time.Millisecond)
		}
		other.NotifyBack(back, &blob{})
		if time.Sleep(600 * time.Millisecond); client.Answers() {
			t.Error("a frame from behind a closed port was taken for an answer")
		}
		open()
		if time.Sleep(100 * time.Millisecond); !client.Answers() {
			t.Error("it does not answer once its port is open")
		}
	})
}
