package paddock_test

import (
	"go/build"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func architecture(t *testing.T) string {
	text, err := os.ReadFile("ARCHITECTURE.md")
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// listedPackages returns the directories under internal that the architecture lists, in its order.
func listedPackages(t *testing.T) (dirs []string) {
	for _, line := range regexp.MustCompile(`(?m)^ {8}([\w/]+)/ `).FindAllStringSubmatch(architecture(t), -1) {
		dirs = append(dirs, path.Join("internal", line[1]))
	}
	return dirs
}

func TestImportsPointDownTheArchitecturesList(t *testing.T) {
	listed := listedPackages(t)
	for rank, dir := range listed {
		p, err := build.ImportDir(dir, 0)
		if err != nil {
			t.Errorf("%s is listed: %v", dir, err)
			continue
		}
		for _, name := range p.Imports {
			imported, ours := strings.CutPrefix(name, "github.com/paddockfs/paddock/")
			if ours && slices.Index(listed, imported) < rank && p.Name != "storetest" {
				t.Errorf("%s imports %s, which is not listed below it", dir, imported)
			}
		}
	}
}

func TestArchitectureListsEveryPackage(t *testing.T) {
	listed := listedPackages(t)
	err := filepath.WalkDir("internal", func(file string, _ fs.DirEntry, err error) error {
		if path.Ext(file) == ".go" && !slices.Contains(listed, path.Dir(file)) {
			t.Errorf("%s is not listed", path.Dir(file))
			return fs.SkipDir
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestArchitectureNamesOnlyFilesThatExist(t *testing.T) {
	for _, named := range regexp.MustCompile("`([a-z_/]+\\.go)`").FindAllStringSubmatch(architecture(t), -1) {
		if _, err := os.Stat(path.Join("internal", named[1])); err != nil {
			t.Error(err)
		}
	}
}

// linked returns every package that dirs import, directly or not.
func linked(t *testing.T, dirs ...string) []string {
	out, err := exec.Command("go", append([]string{"list", "-deps"}, dirs...)...).Output()
	if err != nil {
		t.Fatal(err)
	}
	return strings.Fields(string(out))
}

func TestOnlyTheMetadataServerLinksPebbleAndRaft(t *testing.T) {
	for _, name := range linked(t, "./internal/mount/...", "./internal/client/...", "./internal/block/...") {
		if strings.Contains(name, "cockroachdb/pebble") || strings.Contains(name, "etcd.io/raft") {
			t.Errorf("the mount or the block server links %s", name)
		}
	}
}

func TestNoNodeLinksATestRig(t *testing.T) {
	for _, name := range linked(t, "./internal/mount/...", "./internal/meta/...", "./internal/block/...") {
		if strings.Contains(name, "paddock/internal/lab/") {
			t.Errorf("a node links %s", name)
		}
	}
}
