package check_test

import (
	"bytes"
	"testing"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/net/route"
)

func TestAReportOfDamageCountsOnlyWithTheFilesChecksums(t *testing.T) {
	withFarm(t, 1, func(f *farm) {
		const name, skipped = "a/b/large", 3 * schema.SumBytes
		piece, copies, want := f.piece(name), f.copies(name), f.files[name][skipped:][:schema.SumBytes]
		part := schema.Piece{Arena: piece.Arena, Offset: piece.Offset + skipped, Length: schema.SumBytes}
		read := func(i int) []byte {
			return call(f, copies[i], block.Read, &block.ReadRequest{Arena: part.Arena, Offset: part.Offset, Length: part.Length}).Data
		}
		report := func(data []byte) error {
			part.Sums = schema.Sums(data)
			_, err := route.Call(f.Context(), f.router, paddock.Control, api.ReportDamage, &api.DamageReport{Piece: part})
			return err
		}
		if copies[0].Disk().Rot(want[:16]) == 0 {
			t.Fatal("the bytes are not on the disk")
		}
		if err := report(read(0)); err == nil || !bytes.Equal(read(1), want) {
			t.Fatalf("a report with the rotten copy's checksums gave %v, or spoilt the sound copy", err)
		}
		if err := report(want); err != nil || !bytes.Equal(read(0), want) {
			t.Fatalf("a true report gave %v, or mended nothing", err)
		}
	})
}
