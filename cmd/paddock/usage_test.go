package main

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// wantOneLine checks that a command failed with a single line that has the advice in it.
func wantOneLine(t *testing.T, result clustertest.Result, advice string) {
	t.Helper()
	if result.Code == 0 || result.Stdout != "" || strings.Count(result.Stderr, "\n") != 1 || !strings.Contains(result.Stderr, advice) {
		t.Errorf("wanted a failure, and one line with %q; got status %d and:\n%s%s", advice, result.Code, result.Stdout, result.Stderr)
	}
}

// wantUntouched fails the test unless dir's files are the same when the returned function is called.
func wantUntouched(t *testing.T, dir string) func() {
	survey := func() map[string][32]byte {
		sums := map[string][32]byte{}
		must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				var content []byte
				content, err = os.ReadFile(path)
				sums[path] = sha256.Sum256(content)
			}
			return err
		}))
		return sums
	}
	before := survey()
	return func() {
		t.Helper()
		if after := survey(); !maps.Equal(before, after) {
			maps.DeleteFunc(after, func(path string, sum [32]byte) bool { return before[path] == sum })
			t.Errorf("%s was changed; new or different: %v", dir, slices.Sorted(maps.Keys(after)))
		}
	}
}

// initOne describes a filesystem with one server of each kind, and starts neither.
func initOne(t *testing.T) *cluster.Config {
	addrs, err := cluster.FreeAddrs(2)
	must(t, err)
	dir := t.TempDir()
	if result := clustertest.Run(t, "init", "--dir", dir, "--meta", addrs[0], "--block", addrs[1]); result.Code != 0 {
		t.Fatal(result.Stderr)
	}
	config, err := cluster.Load(filepath.Join(dir, cluster.ConfigName))
	must(t, err)
	return config
}

func TestBadFlagsGetOneLineAndMakeNothing(t *testing.T) {
	t.Parallel()
	for line, advice := range map[string]string{
		"up":                                          "--dir DIR",
		"upp":                                         "unknown command",
		"credential frobnicate":                       "unknown command",
		"up --dir DIR --bogus":                        "--help",
		"up --dir DIR extra":                          "--help",
		"up --dir DIR --config DIR/cluster.json":      "not both",
		"up --dir DIR --meta 0":                       "must be from 1",
		"up --dir DIR --mounts -1":                    "at least 0",
		"up --dir DIR --partitions 0":                 "partitions must be",
		"up --dir DIR --copies 4":                     "number of block servers",
		"up --dir DIR --lease 10":                     "missing unit",
		"up --dir DIR --lease 1ms":                    "at least",
		"init --dir DIR":                              "at least one metadata server",
		"init --dir DIR --meta m1 --block b1:7410":    "HOST:PORT",
		"init --dir DIR --meta h:7400 --block h:7400": "address of its own",
		"init --dir DIR --meta ../x=h:1 --block h:2":  "cannot be a name",
		"meta --dir DIR":                              "name",
		"block --dir DIR --name b --capacity lots":    "512MiB",
		"mount --dir DIR":                             "--help",
		"fence --dir DIR":                             "--help",
		"status --dir DIR":                            "paddock up",
		"down --dir DIR":                              "paddock up",
	} {
		t.Run(line, func(t *testing.T) {
			dir := filepath.Join(t.TempDir(), "new")
			args := strings.Fields(line)
			for i := range args {
				args[i] = strings.Replace(args[i], "DIR", dir, 1)
			}
			wantOneLine(t, clustertest.Run(t, args...), advice)
			if _, err := os.Stat(dir); err == nil {
				t.Error("the directory was made")
			}
		})
	}
}

func TestEveryCommandHasAnExampleAndTakesConfigWithDir(t *testing.T) {
	var visit func(*cobra.Command)
	visit = func(command *cobra.Command) {
		if !command.HasSubCommands() && !command.Hidden && command.Example == "" && (command.Parent() == command.Root() || command.Parent().Example == "") {
			t.Errorf("%s has no example", command.CommandPath())
		}
		if command.Flag("dir") != nil && command.Flag("config") == nil {
			t.Errorf("%s takes --dir but not --config", command.CommandPath())
		}
		for _, child := range command.Commands() {
			visit(child)
		}
	}
	visit(newRootCommand())
}

func TestADirectoryThatHoldsOtherFilesIsLeftAlone(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "thesis"), []byte("the only copy"), 0o644))
	defer wantUntouched(t, dir)()
	wantOneLine(t, clustertest.Run(t, "up", "--dir", dir, "--mounts", "0", "--detach"), "new or empty directory")
	wantOneLine(t, clustertest.Run(t, "init", "--dir", dir, "--meta", "m:1", "--block", "b:1"), "new or empty directory")
}

func TestAPortInUseIsNamedBeforeTheDiskIsTouched(t *testing.T) {
	t.Parallel()
	config := initOne(t)
	squatter, err := net.Listen("tcp", config.Meta[0].Addr)
	must(t, err)
	defer squatter.Close()
	defer wantUntouched(t, config.Dir())()
	wantOneLine(t, clustertest.Run(t, "meta", "--config", config.Path, "--name", "meta1", "--metrics", "off"), config.Meta[0].Addr+" is in use")
}

func TestUnreachableServersGetOneLine(t *testing.T) {
	t.Parallel()
	config := initOne(t)
	for _, args := range [][]string{{"status"}, {"status", "--json"}, {"fence", "mount1"}, {"mount", "--wait", "1s", t.TempDir()}} {
		wantOneLine(t, clustertest.Run(t, append(args, "--config", config.Path)...), "no metadata server can be reached")
	}
}

func TestADescriptionOfAnotherVersionIsNotGuessedAt(t *testing.T) {
	t.Parallel()
	config := initOne(t)
	config.Version++
	must(t, config.Save())
	defer wantUntouched(t, config.Dir())()
	wantOneLine(t, clustertest.Run(t, "up", "--dir", config.Dir(), "--detach"), "version 2")
}

func TestAnotherFilesystemsDiskAndServersAreRefused(t *testing.T) {
	t.Parallel()
	theirs, ours := clustertest.Start(t, "--meta", "1", "--block", "1", "--mounts", "1"), initOne(t)
	writeFile(t, theirs.Mount(1, "frame"), "theirs")

	misdirected := *ours
	misdirected.Path, misdirected.Meta = filepath.Join(ours.Dir(), "misdirected.json"), theirs.Meta
	must(t, misdirected.Save())
	for _, args := range [][]string{{"status"}, {"mount", "--wait", "0", t.TempDir()}} {
		wantOneLine(t, clustertest.Run(t, append(args, "--config", misdirected.Path)...), fmt.Sprintf("belongs to filesystem %q", theirs.Filesystem))
	}
	wantOneLine(t, theirs.Run("status", "--credential", ours.CredentialPath(cluster.AdminName)), "made together")

	theirs.Must("down")
	untouched := wantUntouched(t, filepath.Join(theirs.Dir(), "data"))
	for _, n := range cluster.WithRole(theirs.Nodes, cluster.RoleMeta, cluster.RoleBlock) {
		wantOneLine(t, clustertest.Run(t, n.Role, "--dir", ours.Dir(), "--name", n.Name, "--data", n.Data, "--metrics", "off"), theirs.Filesystem)
	}
	untouched()
	theirs.Up()
	wantFile(t, theirs.Mount(1, "frame"), "theirs")
}

func TestADiskOfALaterVersionIsLeftAlone(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--mounts", "0")
	c.Must("down")
	stamp := filepath.Join(c.Node("meta1").Data, "store", "STAMP")
	text, err := os.ReadFile(stamp)
	must(t, err)
	writeFile(t, stamp, strings.Replace(string(text), `"format":`, `"format":9`, 1))
	defer wantUntouched(t, c.Node("meta1").Data)()
	wantOneLine(t, c.Run("up", "--detach"), "run the version that wrote it")
	if stopped := cluster.Stopped(c.Nodes); len(stopped) != len(c.Nodes) {
		t.Errorf("up failed, and stopped only %v", names(stopped))
	}
}

func TestWhatIsRunningIsNotStartedTwice(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--mounts", "1")
	epoch := c.Status().Live("mount1")
	wantOneLine(t, c.Run("up", "--detach"), "already up")
	wantOneLine(t, c.Run("up", "--detach", "--partitions", "7"), "was made with --partitions")
	wantOneLine(t, c.Run("mount", "--name", "mount1", c.Mount(1)), "in use")
	wantOneLine(t, c.Run("fence", "mount9"), "no mount called")
	for _, n := range c.Nodes {
		pid := n.Pid()
		wantOneLine(t, clustertest.Run(t, n.Argv[1:]...), "already running")
		wantFile(t, n.Pidfile, fmt.Sprintln(pid))
	}
	if now := c.Status().Live("mount1"); now != epoch {
		t.Errorf("the running mount went from epoch %d to %d", epoch, now)
	}
}
