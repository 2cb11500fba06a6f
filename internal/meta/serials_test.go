package meta

import (
	"testing"
	"testing/synctest"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/lab/storetest"
)

func TestInodeNumbersStayApartIn32BitsAndAsDoubles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partitions = 70
		s := newSerials(storetest.Start(t, partitions))
		short, doubles := map[uint32]bool{}, map[float64]bool{}
		for p := range paddock.Partition(partitions) {
			for range 1000 {
				inode, err := s.take(t.Context(), p)
				if err != nil || short[uint32(inode)] || doubles[float64(inode)] {
					t.Fatalf("inode %#x looks like an earlier one, or %v", inode, err)
				}
				short[uint32(inode)], doubles[float64(inode)] = true, true
			}
		}
	})
}
