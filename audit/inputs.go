package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sys/unix"
)

// Inputs are directories of files that have long lain still, which a mount may cache many at a time, together with
// word that there are no others. Each period all mounts turn to a new one, and look up its names and missing ones.
// Half way through, each creates, replaces or removes one of a few names that all are watching.
// An input holds its value both in its bytes and in its mtime, so a mere stat is judged too.

const (
	inputPeriod = 5 * time.Second
	inputLead   = 5 // periods between the making of a directory and its use
	watched     = 3 // names on each side of 0; those below are missing at first
)

func inputTurn() int64 { return now() / int64(inputPeriod) }

func inputCount(turn int64) int { return []int{20, 100, 20, 300}[turn%4] }

func inputName(turn int64, i int) string { return fmt.Sprintf("input/%d/%d", turn, i) }

func watchedInput(turn int64) string { return inputName(turn, rand.N(2*watched)-watched) }

// stockInputs fills a later period's directory, if this mount is the one that makes it.
func (l *load) stockInputs() {
	turn := inputTurn() + inputLead
	going := l.change(opOther, fmt.Sprint("input/", turn), absent, func(dir string) error {
		return refusedIf(unix.EEXIST, unix.Mkdir(dir, 0o755))
	})
	for i := 0; going && i < inputCount(turn) && l.ctx.Err() == nil; i++ {
		going = l.write(inputName(turn, i), placeInput)
	}
}

// placeInput drafts elsewhere, so that the one name is all that changes in the directory.
func placeInput(path string, v value) error {
	draft := aside(path)
	if err := errors.Join(writeFile(draft, unix.O_CREAT|unix.O_EXCL, v.content(200)), setTime(draft, v)); err != nil {
		return err
	}
	return refusedIf(unix.ENOENT, unix.Rename(draft, path))
}

func (l *load) consultInput() {
	turn := inputTurn()
	subject := pick([]string{watchedInput(turn), watchedInput(turn), inputName(turn, rand.N(inputCount(turn)+10)-10)})
	l.read(subject, pick([]func(string) (value, error){getTime, getFile}))
}

func (l *load) changeInput() {
	if subject := watchedInput(inputTurn()); rand.N(3) == 0 {
		l.change(opRemove, subject, absent, unlink)
	} else {
		l.write(subject, placeInput)
	}
}
