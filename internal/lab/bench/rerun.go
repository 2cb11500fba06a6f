package bench

import (
	"context"
	"syscall"
	"time"

	"github.com/paddockfs/paddock/internal/wait"
)

// rerunAfter is how long a victim keeps a file half written before another mount replaces it.
const rerunAfter = 2 * time.Second

// keepRerunning sees to it that, whenever the victim is struck and by whom, it holds a file that p is about to replace.
func (p *publisher) keepRerunning(ctx context.Context, victim int) {
	for ctx.Err() == nil {
		p.rerun(victim, func() bool { return wait.For(ctx, rerunAfter) })
	}
}

// rerun has the victim write a file and keep it open. If the task is then given up, p publishes
// its own under that name, which nothing that the victim does afterwards may change.
func (p *publisher) rerun(victim int, givenUp func() bool) {
	o := p.newOutput(p.dirs[0])
	p.standing = nil // it is deleted here
	var held File
	p.book.aside(victim, func() error {
		unfinished := p.newContent(smallSize(p.random))
		file, err := p.Mounts[victim].Open(o.path, syscall.O_RDWR|syscall.O_CREAT|syscall.O_EXCL)
		if err != nil {
			o.doubtful = true
			return blame("create", o.path, err)
		}
		held = file
		return blame("write", o.path, p.writeTo(file, unfinished))
	})
	replaced := false
	if givenUp() {
		began := time.Now()
		err := p.fill(o, smallSize(p.random), syscall.O_EXCL, true)
		p.book.extra("rerun", "files", p.mount, began, o.size, err)
		replaced = err == nil
	}
	if held != nil {
		p.book.aside(victim, held.Close)
	}
	if replaced {
		witness := p.witness()
		p.book.check(witness, func() error { return p.read(p.Mounts[witness], o.path, o.content) })
	}
	p.book.aside(p.mount, func() error { return o.remove(p.Mounts[p.mount]) })
}
