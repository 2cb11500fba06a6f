package arena

import (
	"time"

	"github.com/paddockfs/paddock/internal/fs/schema"
)

// A server that returns on another disk may have a new one, or only the mount point of one that is late. What is written
// there is hidden once the real disk is mounted. That is one lost copy, unless the arena's other servers did the same.
//
// So no arena is placed on *stand-ins* alone: disks that have not been proved to hold all that their servers should.
// A disk that has been refilled may be a mount point all the same, so for a while it is given an older partner if there is one.

// probation is long enough for an operator to notice a disk that was not mounted.
const probation = 24 * time.Hour

func (m member) standsIn() bool {
	if m.sameDisk() {
		return m.record.StandIn
	}
	return m.record.Disk != 0 && m.said.Disk != m.record.FormerDisk
}

// established reports whether the server's disk has not lately turned up empty.
func (m member) established() bool {
	return !m.standsIn() && (!m.sameDisk() || time.Since(time.Unix(m.record.ReplacedAt, 0)) > probation)
}

// noteDisk records the disk that a server has caught up on.
func noteDisk(s *schema.BlockServer, disk uint64) {
	switch {
	case s.Disk == 0 || s.Disk == disk:
	case s.FormerDisk == disk:
		s.FormerDisk, s.ReplacedAt, s.StandIn = 0, 0, false
	case s.StandIn:
		s.ReplacedAt = time.Now().Unix()
	default:
		s.FormerDisk, s.ReplacedAt, s.StandIn = s.Disk, time.Now().Unix(), true
	}
	s.Disk = disk
}

// acceptDisk ends the standing in of a server that had caught up before the scan, if that found it to lack nothing.
// While other disks are missing, this one may be late for the same reason, and merely have held little.
func (p *pass) acceptDisk(m member) error {
	if !m.whole() || !m.record.StandIn || p.unproved[m.name] || p.missing {
		return nil
	}
	return p.changeServer(m.name, func(s *schema.BlockServer) { s.StandIn = s.StandIn && s.Disk != m.said.Disk })
}
