package paddock_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func readText(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// casesToRun returns the cases that "make cases" runs, and its notice of those that it leaves out.
func casesToRun(t *testing.T) (names []string, notice string) {
	var stderr strings.Builder
	command := exec.Command("bash", "cases/run-all", "--list")
	command.Stderr = &stderr
	out, err := command.Output()
	if err != nil {
		t.Fatalf("%v: %s", err, stderr.String())
	}
	return strings.Fields(string(out)), stderr.String()
}

func TestNoCaseIsLeftOutInSilence(t *testing.T) {
	names, notice := casesToRun(t)
	accountedFor := slices.Concat(names, strings.Fields(notice))
	paths, err := filepath.Glob("cases/*/*")
	if err != nil {
		t.Fatal(err)
	}
	seen := map[string]string{}
	for _, path := range paths {
		name := filepath.Base(path)
		switch {
		case strings.HasPrefix(path, "cases/programs/"):
			continue
		case seen[name] != "":
			t.Errorf("%s has the name of %s", path, seen[name])
		case !slices.Contains(accountedFor, name):
			t.Errorf("%s is neither run nor said to be left out", path)
		}
		seen[name] = path
	}
	scripts, err := filepath.Glob("cases/*-*-*")
	if err != nil || len(scripts) > 0 {
		t.Errorf("%v belong in the folder of an area (%v)", scripts, err)
	}
}

func TestEveryListedCaseIsRunAndIsInTheManual(t *testing.T) {
	names, notice := casesToRun(t)
	names = append(names, strings.Fields(notice)...) // on-kernel runs those
	text := readText(t, "README.md") + readText(t, "docs/known-issues.md")
	listed := map[string]bool{}
	for _, list := range []string{"cases/expected-failures", "cases/impossible"} {
		for _, name := range regexp.MustCompile(`(?m)^[^#\n].*`).FindAllString(readText(t, list), -1) {
			switch {
			case listed[name]:
				t.Errorf("%s is listed twice", name)
			case !slices.Contains(names, name):
				t.Errorf("%s is in %s, but is not run", name, list)
			case !strings.Contains(text, "`"+name+"`"):
				t.Errorf("%s is in %s, but neither README.md nor docs/known-issues.md names it", name, list)
			}
			listed[name] = true
		}
	}
	for _, name := range names {
		if !listed[name] && strings.Contains(text, "`"+name+"`") {
			t.Errorf("%s is named as a known issue, but is not listed as failing", name)
		}
	}
}
