package fusedev

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

var operations = map[uint32]string{
	opLookup: "lookup", opForget: "forget", opBatchForget: "batch_forget", opGetAttr: "getattr", opSetAttr: "setattr", opReadLink: "readlink",
	opSymlink: "symlink", opMknod: "mknod", opMkdir: "mkdir", opUnlink: "unlink", opRmdir: "rmdir", opRename: "rename", opRename2: "rename2",
	opLink: "link", opOpen: "open", opRead: "read", opWrite: "write", opStatFS: "statfs", opRelease: "release", opFsync: "fsync",
	opSetXattr: "setxattr", opGetXattr: "getxattr", opListXattr: "listxattr", opRemoveXattr: "removexattr", opFlush: "flush",
	opOpenDir: "opendir", opReadDir: "readdir", opReadDirPlus: "readdirplus", opReleaseDir: "releasedir", opFsyncDir: "fsyncdir",
	opGetLk: "getlk", opSetLk: "setlk", opSetLkw: "setlkw", opCreate: "create", opInterrupt: "interrupt", opIoctl: "ioctl",
	opFallocate: "fallocate", opLseek: "lseek", opSyncFS: "syncfs",
}

const opGetLk, opLseek = 31, 46

// Operation returns FUSE's name for an opcode, in lower case, or "other".
func Operation(opcode uint32) string {
	if name, ok := operations[opcode]; ok {
		return name
	}
	return "other"
}

var bounds = [...]time.Duration{25 * time.Microsecond, 100 * time.Microsecond, 250 * time.Microsecond, time.Millisecond, 2500 * time.Microsecond,
	10 * time.Millisecond, 25 * time.Millisecond, 50 * time.Millisecond, 250 * time.Millisecond, time.Second, 5 * time.Second}

// Durations is the prometheus.Collector of the requests that this process has answered.
var Durations = new(durations)

// durations is a histogram for each opcode. It costs a request two additions, where prometheus.HistogramVec would hash a label and make five.
type durations [64]struct {
	counts [len(bounds) + 1]atomic.Uint64
	sum    atomic.Int64
}

func (ds *durations) add(opcode uint32, took time.Duration) {
	d := &ds[min(opcode, uint32(len(ds)-1))]
	bucket, _ := slices.BinarySearch(bounds[:], took)
	d.counts[bucket].Add(1)
	d.sum.Add(int64(took))
}

var durationsMetric = prometheus.NewDesc("paddock_mount_request_duration_seconds",
	"How long this mount took over each request of the kernel, from reading it to answering it.", []string{"operation"}, nil)

// Describe implements prometheus.Collector.
func (ds *durations) Describe(to chan<- *prometheus.Desc) { to <- durationsMetric }

// Collect implements prometheus.Collector. It leaves out the operations that have never come.
func (ds *durations) Collect(to chan<- prometheus.Metric) {
	type histogram struct {
		count   uint64
		sum     time.Duration
		buckets map[float64]uint64
	}
	byName := map[string]*histogram{}
	for opcode := range ds {
		of, name := &ds[opcode], Operation(uint32(opcode))
		if byName[name] == nil {
			byName[name] = &histogram{buckets: map[float64]uint64{}}
		}
		h, upTo := byName[name], uint64(0)
		for i, bound := range bounds {
			upTo += of.counts[i].Load()
			h.buckets[bound.Seconds()] += upTo
		}
		h.count, h.sum = h.count+upTo+of.counts[len(bounds)].Load(), h.sum+time.Duration(of.sum.Load())
	}
	for name, h := range byName {
		if h.count > 0 {
			to <- prometheus.MustNewConstHistogram(durationsMetric, h.count, h.sum.Seconds(), h.buckets, name)
		}
	}
}
