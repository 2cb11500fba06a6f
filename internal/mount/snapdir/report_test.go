package snapdir

import (
	"context"
	"errors"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
)

func TestAReportIsMadeAsItIsReadAndEndsWithItsError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const paths = 5 * pathsAhead
		made := 0
		r := startReport(func(_ context.Context, note func(string) error) error {
			for ; made < paths && note("a/path") == nil; made++ {
			}
			return syscall.ESTALE
		})
		defer r.stop()
		if synctest.Wait(); made != pathsAhead {
			t.Errorf("%d paths were made before any was read", made)
		}
		var text strings.Builder
		page, n, err := make([]byte, 1000), 1, error(nil)
		for n > 0 {
			n, err = r.read(t.Context(), page)
			text.Write(page[:n])
		}
		if text.String() != strings.Repeat("a/path\x00", paths) || !errors.Is(err, syscall.ESTALE) {
			t.Errorf("it gave %d bytes, and then %v", text.Len(), err)
		}
	})
}
