package main

import (
	"errors"
	"math"

	"github.com/dustin/go-humanize"
)

// A byteCount is a flag such as 512MiB.
type byteCount uint64

func (b *byteCount) Type() string { return "SIZE" }

func (b *byteCount) String() string {
	if *b == 0 {
		return "0"
	}
	return humanize.IBytes(uint64(*b))
}

func (b *byteCount) Set(text string) error {
	count, err := humanize.ParseBytes(text)
	if err != nil || count > math.MaxInt64 {
		return errors.New("write a size as 512MiB or 2TB")
	}
	*b = byteCount(count)
	return nil
}
