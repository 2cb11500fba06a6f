package disk

import (
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/paddockfs/paddock"
)

// firstManifest is that of a new database, which begins with one record and not two.
const firstManifest = "MANIFEST-000001"

// checkManifest fails if the log's manifest is damaged in either of its first two records. They were synced before
// it became current, and after a start the second tells of all that the last run had left in its journal.
//
// Pebble takes a damaged record for a torn end, and deletes the tables that it then does not know. A later record may really
// be torn, but its loss leaves a hole in a Raft log, which is noticed. This one may leave a log without its replicas.
// Any other trouble is left for Pebble to meet.
func (d *Disk) checkManifest() error {
	name, err := atomicfs.ReadMarker(d.config.FS, d.path(logDir), "manifest")
	if err != nil || name == "" || name == firstManifest {
		return nil
	}
	file, err := d.config.FS.Open(d.path(logDir, name))
	if err != nil {
		return nil
	}
	defer file.Close()
	records := record.NewReader(file, 0)
	for range 2 {
		next, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, next)
		}
		if err == io.EOF || record.IsInvalidRecord(err) {
			return fmt.Errorf("%s: %w: %v", d.path(logDir, name), paddock.ErrCorrupt, err)
		} else if err != nil {
			return nil
		}
	}
	return nil
}
