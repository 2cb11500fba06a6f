package client_test

import (
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
)

func TestOpenDirectoriesShareABudgetAndStillListEveryNameOnce(t *testing.T) {
	defer client.SetMaxListedEntries(1000)()
	run(t, func(b bench) {
		const files = 700
		want, made := []string{".", ".."}, make(chan error)
		for i := range files {
			name := fmt.Sprintf("%05d", i)
			want = append(want, name)
			go func() {
				_, err := b.client.Make(b.Context(), root, api.MakeRequest{Dir: paddock.Root, Name: name, Mode: syscall.S_IFREG})
				made <- err
			}()
		}
		for range files {
			b.Must(<-made)
		}
		// list takes step entries at a time, as the kernel would, and asks again for the last of each.
		list := func(dir *client.Dir, from, step int, after func(last string)) {
			got := slices.Clone(want[:from])
			for {
				entries, err := dir.Read(b.Context(), uint64(len(got)))
				b.Must(err)
				entries = slices.Clone(entries[:min(len(entries), step)])
				if dir.Gave(uint64(len(got)), len(entries)); len(entries) == 0 {
					break
				}
				for _, entry := range entries[:max(len(entries)-1, 1)] {
					got = append(got, entry.Name)
				}
				after(got[len(got)-1])
			}
			if !slices.Equal(got, want) {
				t.Fatalf("listing from %d gave %d entries, want %d", from, len(got), len(want))
			}
		}
		var dirs []*client.Dir
		for _, step := range []int{100, 100, 100, 1, 2, 600, 100} {
			dir, err := b.client.OpenDir(b.Context(), root, paddock.Root)
			b.Must(err)
			dirs = append(dirs, dir)
			list(dir, 0, step, func(string) {})
			list(dir, 600, step, func(string) {})
		}
		if kept := client.KeptEntries(dirs); kept > 1000+len(dirs)*64 {
			t.Errorf("they keep %d entries", kept)
		}
		list(dirs[len(dirs)-1], 0, 50, func(last string) { b.Must(b.Mounts[1].Unlink(last)) })
		for _, dir := range dirs {
			dir.Close()
		}
		if counted := b.client.ListedEntries(); counted != 0 {
			t.Errorf("%d entries are still counted", counted)
		}
	})
}
