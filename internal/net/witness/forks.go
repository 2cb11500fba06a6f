package witness

import "maps"

// A server that went back may be down when two witnesses meet that have each seen one side of that. So witnesses also keep
// the end of each server's lineage. If each of two has seen a mark that the other's lineage abandons, the server's history has forked.
// Nothing that they have stored says which side is the live one, so they take nothing from each other until the server has judged.

// These keep a ledger within the room that a block server has for it.
const (
	toldBoots   = 8
	maxLineages = 64
)

func (t *testimony) view() View { return View{t.Seen, t.Lineages} }

// View returns what this witness has seen of the other servers. It must not be changed.
func (w *Witness) View() View { return w.latest.Load().view() }

// Doubts reports whether the other has a mark that is not in this view's lineages. It is either later, or of another history.
func (v View) Doubts(other View) bool {
	for server, mark := range other.Seen {
		if v.Lineages[server].Abandons(mark) {
			return true
		}
	}
	return false
}

// Forks reports whether the two have seen different histories of some server.
func (v View) Forks(other View) bool {
	for server, mark := range other.Seen {
		if v.Lineages[server].Abandons(mark) && other.Lineages[server].Abandons(v.Seen[server]) {
			return true
		}
	}
	return false
}

// forks is false across incarnations, since the later of those is the live one.
func (t *testimony) forks(other *testimony) bool {
	return t.Incarnation == other.Incarnation && t.view().Forks(other.view())
}

// takeLineage keeps the teller's, if it ends with the boot in Seen.
func (t *testimony) takeLineage(told *statement) (isNews bool) {
	boot, kept := told.Recorded.Boot, t.Lineages[told.Teller]
	if len(told.Lineage) == 0 || t.Seen[told.Teller].Boot != boot || len(kept) > 0 && kept[len(kept)-1].ID == boot || len(kept) == 0 && len(t.Lineages) >= maxLineages {
		return false
	}
	next := map[string]Lineage{}
	maps.Copy(next, t.Lineages)
	next[told.Teller], t.Lineages = told.Lineage, next
	return true
}
