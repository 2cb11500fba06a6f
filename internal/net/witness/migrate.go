package witness

import (
	"strings"

	"github.com/paddockfs/paddock"
)

// undrawn stands for the founding of a filesystem that was made before foundings were drawn.
const undrawn = 1

// migrate reads a ledger of format 1, which kept more than marks among them, and knew no boots. The next save has the new form.
func (t *testimony) migrate() {
	from := t.Format
	if t.Format = paddock.Format; from != 0 || len(t.Marks) == 0 {
		return
	}
	t.Founding, t.Seen = max(t.Marks["/founding"], undrawn), Recorded{}
	for name := range t.Marks {
		if strings.HasPrefix(name, "/") {
			delete(t.Marks, name)
		}
	}
	for name, mark := range t.Format1Seen {
		t.Seen[name] = Mark{Count: mark}
	}
	t.Format1Seen = nil
}

// Format1Lineage is that of a disk of format 1. All its starts count as one boot, whose ID is zero.
func Format1Lineage() Lineage { return Lineage{{}} }
