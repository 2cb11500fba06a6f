package arena

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// A server that returns on another disk may have a new one, or only the mount point of one that is late. What is written
// there is hidden once the real disk is mounted. That is one lost copy, unless the arena's other servers did the same.
// An older copy of its own disk may likewise have been attached by mistake.
//
// So no arena is placed on *stand-ins* alone: disks that have not been proved to hold all that their servers should.
// One that is seen to be a bare mount point stands in for good. That cannot always be seen,
// so for a while any disk that has been refilled is given an older partner if there is one.

// probation is long enough for an operator to notice a disk that was not mounted.
const probation = 24 * time.Hour

// tallyPause is how far the stored tallies may be behind. For copies of a disk that are no older, see lastwrites.go.
const tallyPause = time.Second

func (m member) standsIn() bool {
	return m.record.Disk != 0 && !m.hasDiskBack() && (m.record.StandIn || !m.sameDisk() || m.wentBack() || m.isBareCopy() || m.isSwapped() || m.isUnchecked())
}

// isBareCopy reports whether the server has started on a copy of its file that its disk would hide. No tally shows one that lacks nothing.
func (m member) isBareCopy() bool { return m.isOnOtherFile() && m.isBare() }

// isOnOtherFile reports whether the server's file is not the last that was accepted.
func (m member) isOnOtherFile() bool { return m.record.File != 0 && m.said.File != m.record.File }

// isSwapped reports whether a leader has seen a copy take the place of the server's file. It may lack nothing that files still have.
// The original may come back, so the copy is accepted only beside a server that is sure, or on the operator's word.
func (m member) isSwapped() bool {
	if !m.isOnOtherFile() {
		return false
	}
	if s := m.record; s.StandIn { // which goes on describing the original
		return s.FormerDisk == m.said.Disk && (s.SawSwap || s.FormerTally <= m.said.FirstTally) && s.MountPoint == m.said.MountPoint && s.MountRoot == m.said.MountRoot
	}
	return m.sameDisk() && m.swappedBoot == m.said.Boot
}

// noteRun is given the description that the server's present one has replaced. A copy elsewhere has been moved on purpose.
func (m *member) noteRun(last block.Description) {
	isInPlace := last.Path == m.said.Path && last.MountPoint == m.said.MountPoint && last.MountRoot == m.said.MountRoot
	if last.Boot != 0 && isInPlace && (last.File == m.record.File || m.swappedBoot == last.Boot) && !m.record.StandIn {
		m.swappedBoot = m.said.Boot
	}
}

// wentBack reports whether the server has started on an older copy of its disk.
func (m member) wentBack() bool {
	return m.sameDisk() && m.said.Boot != m.record.TallyBoot && m.said.FirstTally < m.record.Tally
}

// hasDiskBack reports whether the server has started on the disk that another stood in for, and not on a copy that would be doubted in its place.
func (m member) hasDiskBack() bool {
	if m.isSwapped() || m.isBareCopy() {
		return false
	}
	mayBeTheStandIn := m.sameDisk() && m.record.Tally >= m.record.FormerTally && !m.wentBack()
	return m.record.StandIn && m.said.Disk == m.record.FormerDisk && m.said.FirstTally >= m.record.FormerTally && !mayBeTheStandIn
}

// established reports whether the server's disk has not lately turned up empty.
func (m member) established() bool {
	return !m.standsIn() && (!m.sameDisk() || time.Since(time.Unix(m.record.ReplacedAt, 0)) > probation)
}

// isBare reports whether the server's file lies where its disk used to be mounted, and nothing is mounted there now.
// A container or a unit binds that directory either way. So any other subdirectory counts, unless it lies beside the last and is not bound over itself.
func (m member) isBare() bool {
	if m.said.MountPoint == m.record.MountPoint {
		was, now := m.record.MountRoot, m.said.MountRoot
		isOtherSubdirectory := was != "" && now != was && len(now) > len("/")
		return isOtherSubdirectory && (!liesBeside(now, was) || strings.HasSuffix(m.said.MountPoint, now))
	}
	return strings.HasPrefix(m.said.Path, m.record.MountPoint+"/") && len(m.said.MountPoint) < len(m.record.MountPoint)
}

// liesBeside reports whether two directories are as deep below the same top one, as the volumes of containers are.
func liesBeside(dir, other string) bool {
	a, b := strings.Split(dir, "/"), strings.Split(other, "/")
	return len(a) == len(b) && len(a) > 1 && a[1] == b[1]
}

// noteDisk brings a server's record up to date with the disk that it is on.
func (m member) noteDisk(s *schema.BlockServer) {
	switch m.record = *s; {
	case m.hasDiskBack():
		s.FormerDisk, s.FormerTally, s.ReplacedAt, s.StandIn = 0, 0, 0, false
		s.Suspect = s.Suspect || m.behind() // its copies may have yet to be judged
	case m.standsIn() && !s.StandIn:
		s.FormerDisk, s.FormerTally, s.ReplacedAt, s.StandIn = s.Disk, s.Tally, time.Now().Unix(), true
		s.SawSwap = m.swappedBoot == m.said.Boot
	case m.standsIn() && !m.sameDisk():
		s.ReplacedAt = time.Now().Unix()
	}
	if s.Disk, s.Tally, s.TallyBoot = m.said.Disk, m.said.Tally, m.said.Boot; !s.StandIn {
		s.MountPoint, s.MountRoot = m.said.MountPoint, m.said.MountRoot
	}
}

// A tallyOrder asks for a server's tally to be stored now.
type tallyOrder struct {
	server member
	done   chan error
}

// tallyLoop stores how far each disk has got. Another disk is noted only once it has caught up.
// Nothing else stores tallies. A transaction for each tenure that ends would conflict with all the others, and with lendLoop.
func (t *term) tallyLoop() {
	isNoted := func(m member) bool {
		return m.said.Boot == 0 || !m.sameDisk() || m.isUnchecked() || m.said.Tally == m.record.Tally && !m.wentBack()
	}
	var earlier lending
	for due := time.After(tallyPause); ; {
		select {
		case first := <-t.tallyOrders:
			t.answerTallyOrders(withWaiting(first, t.tallyOrders))
		case <-due:
			if unnoted := slices.DeleteFunc(t.fleet(), isNoted); len(unnoted) > 0 {
				if latest, err := t.storeTallies(unnoted, earlier); err == nil { // or the next round tries again
					earlier = lending{latest, time.Now()}
				}
			}
			due = time.After(tallyPause)
		case <-t.ctx.Done():
			return
		}
	}
}

func (t *term) answerTallyOrders(orders []tallyOrder) {
	servers := map[string]member{}
	for _, o := range orders {
		servers[o.server.name] = o.server
	}
	_, err := t.storeTallies(slices.Collect(maps.Values(servers)), lending{})
	for _, o := range orders {
		o.done <- err
	}
}

// storeTallies returns the last token that has been given out.
func (t *term) storeTallies(servers []member, earlier lending) (latest paddock.Token, _ error) {
	err := t.update(t.ctx, func(tx kv.Tx) error {
		latest = paddock.Token(kv.Counter(kv.Peek(tx, schema.LastToken.Key(paddock.Control))))
		for _, m := range servers {
			record := getServer(tx, m.name)
			if m = t.member(m.name); record != nil && record.Disk == m.said.Disk && !m.isUnchecked() {
				m.noteDisk(record)
				m.noteQuiet(record, earlier)
				schema.Put(tx, schema.BlockServerKey(m.name), record)
			}
		}
		return nil
	})
	return latest, errors.Join(err, t.reload(t.ctx))
}

// catchUpTallies returns once the stored tallies count all that the named servers have synced so far.
func (t *term) catchUpTallies(names []string) error {
	began := time.Now()
	return errors.Join(inParallel(names, func(_ int, name string) error {
		t.probe(t.ctx, name)
		m := t.member(name)
		switch {
		case m.upAt.Before(began) || m.isUnchecked():
			return fmt.Errorf("%s has yet to show which disk it is on", name)
		case !m.sameDisk() || m.said.Boot == m.record.TallyBoot && m.said.Tally <= m.record.Tally:
			return nil
		}
		o := tallyOrder{m, make(chan error, 1)}
		select {
		case t.tallyOrders <- o:
			return <-o.done
		case <-t.ctx.Done():
			return paddock.ErrNotLeader
		}
	})...)
}

// A lending is the last token that had been given out at some time.
type lending struct {
	token paddock.Token
	at    time.Time
}

// noteQuiet goes with the storing of a tally. A tenure that was lent well before the server
// gave it, and was not open there, is over, so the tally counts all that was written in it.
func (m member) noteQuiet(s *schema.BlockServer, earlier lending) {
	if s.Boot == m.said.Boot && m.upAt.After(earlier.at.Add(openTimeout)) {
		s.ChangedFrom = max(s.ChangedFrom, min(earlier.token+1, cmp.Or(m.said.OldestToken, everyToken)))
	}
}

// keepSureCopy fails if a copy that is no longer listed must stay, because the listed ones are on disks that may not.
// It lists that copy again in the place of another, if it can.
func (p *pass) keepSureCopy(stray member, id paddock.ArenaID, record *schema.Arena) error {
	listed := record.Listed()
	findCopy := func(test func(member) bool) int {
		return slices.IndexFunc(listed, func(name string) bool { return test(p.member(name)) })
	}
	if stray.standsIn() || len(listed) == 0 || findCopy(member.established) >= 0 {
		return nil
	}
	if stray.established() && !isMoving(record) {
		leaving := listed[max(0, findCopy(func(m member) bool { return m.record.Domain == stray.record.Domain }))]
		if _, err := p.beginMove(id, record, leaving, func(m member) bool { return m.name == stray.name }); !errors.Is(err, errNoRoom) {
			p.wantRescan()
			return cmp.Or(err, errPutOff)
		}
	}
	if findCopy(func(m member) bool { return !m.standsIn() }) < 0 {
		return fmt.Errorf("%s keeps its copy, since the others are on new disks that have yet to be accepted", stray.name)
	}
	return nil
}

// awaitsAcceptance reports whether the server has caught up on a disk that may be accepted as its own.
func (m member) awaitsAcceptance() bool { return m.whole() && m.record.StandIn && !m.isBare() }

// acceptDisk ends the standing in of a server that had caught up before the plan, if that found it to lack nothing.
// While other disks are missing, this one may be late for the same reason, and merely have held little.
func (p *pass) acceptDisk(m member) error {
	if !m.awaitsAcceptance() || p.unproved[m.name] || p.missing {
		return nil
	}
	if slices.ContainsFunc(p.began, member.isSwapped) {
		// A new disk may have been refilled from such a copy, and is then no surer than that.
		if m.isOnOtherFile() && !slices.ContainsFunc(p.began, func(other member) bool { return other.available() && !other.standsIn() }) {
			return nil
		}
		p.wantRescan() // for those that have waited for this one
	}
	return p.changeServer(m.name, func(s *schema.BlockServer) {
		if s.Disk == m.said.Disk && s.TallyBoot == m.said.Boot {
			s.StandIn, s.File, s.MountPoint, s.MountRoot = false, m.said.File, m.said.MountPoint, m.said.MountRoot
		}
	})
}
