package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"
)

// untilStopped returns a context that ends when a signal asks the command to stop.
// A second SIGINT or SIGTERM finds no handler. A second SIGHUP means nothing, since a terminal and its shell each send one.
func untilStopped() context.Context {
	stops := []os.Signal{syscall.SIGINT, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // as under nohup(1)
		stops = append(stops, syscall.SIGHUP)
		survive(syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), stops...)
	context.AfterFunc(ctx, stop)
	return ctx
}

// survive keeps the signal from killing this process. Unlike signal.Ignore, it is not passed on to children.
func survive(s os.Signal) { signal.Notify(make(chan os.Signal, 1), s) }
