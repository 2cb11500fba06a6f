package check_test

import (
	"testing"

	"github.com/paddockfs/paddock/internal/meta/check"
)

func TestCopiesThatAreRottenInDifferentPlacesAreMendedAndNotCalledLost(t *testing.T) {
	for _, offline := range []bool{false, true} {
		withFarm(t, 1, func(f *farm) {
			remount := f.unmount()
			for i, server := range f.copies("a/b/large") {
				if at := i * 200_000; server.Disk().Rot(f.files["a/b/large"][at:at+16]) == 0 {
					t.Fatal("nothing was spoilt")
				}
			}
			repair := f.scrubOnce
			if offline {
				repair = func() *check.Report { return f.fsck(check.Options{Repair: true, VerifyData: true}) }
			}
			if report := repair(); report.DamagedFiles > 0 || report.RepairedExtents != 1 {
				t.Fatalf("%q are listed, after:%s", report.DamagedPaths, findingsOf(report))
			}
			f.expectClean()
			remount()
			f.expectUnchanged()
		})
	}
}
