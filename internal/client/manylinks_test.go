package client_test

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/lab/sim"
	"github.com/paddockfs/paddock/internal/meta/grant"
	"github.com/paddockfs/paddock/internal/net/wire"
)

func TestTheLongestRecordFitsEveryMessageThatCarriesIt(t *testing.T) {
	run(t, func(b bench) {
		dir, writer, reader := b.heldDir("shot"), b.Mounts[0], b.Mounts[1]
		retried := false
		defer b.Watch(func(a sim.Answer) {
			if link, ok := a.Request.(*api.LinkRequest); ok && link.ID.Retry {
				retried = true
			}
		})()
		name := func(n int) string { return fmt.Sprintf("%0255d", n) }
		links := 0
		for ; ; links++ {
			err := writer.Link("shot/f", "shot/"+name(links))
			if errors.Is(err, syscall.EMLINK) {
				break
			}
			if b.Must(err); links%100 == 0 {
				b.expectTrue(dir, "f", name(links))
			}
		}
		b.Must(writer.Unlink("shot/" + name(0)))
		b.Must(writer.WriteFile("shot/f", []byte("second")))
		b.expectTrue(dir, "f", name(0), name(links-1))
		if b.expectPublished("shot/f", []byte("second")); links < 1000 || retried {
			b.Errorf("the file took %d links, and a reply to one was not read: %v", links, retried)
		}

		// Nor does such a record keep its neighbours from being cached.
		b.Must(writer.Mkdir("inputs"))
		b.Must(writer.Link("shot/f", "inputs/f"))
		b.Must(writer.WriteFile("inputs/plain", []byte("plain")))
		time.Sleep(time.Minute)
		for range 20 {
			for _, name := range []string{"inputs/f", "inputs/plain"} {
				_, err := reader.Stat(name)
				b.Must(err)
			}
			time.Sleep(100 * time.Millisecond)
		}
		asked := false
		defer b.Watch(func(a sim.Answer) { asked = asked || a.Method == api.Lookup.Name })()
		if _, err := reader.Stat("inputs/plain"); err != nil || asked {
			b.Errorf("a plain file beside it gave %v, and asked a server: %v", err, asked)
		}
	})
}

func TestAFullShelfOfTheLongestGrantsIsRead(t *testing.T) {
	var reply grant.FetchReply
	var news api.News
	value, key := make([]byte, grant.MaxValueBytes), fmt.Sprintf("%0300d", 0)
	for range max(grant.MaxShelf, grant.MaxFetch) + 1 {
		reply.Granted = append(reply.Granted, grant.Granted{Key: key, Value: value[:100]}, grant.Granted{Key: key, Value: value})
		news.Updates = append(news.Updates, api.Update{Key: key, Value: value[:100]}, api.Update{Key: key, Value: value})
	}
	for _, message := range []wire.Message{&reply, &news} {
		sent, err := message.MarshalMsg(nil)
		if err == nil {
			_, err = message.UnmarshalMsg(sent)
		}
		if err != nil || len(sent) > wire.MaxMessageBytes {
			t.Errorf("a %T of %d bytes gave %v", message, len(sent), err)
		}
	}
}
