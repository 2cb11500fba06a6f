package check_test

import (
	"errors"
	"testing"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/check"
)

func TestACheckerThatComparesNoSettingsReleasesNoPartition(t *testing.T) {
	withFarm(t, 1, func(f *farm) {
		const p = 1
		isSalvaged := func() (is bool) {
			f.Tamper(p, func(tx kv.Tx) { is = schema.Salvaged.Read(tx, p) != 0 })
			return is
		}
		f.unmount()
		f.Tamper(p, func(tx kv.Tx) { schema.Salvaged.Set(tx, p, 1) })
		if err := check.ReleaseAsLevel1(f.Context(), f.router, p); !errors.Is(err, paddock.ErrVersion) || !isSalvaged() {
			f.Errorf("an older checker got %v, and the partition awaits a repair: %t", err, isSalvaged())
		}
		_, err := check.Fsck(f.Context(), f.router, f.pool, check.Options{Repair: true})
		if f.Must(err); isSalvaged() {
			f.Error("a repair has not released the partition")
		}
	})
}
