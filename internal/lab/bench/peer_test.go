package bench

import (
	"context"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

// twoCopies runs a load twice at once, from an agreed time. If the machine was too slow to be ready by then, it does as the error says, and gives a later one.
func twoCopies(t *testing.T, lead time.Duration, load func(context.Context, Config) (*Result, error)) []*Result {
	for ; ; lead *= 3 {
		c, _ := local(t)
		c.Copies, c.Start = 2, time.Now().Add(lead)
		results := make([]*Result, 2)
		both, ctx := errgroup.WithContext(t.Context())
		for i := range results {
			c := c
			c.Copy = i
			both.Go(func() (err error) {
				results[i], err = load(ctx, c)
				return err
			})
		}
		if err := both.Wait(); err == nil {
			return results
		} else if lead > time.Minute || !strings.Contains(err.Error(), "give a later --start") {
			t.Fatal(err)
		}
	}
}

// ring runs two copies of Render that check each other. The second reaches the filesystem through wrap.
func ring(t *testing.T, wrap func(Mount) Mount) *Result {
	var addrs [2]string
	for i := range addrs {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		addrs[i] = listener.Addr().String()
		listener.Close()
	}
	return must(t)(Merge(twoCopies(t, 5*time.Second, func(ctx context.Context, c Config) (*Result, error) {
		c.Audit, c.Leave, c.Listen, c.Checker = false, true, addrs[c.Copy], addrs[1-c.Copy]
		if c.Copy == 1 {
			c.Mounts = []Mount{wrap(c.Mounts[0])}
		}
		return Render(ctx, c)
	})))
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
