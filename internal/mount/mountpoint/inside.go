package mountpoint

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Inside returns the device of our topmost mount there, or 0, and the paths within it on which this namespace has other mounts, in order.
func Inside(mountpoint string) (device uint64, paths []string) {
	stack := stackAt(mountpoint)
	if len(stack) == 0 {
		return 0, nil
	}
	top, entries := stack[len(stack)-1], table()
	for _, e := range entries {
		isOnTop := func(parent entry) bool {
			return parent.id == e.parent && parent.device == top.device && parent.where == top.where
		}
		if path, within := strings.CutPrefix(e.where, top.where+"/"); within && slices.ContainsFunc(entries, isOnTop) {
			paths = append(paths, strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`).Replace(path))
		}
	}
	slices.Sort(paths)
	return top.device, slices.Compact(paths)
}

// WasInside returns what the last process has given to SetInside.
func (n *Note) WasInside() []string {
	dir := NotesDir()
	if dir == "" {
		return nil
	}
	text, _ := os.ReadFile(n.insideIn(dir)) // most have no such note
	return strings.FieldsFunc(string(text), func(r rune) bool { return r == 0 })
}

// SetInside notes the paths of Inside. The table may have lost them when the next process looks, since some kernels detach a mount whose name cannot be looked up.
func (n *Note) SetInside(paths []string) error {
	dir := NotesDir()
	if dir == "" {
		return nil // Publish has said so
	}
	path := n.insideIn(dir)
	if len(paths) == 0 {
		if err := os.Remove(path); !errors.Is(err, os.ErrNotExist) {
			return err
		}
		return nil
	}
	if err := os.WriteFile(path+".draft", []byte(strings.Join(paths, "\x00")), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".draft", path)
}

func (n *Note) insideIn(dir string) string { return filepath.Join(dir, "inside."+n.name) }
