package client_test

import (
	"os"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/lab/sim"
)

func TestAPublicationWhoseAnswerIsSlowHidesNoLaterWrite(t *testing.T) {
	for name, look := range map[string]func(bench, *client.Handle){
		"read": func(b bench, h *client.Handle) { b.expectRead(h, 0, 20, []byte("answer")) },
		"stat": func(b bench, h *client.Handle) {
			if attr, err := b.client.GetAttr(b.Context(), h.Inode()); err != nil || attr.Size != uint64(len("answer")) {
				b.Errorf("the size is %d: %v", attr.Size, err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(b bench) {
				h := b.create("f", os.O_RDWR)
				b.Must(h.WriteAt(b.Context(), []byte("a long request"), 0))
				published := make(chan struct{})
				defer b.Watch(func(a sim.Answer) {
					if a.Caller == "mount1" && a.Method == api.Publish.Name {
						close(published)
						time.Sleep(time.Second)
					}
				})()
				go h.Sync(b.Context())
				<-published
				b.Must(b.Mounts[1].WriteFile("f", []byte("answer")))
				look(b, b.create("f", os.O_RDONLY))
			})
		})
	}
}
