package client_test

import (
	"bytes"
	"os"
	"testing"

	"github.com/paddockfs/paddock/internal/client"
)

func TestAStoreIsUnsentUntilItsPageIsWrittenBack(t *testing.T) {
	run(t, func(b bench) {
		page := uint64(os.Getpagesize())
		b.Must(b.Mounts[0].WriteFile("f", bytes.Repeat([]byte("."), int(4*page))))
		m := b.mapOn(0, "f", int(4*page))
		expect := func(stores *client.UnsentStores, wantOffset, wantLength uint64) {
			t.Helper()
			offset, length, err := stores.Narrow(func(offset uint64, into []byte) (int, error) {
				if offset == 0 {
					return 0, nil // the kernel has let go of the first page
				}
				return copy(into, m.pages[offset:]), nil
			})
			if offset != wantOffset || length != wantLength || err != nil {
				t.Errorf("%d bytes at %d are unsent (%v), want %d at %d", length, offset, err, wantLength, wantOffset)
			}
		}
		expect(m.handle.UnsentStores(0, 4*page), 0, 0)
		m.pages[2*page+7] = 'x'
		expect(m.handle.UnsentStores(0, 2*page), 0, 0)
		stores := m.handle.UnsentStores(0, 1<<62)
		expect(stores, 2*page, page)
		m.store(0, "")
		m.pages[2*page+7] = 'y' // a later store keeps no earlier call waiting
		expect(stores, 0, 0)
		expect(m.handle.UnsentStores(2*page+7, 2*page+8), 2*page, page)
	})
}
