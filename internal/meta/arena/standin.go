package arena

import (
	"strings"
	"time"

	"github.com/paddockfs/paddock/internal/fs/schema"
)

// A server that returns on another disk may have a new one, or only the mount point of one that is late. What is written
// there is hidden once the real disk is mounted. That is one lost copy, unless the arena's other servers did the same.
//
// So no arena is placed on *stand-ins* alone: disks that have not been proved to hold all that their servers should.
// One that is seen to be a bare mount point stands in for good. That cannot always be seen, as from inside a container,
// so for a while any disk that has been refilled is given an older partner if there is one.

// probation is long enough for an operator to notice a disk that was not mounted.
const probation = 24 * time.Hour

func (m member) standsIn() bool {
	if m.sameDisk() {
		return m.record.StandIn
	}
	return m.record.Disk != 0 && (m.said.Disk != m.record.FormerDisk || m.isBare())
}

// established reports whether the server's disk has not lately turned up empty.
func (m member) established() bool {
	return !m.standsIn() && (!m.sameDisk() || time.Since(time.Unix(m.record.ReplacedAt, 0)) > probation)
}

// isBare reports whether the server's file lies where its disk used to be mounted, and nothing is mounted there now.
func (m member) isBare() bool {
	return strings.HasPrefix(m.said.Path, m.record.MountPoint+"/") && len(m.said.MountPoint) < len(m.record.MountPoint)
}

// noteDisk records the disk that the server has caught up on.
func (m member) noteDisk(s *schema.BlockServer) {
	switch disk := m.said.Disk; {
	case s.Disk == 0 || s.Disk == disk:
	case s.FormerDisk == disk && !m.isBare():
		s.FormerDisk, s.ReplacedAt, s.StandIn = 0, 0, false
	case s.StandIn:
		s.ReplacedAt = time.Now().Unix()
	default:
		s.FormerDisk, s.ReplacedAt, s.StandIn = s.Disk, time.Now().Unix(), true
	}
	if s.Disk = m.said.Disk; !s.StandIn {
		s.MountPoint = m.said.MountPoint
	}
}

// acceptDisk ends the standing in of a server that had caught up before the scan, if that found it to lack nothing.
// While other disks are missing, this one may be late for the same reason, and merely have held little.
func (p *pass) acceptDisk(m member) error {
	if !m.whole() || !m.record.StandIn || m.isBare() || p.unproved[m.name] || p.missing {
		return nil
	}
	return p.changeServer(m.name, func(s *schema.BlockServer) {
		if s.Disk == m.said.Disk {
			s.StandIn, s.MountPoint = false, m.said.MountPoint
		}
	})
}
