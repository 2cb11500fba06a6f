package client_test

import (
	"os"
	"testing"

	"github.com/paddockfs/paddock/internal/client"
)

func TestAnyUnprivilegedWriteClearsTheSetuidThatAnotherMountHasJustSet(t *testing.T) {
	run(t, func(b bench) {
		for name, test := range map[string]struct {
			authors []client.Caller
			want    uint32
		}{
			"root":                 {[]client.Caller{root}, 0o6777},
			"root without FSETID":  {[]client.Caller{{LacksFsetid: true}}, 0o777},
			"a user and then root": {[]client.Caller{{UID: 1}, root}, 0o777},
			"root and then a user": {[]client.Caller{root, {UID: 1}}, 0o777},
		} {
			h := b.create(name, os.O_WRONLY)
			b.Must(b.Mounts[1].Chmod(name, 0o6777))
			for _, author := range test.authors {
				b.Must(h.WritePart(b.Context(), client.Part{Data: noise(1), Author: author}))
			}
			b.Must(h.Close(b.Context()))
			attr, err := b.client.GetAttr(b.Context(), h.Inode())
			b.Must(err)
			if got := attr.Mode & 0o7777; got != test.want {
				b.Errorf("%s left %o, want %o", name, got, test.want)
			}
		}
	})
}
