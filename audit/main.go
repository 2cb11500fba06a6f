// Audit checks Paddock's promises from outside. It imports none of Paddock's code, and knows only
// the command line, cluster.json and what POSIX calls return. See README.md.
package main

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"
)

const usage = `usage: audit run      --dir NEW [--paddock FILE] [--seed N] [--faults A,B]
       audit record   --mounts A,B --out FILE [--start UNIXTIME] [--duration D] [--rate N]
       audit readback --mounts A,B --out FILE
       audit judge    [--skew D] FILES`

func main() {
	if err := dispatch(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(1)
	}
}

func dispatch(args []string) error {
	if len(args) == 0 {
		return errors.New(usage)
	}
	flags := flag.NewFlagSet(args[0], flag.ExitOnError)
	switch args[0] {
	case "run":
		dir := flags.String("dir", "", "a new directory for the cluster and the records")
		paddock := flags.String("paddock", "bin/paddock", "the program to audit")
		seed := flags.Uint64("seed", 1, "chooses the faults' order and victims")
		names := flags.String("faults", strings.Join(usualFaults(), ","), "the faults to inject, once each, or \"upkeep\" for all of that set")
		flags.Parse(args[1:])
		if *names == "upkeep" {
			return run(*paddock, *dir, *seed, slices.Sorted(maps.Keys(upkeep)))
		}
		return run(*paddock, *dir, *seed, strings.Split(*names, ","))
	case "record":
		open := recorderFlags(flags)
		start := flags.Int64("start", time.Now().Unix(), "when to begin, in seconds since 1970")
		duration := flags.Duration("duration", time.Hour, "how long to go on, unless SIGTERM comes first")
		rate := flags.Int("rate", 20, "files that each mount tries to publish a second")
		flags.Parse(args[1:])
		return open(func(mounts []*mount) error { return record(mounts, time.Unix(*start, 0), *duration, *rate) })
	case "readback":
		open := recorderFlags(flags)
		flags.Parse(args[1:])
		return open(readBack)
	case "judge":
		skew := flags.Duration("skew", 100*time.Millisecond, "the most by which two hosts' clocks differ")
		flags.Parse(args[1:])
		return judgeFiles(flags.Args(), *skew)
	}
	return errors.New(usage)
}

// recorderFlags declares what record and readback share. Its result does some work on the mounts that they name.
func recorderFlags(flags *flag.FlagSet) func(work func([]*mount) error) error {
	hostname, _ := os.Hostname()
	host := flags.String("host", hostname, "this machine's name; those that share a name must share a clock")
	points := flags.String("mounts", "", "this machine's mount points")
	tree := flags.String("tree", "audit", "the directory to work in, below the mount points; new for each run")
	out := flags.String("out", "", "the record to append to, on a disk that no fault touches")
	return func(work func([]*mount) error) error {
		log, err := openRecord(*out, *host)
		if err != nil {
			return err
		}
		var mounts []*mount
		for point := range strings.SplitSeq(*points, ",") {
			m, err := attach(log, point, *tree)
			if err != nil {
				return err
			}
			mounts = append(mounts, m)
		}
		return work(mounts)
	}
}
