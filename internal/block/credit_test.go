package block

import (
	"errors"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/lab/memdisk"
)

func TestEveryCreditIsHonouredAfterOthersFillTheDisk(t *testing.T) {
	const tenures, filler = 800, paddock.ArenaID(1000)
	for _, isDevice := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var disk Disk = memdisk.New(96 << 20)
			if isDevice {
				disk = solidFile{memdisk.New(96 << 20)}
			}
			v := openTestVolume(t, disk)
			free, granted := v.describe().FreeBytes, map[paddock.ArenaID]uint64{}
			for arena := paddock.ArenaID(1); arena <= tenures; arena++ {
				v.openCredit(arena, 1)
				granted[arena] = v.topUpCredit(arena).Bytes
			}
			if setAside := v.describe().CreditBytes; setAside == 0 || setAside > free/creditShare {
				t.Fatalf("credits take %d of %d bytes", setAside, free)
			}

			var offset uint64
			for _, length := range []int{chunkBytes, pageBytes} {
				var err error
				for ; err == nil; offset += uint64(length) {
					err = v.appendBesideReserve(filler, rangeAt(offset, length), make([]byte, length), true)
				}
				if !errors.Is(err, syscall.ENOSPC) {
					t.Fatal(err)
				}
			}

			for arena, bytes := range granted {
				for offset := uint64(0); offset < bytes; offset += pageBytes {
					if err := v.appendBesideReserve(arena, rangeAt(offset, 1), []byte{1}, true); err != nil {
						t.Fatalf("arena %d, at %d of its credit of %d: %v", arena, offset, bytes, err)
					}
				}
			}
		})
	}
}

func TestACreditEndsWithItsTenure(t *testing.T) {
	inRack(t, func(r *rack) {
		n := r.fresh("block1")
		for i, end := range []func(paddock.Token){
			func(token paddock.Token) { must(n, Close, CloseRequest{Arena: 1, Token: token}) },
			func(paddock.Token) { must(n, Drop, DropRequest{Arena: 1}) },
		} {
			request := n.opening(1, paddock.Token(10*i+10))
			request.WithCredit = true
			credit := must(n, Open, request).Bytes
			must(n, Close, CloseRequest{Arena: 1, Token: request.Token - 1})
			if have := n.describe().CreditBytes; have != credit || credit == 0 {
				t.Errorf("%d bytes were granted, and %d are set aside", credit, have)
			}
			end(request.Token)
			if have := n.describe().CreditBytes; have != 0 {
				t.Errorf("%d bytes are still set aside", have)
			}
		}
	})
}
