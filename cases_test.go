package paddock_test

import (
	"os"
	"os/exec"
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
	accountedFor := slices.Concat(names, strings.Fields(notice),
		[]string{"README.md", "check", "expected-failures", "lib.sh", "on-kernel", "programs", "run-all"})
	entries, err := os.ReadDir("cases")
	if err != nil {
		t.Fatal(err)
	}
	for _, entry := range entries {
		if !slices.Contains(accountedFor, entry.Name()) {
			t.Errorf("cases/%s is neither run nor said to be left out", entry.Name())
		}
	}
}

func TestEveryExpectedFailureIsRunAndIsAKnownIssue(t *testing.T) {
	names, _ := casesToRun(t)
	issues := readText(t, "docs/known-issues.md")
	for _, name := range regexp.MustCompile(`(?m)^[^#\n].*`).FindAllString(readText(t, "cases/expected-failures"), -1) {
		if !slices.Contains(names, name) {
			t.Errorf("%s is expected to fail, but is not run", name)
		}
		if !strings.Contains(issues, "`"+name+"`") {
			t.Errorf("%s is expected to fail, but docs/known-issues.md does not name it", name)
		}
	}
}
