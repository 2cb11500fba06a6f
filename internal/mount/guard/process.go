package guard

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// lookPause is the least time between two looks at the table, and so the most that a notice is late on a machine that is not overloaded.
	lookPause = 25 * time.Millisecond
	// frameBytes holds any request.
	frameBytes       = 1<<20 + 8<<10
	invalidateInode  = 2 // FUSE_NOTIFY_INVAL_INODE
	highestPriority  = -20
	outHeaderBytes   = 16
	uniqueInInHeader = 8
)

// Any program that mounts can be its own guard.
func init() {
	if os.Args[0] != processName {
		return
	}
	signal.Ignore(syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP, syscall.SIGPIPE) // it ends with the mount
	// A node that stalls its mount for lack of memory or processors should not stall the guard. It does without what it is refused.
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("-1000"), 0)
	_ = os.WriteFile("/proc/self/comm", []byte(processName), 0)
	_ = unix.Setpriority(unix.PRIO_PGRP, 0, highestPriority)
	_ = unix.Mlockall(unix.MCL_CURRENT | unix.MCL_FUTURE | unix.MCL_ONFAULT)
	table, err := mapShared(tableFD)
	if err != nil {
		fmt.Fprintf(os.Stderr, "%s: mapping its table: %v\n", processName, err)
		os.Exit(1)
	}
	run(newSweeper(table, invalidate, killMount))
	os.Exit(0)
}

func run(s *sweeper) {
	unserved, ended, rung := make(chan struct{}), make(chan struct{}), make(chan struct{}, 1)
	go func() {
		_, _ = io.Copy(io.Discard, os.NewFile(servingFD, "serving"))
		s.ended.Store(true)
		close(unserved)
		failRequests()
	}()
	go func() {
		defer close(ended)
		for living := os.NewFile(livingFD, "living"); ; {
			if _, err := living.Read(make([]byte, 64)); err != nil {
				return
			}
			select {
			case rung <- struct{}{}:
			default:
			}
		}
	}()
	for s.resume(); ; time.Sleep(lookPause) {
		select {
		case <-time.After(time.Duration(s.look(now()) - now())):
		case <-rung:
		case <-unserved:
			s.look(never)
			s.running.Wait()
			<-ended
			return
		}
	}
}

// failRequests stands in for a mount that has ended. That frees the pages which wait for it.
func failRequests() {
	for frame := make([]byte, frameBytes); ; {
		switch _, err := unix.Read(cloneFD, frame); err {
		case nil: // one that wants no answer refuses it
			send(-int32(syscall.ENOTCONN), binary.NativeEndian.Uint64(frame[uniqueInInHeader:]))
		case syscall.ENOENT, syscall.EINTR:
		default:
			return
		}
	}
}

// invalidate has the kernel forget a node's attributes and ACLs, and write back and drop the pages, if any.
func invalidate(node uint64, pages span) {
	const noPages = 1<<64 - 1
	pageBytes := uint64(os.Getpagesize())
	offset, length := pages.from*pageBytes, (pages.to-pages.from)*pageBytes
	if length == 0 {
		offset = noPages
	}
	send(invalidateInode, 0, node, offset, length)
}

// send fails only if the kernel has nothing to forget, or wants no answer.
func send(code int32, unique uint64, body ...uint64) {
	frame := binary.NativeEndian.AppendUint32(nil, uint32(outHeaderBytes+8*len(body)))
	frame = binary.NativeEndian.AppendUint32(frame, uint32(code))
	frame = binary.NativeEndian.AppendUint64(frame, unique)
	for _, word := range body {
		frame = binary.NativeEndian.AppendUint64(frame, word)
	}
	_, _ = unix.Write(cloneFD, frame)
}

func killMount() {
	_ = unix.PidfdSendSignal(mountFD, unix.SIGKILL, nil, 0) // fails only if it has ended
	go fmt.Fprintf(os.Stderr, "%s: killed the mount, which had stopped for nearly a lease while mapped pages waited for it, so that they could not be dropped in time\n", processName)
}
