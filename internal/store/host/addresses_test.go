package host

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/paddockfs/paddock/internal/store/disk"
	"github.com/paddockfs/paddock/internal/store/host/roster"
)

func TestARosterThatAnOlderReleaseSavedMovesOnlyIfEveryAddressHasChanged(t *testing.T) {
	at := func(first, second string) []roster.Server {
		return []roster.Server{{Name: "meta1", Addr: first}, {Name: "meta2", Addr: second}}
	}
	for _, c := range []struct{ described, want []roster.Server }{
		{at("trial1", "trial2"), at("trial1", "trial2")},
		{at("live1", "first address"), at("live1", "live2")},
	} {
		d, err := disk.Open(disk.Config{FS: vfs.NewMem(), Dir: "/", MemoryBytes: 4 << 20, Log: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatal(err)
		}
		defer d.Close()
		if err := d.Log.Set(rosterKey, disk.Encode(&roster.Roster{Version: 2, Servers: at("live1", "live2")}), pebble.Sync); err != nil {
			t.Fatal(err)
		}
		n := &node{Host: &Host{Config: Config{Founding: &roster.Roster{Servers: c.described}}}, disk: d}
		if got, err := n.loadRoster(); err != nil || !slices.Equal(got.Servers, c.want) {
			t.Errorf("described as %v, it has %v, %v", c.described, got, err)
		}
	}
}
