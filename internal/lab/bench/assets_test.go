package bench

import (
	"errors"
	"path"
	"testing"
	"time"
)

func TestAStaleLinkIsCaught(t *testing.T) {
	r, _ := oneRenderer(t)
	m := r.Mounts[0].(*mountPoint)
	a := newAsset(r.publisher, m)
	for range keptVersions + 1 {
		a.tidy()
		_, err := a.work(time.Now())
		wantRight(t, errors.Join(err, a.book.close().Err()))
	}
	previous := a.versions[len(a.versions)-2]
	wantRight(t, errors.Join(m.Unlink(a.link), m.Symlink(path.Base(previous), a.link)))
	a.tidy()
	if result := a.book.close(); result.Wrong != int64(len(versionFiles)) {
		t.Errorf("%+v", result.Tally)
	}
}
