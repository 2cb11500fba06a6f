package guard

import (
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
)

func TestALoadThatHasBeenAnsweredIsNotShown(t *testing.T) {
	p := &Pending{shared: new(pending)}
	shown := func() (count int) {
		p.shared.each(func(*head) { count++ })
		return count
	}
	load := head{fuse.ReadIn{InHeader: fuse.InHeader{Opcode: opRead, Unique: 2}, Size: 4096}}
	copy(p.Latest(), load.bytes())
	if shown() == 0 {
		t.Error("a load that has just been read is not shown")
	}
	inHand := p.Show(load.bytes())
	if shown() == 0 {
		t.Error("a load that is in hand is not shown")
	}
	if inHand.Reply(func() {}); shown() != 0 {
		t.Error("it is still shown once it has been answered")
	}
}
