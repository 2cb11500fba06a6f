package bench

import (
	"net"
	"strings"
	"sync"
	"testing"
	"time"
)

// ring runs two copies of Render that check each other. The second reaches the filesystem through wrap.
func ring(t *testing.T, wrap func(Mount) Mount) *Result {
	c, _ := local(t)
	c.Copies, c.Start, c.Audit, c.Leave = 2, time.Now().Add(5*time.Second), false, true
	var addrs [2]string
	for i := range addrs {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		addrs[i] = listener.Addr().String()
		listener.Close()
	}
	results := make([]*Result, 2)
	var both sync.WaitGroup
	for i := range results {
		c := c
		c.Copy, c.Listen, c.Checker = i, addrs[i], addrs[1-i]
		if i == 1 {
			c.Mounts = []Mount{wrap(c.Mounts[0])}
		}
		both.Go(func() {
			var err error
			if results[i], err = Render(t.Context(), c); err != nil {
				t.Error(err)
			}
		})
	}
	if both.Wait(); t.Failed() {
		t.FailNow()
	}
	return must(t)(Merge(results))
}

func TestCopiesCheckEachOthersFiles(t *testing.T) {
	t.Parallel()
	r := ring(t, func(m Mount) Mount { return m })
	if r.Err() != nil || r.CheckedForOthers == 0 || r.CheckedForOthers == r.Checked {
		t.Errorf("%d of %d checks were for the other copy; %v: %v", r.CheckedForOthers, r.Checked, r.Err(), r.Complaints)
	}
	if r.Split.Files == 0 || r.Split.Total["create"] == 0 || r.LateSplit.Files > r.Split.Files {
		t.Errorf("the splits are %v and %v", r.Split, r.LateSplit)
	}
}

// A secretive mount is right about its own files, but publishes them under names that no other can find.
type secretive struct {
	Mount
	own *sync.Map
}

func (s secretive) real(path string) string {
	if _, own := s.own.Load(path); own {
		return path + ".secret"
	}
	return path
}

func (s secretive) Rename(from, to string) error {
	if strings.HasPrefix(from[strings.LastIndex(from, "/"):], "/.") {
		s.own.Store(to, true)
	}
	return s.Mount.Rename(from, s.real(to))
}

func (s secretive) Open(path string, flags int) (File, error) {
	return s.Mount.Open(s.real(path), flags)
}
func (s secretive) Unlink(path string) error { return s.Mount.Unlink(s.real(path)) }

func (s secretive) List(path string) ([]string, error) {
	names, err := s.Mount.List(path)
	for i := range names {
		names[i] = strings.TrimSuffix(names[i], ".secret")
	}
	return names, err
}

func TestAnotherCopyFindsFilesThatOnlyTheirWriterCanSee(t *testing.T) {
	t.Parallel()
	r := ring(t, func(m Mount) Mount { return secretive{m, new(sync.Map)} })
	if r.Wrong == 0 || !strings.Contains(r.Complaints[0], "open ") {
		t.Errorf("%d wrong answers: %v", r.Wrong, r.Complaints)
	}
}
