package check

import (
	"hash/maphash"
	"iter"
	"slices"
	"strings"

	"github.com/paddockfs/paddock"
)

// maxListed bounds each list in a report. The counts go on, and Options.Found hears of everything.
const maxListed = 10_000

// A Report is what a pass found. A problem that was repaired still counts.
type Report struct {
	// Files counts the regular files that have a name.
	Files              int64  `json:"files"`
	DanglingEntries    int64  `json:"dangling_entries"`
	DoubleOwnedExtents int64  `json:"double_owned_extents"`
	LeakedBytes        uint64 `json:"leaked_bytes"`
	// DamagedFiles have lost bytes, or a repair could not make sure of their bytes or their size.
	DamagedFiles int64    `json:"damaged_files"`
	DamagedPaths []string `json:"damaged_paths"`
	// LostPaths are files whose loss an earlier repair reported. They fail to read until they are replaced.
	LostPaths []string `json:"lost_paths"`
	// UnreadablePaths are files with corrupt bytes of which only a server that is away can have a sound copy.
	UnreadablePaths []string `json:"unreadable_paths,omitempty"`
	// AwaitsRepair says that some of the damaged files may only have moved since a salvage.
	AwaitsRepair bool `json:"awaits_repair,omitempty"`
	// PendingBytes belong to no file, and are being written or are about to be freed. They are no problem.
	PendingBytes uint64 `json:"pending_bytes"`

	// Problems counts findings of every kind, and Remaining those that are still there.
	Problems  int64          `json:"problems"`
	Remaining int64          `json:"remaining"`
	Kinds     map[Kind]int64 `json:"kinds"`
	Findings  []Finding      `json:"findings"`

	ReclaimedBytes  uint64 `json:"reclaimed_bytes"`
	RepairedExtents int64  `json:"repaired_extents"`
	// Unexamined names block servers that did not answer, or were catching up.
	Unexamined []string `json:"unexamined,omitempty"`

	seed          maphash.Seed
	seen          map[uint64]bool
	damaged, lost map[file]bool
	// places says where in DamagedPaths a file is.
	places map[file]int
	// hasSureLoss says that a pass beside the mounts has found a loss that no repair will undo.
	hasSureLoss bool
}

// A file is listed once. One in a snapshot goes by its path, since it shares its number with the live one, and each of its pieces may have a holder.
type file struct {
	inode paddock.Inode
	path  string
}

// files yields each file that lacks the finding's bytes, with its path.
func (f *Finding) files() iter.Seq2[file, string] {
	return func(yield func(file, string) bool) {
		for _, path := range append([]string{f.Path}, f.SnapshotPaths...) {
			key := file{inode: f.Inode}
			if isInSnapshot(path) {
				key = file{path: path}
			}
			if !yield(key, path) {
				return
			}
		}
	}
}

func newReport() *Report {
	return &Report{DamagedPaths: []string{}, LostPaths: []string{}, Findings: []Finding{}, Kinds: map[Kind]int64{},
		seed: maphash.MakeSeed(), seen: map[uint64]bool{}, damaged: map[file]bool{}, lost: map[file]bool{}, places: map[file]int{}}
}

// identity is the same when a later round, or another part, finds the same thing.
func (r *Report) identity(f *Finding) uint64 {
	return maphash.Comparable(r.seed, struct {
		Kind
		Subject
		detail string
	}{f.Kind, f.Subject, f.Detail})
}

// add reports whether the finding is news.
func (r *Report) add(f *Finding) bool {
	if r.seen[r.identity(f)] {
		return false
	}
	r.seen[r.identity(f)] = true
	if f.Kind == KnownLoss {
		return r.noteKnownLoss(f)
	}
	r.Problems++
	r.Kinds[f.Kind]++
	if len(r.Findings) < maxListed {
		r.Findings = append(r.Findings, *f)
	}
	switch f.Kind {
	case DanglingEntry:
		r.DanglingEntries++
	case DoubleOwned:
		r.DoubleOwnedExtents++
	case LeakedSpace, StrayArena:
		r.LeakedBytes += f.Bytes
	}
	return true
}

func (r *Report) noteKnownLoss(f *Finding) (news bool) {
	if f.Loss { // no repair has reported it yet
		r.noteDamage(f)
		return true
	}
	for key, path := range f.files() {
		if r.damaged[key] || r.lost[key] {
			continue
		}
		if r.lost[key], news = true, true; len(r.LostPaths) < maxListed {
			r.LostPaths = append(r.LostPaths, path)
		}
	}
	return news
}

func (r *Report) noteDamage(f *Finding) {
	for key, path := range f.files() {
		// A file whose links gave out before the root may have been put in lost+found since.
		if at, listed := r.places[key]; listed && !strings.HasPrefix(r.DamagedPaths[at], "/") {
			r.DamagedPaths[at] = path
		}
		if r.damaged[key] {
			continue
		}
		r.damaged[key] = true
		if r.DamagedFiles++; len(r.DamagedPaths) < maxListed {
			r.places[key] = len(r.DamagedPaths)
			r.DamagedPaths = append(r.DamagedPaths, path)
		}
	}
}

func (r *Report) noteUnreadable(findings []Finding) {
	listed := map[paddock.Inode]bool{}
	for _, f := range findings {
		if !listed[f.Inode] && len(listed) < maxListed {
			listed[f.Inode], r.UnreadablePaths = true, append(r.UnreadablePaths, f.Path)
		}
	}
}

func (r *Report) noteMended(f *Finding, reply *mendReply) {
	// A file whose record was lost, or was another's, was listed before its name was known.
	if at, listed := r.places[file{inode: f.Inode}]; listed && reply.Mended && f.Kind == MissingLink {
		r.DamagedPaths[at] = f.Path
	}
	if r.ReclaimedBytes += reply.FreedBytes; reply.Mended && f.Kind == BadCopy {
		r.RepairedExtents++
	}
}

func (r *Report) noteSlice(reply *sliceReply) {
	for _, server := range reply.Silent {
		if !slices.Contains(r.Unexamined, server) {
			r.Unexamined = append(r.Unexamined, server)
		}
	}
}
