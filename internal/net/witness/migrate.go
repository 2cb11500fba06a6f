package witness

import (
	"slices"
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

// lineage returns the boots that led a server to the mark. The first stands for all that are too old to have left a gap.
func (l *format1Ledger) lineage(server string, mark uint64) (boots Lineage) {
	for _, g := range l.Gaps {
		if g.Server == server && g.Before <= mark {
			boots = append(boots, Boot{First: g.Before, Last: mark, Vouched: g.Before <= l.Marks["/vouched/"+server]})
			mark = g.After
		}
	}
	boots = append(boots, Boot{Last: mark})
	slices.Reverse(boots)
	return boots
}

// recallFormat1 gives the witness the lineages that the gaps in its ledger show, if that has any.
func (w *Witness) recallFormat1(saved []byte, known *testimony) {
	if w.format1.UnmarshalMsg(checked(saved)); len(w.format1.Gaps) == 0 {
		return
	}
	known.Lineages = map[string]Lineage{}
	for server := range known.Seen {
		if len(known.Lineages) < maxLineages {
			known.Lineages[server] = w.format1.lineage(server, known.Marks[server]).told()
		}
	}
}

// Format1Lineage returns the lineage of this witness's own server, whose disk is of format 1 and has that mark.
// The server must store it before the witness is called, since the ledger's next save drops the gaps.
func (w *Witness) Format1Lineage(name string, mark uint64) Lineage {
	return w.format1.lineage(name, mark)
}
