// Package sabotage proves that the simulation can fail. Each test builds it with
// one safeguard patched out, and expects it to be caught. The patches exist only
// here, and reach the compiler through its -overlay flag, so no program has a switch for them.
package sabotage

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
)

type patch struct{ file, old, new string }

var safeguards = []struct {
	name  string
	patch patch
	// unmasked, if it is not empty, replaces patch.new for the seeded schedules. It also takes out a second safeguard that would hide the first's lack.
	unmasked string
	// scenario is the named test that must fail without it.
	scenario string
	// complaint is what the seeded schedules must say without it.
	complaint string
}{
	{
		"the token check",
		patch{"block/gate.go", "d == nil || request.Token != d.token || !d.isOpen() || request.Offset < d.start", "d == nil"}, "",
		"TestWriteHeldInTheNetworkUntilAfterTheFenceIsRefusedByToken", "fenced: .* wrote under token",
	},
	{
		"the epoch check",
		// Most of what a fenced mount sends is also late, and that refusal would hide the lack of this one.
		patch{"meta/change.go", "if standing.Fenced {", "if false {"}, "if a.late = false; false {",
		"TestPublicationHeldInTheNetworkUntilAfterTheFenceIsRefusedInEveryPartition", "linearizable: |fenced: ",
	},
	{
		"the drain",
		patch{"block/server.go", "if drained != nil {", "if false {"}, "",
		"TestArenaIsNotHandedOnWhileAnAdmittedWriteIsStalledOnDisk", "fenced: .* wrote under token",
	},
	{
		"the block server's sync",
		patch{"block/commit.go", "err := v.disk.Sync(); err != nil", "false"}, "",
		// The healer nearly always meets the loss before a reader or the scrubber is heard, and only a schedule's first complaint counts.
		"TestPowerLossEverywhereLosesNothingConfirmed", "could not read|found lost data|does not heal: .* no server that is up has a sound one",
	},
	{
		"the metadata server's sync",
		// The mark stands still too. Otherwise the witnesses would notice the loss, and the cluster would wait and answer nothing wrong.
		patch{"store/host/raft_writer.go", "err := n.disk.SyncBeside(batch, func(changes uint64) {",
			"err := func(func(uint64)) error { return n.disk.Log.Commit(batch, pebble.NoSync) }(func(changes uint64) {"},
		"mark, isNoted = 0, true; err := func(func(uint64)) error { return n.disk.Log.Commit(batch, pebble.NoSync) }(func(changes uint64) {",
		"TestPowerLossEverywhereLosesNothingConfirmed", "linearizable: |whole: ",
	},
	{
		"the retry record",
		patch{"meta/change.go", "schema.Put(tx, key, a.receipt)", ""}, "",
		"TestRetriedCallTakesEffectOnce", "linearizable: |whole: ",
	},
	{
		"the check of other delegations",
		patch{"fs/namespace/delegations.go", "live = append(live, holder)", ""}, "",
		"TestDelegatedCounterLosesNoStoreAndStarvesNoMountAcrossElectionsAndLostReplies", "delegated twice: ",
	},
	{
		"the recall from a shelf",
		patch{"meta/grant/shelf.go", "owed[w] = w.recall(k)", "_ = w"}, "",
		"TestNamesThatWereNeverAskedForAreCachedAndNeverStale", "linearizable: .*library",
	},
	{
		"the recall of a complete directory",
		patch{"meta/grant/shelf.go", "l.hold(w, CompleteKey(own), lent)", "lent[CompleteKey(own)] = nil"}, "",
		"TestNamesThatWereNeverAskedForAreCachedAndNeverStale", "linearizable: .*library",
	},
}

func TestSimulationMissesEachSafeguard(t *testing.T) {
	for _, safeguard := range safeguards {
		t.Run(safeguard.name, func(t *testing.T) {
			t.Parallel()
			sim := buildWith(t, "lab/sim", safeguard.patch)
			expectFailure(t, "--- FAIL: "+safeguard.scenario, sim, "-test.run=^"+safeguard.scenario+"$")
			if safeguard.unmasked != "" {
				sim = buildWith(t, "lab/sim", patch{safeguard.patch.file, safeguard.patch.old, safeguard.unmasked})
			}
			expectInSchedules(t, safeguard.complaint, sim)
		})
	}
}

func expectInSchedules(t *testing.T, complaint, sim string, flags ...string) {
	usual := []string{"-test.run=Seeded", "-sim.count=2000", "-sim.jobs=4", "-sim.seek=" + complaint, "-sim.failures=1", "-sim.out=" + t.TempDir()}
	expectFailure(t, complaint, sim, append(usual, flags...)...)
}

// buildWith builds the tests of a package beneath internal/.
func buildWith(t *testing.T, pkg string, patches ...patch) (binary string) {
	dir, replaced := t.TempDir(), map[string]string{}
	for i, p := range patches {
		original, err := filepath.Abs(filepath.Join("../../..", p.file))
		if err != nil {
			t.Fatal(err)
		}
		source, err := os.ReadFile(cmp.Or(replaced[original], original))
		if n := bytes.Count(source, []byte(p.old)); err != nil || n != 1 {
			t.Fatalf("the patch no longer applies: %s has %q %d times (%v)", p.file, p.old, n, err)
		}
		replaced[original] = filepath.Join(dir, fmt.Sprintf("patched%d.go", i))
		if err := os.WriteFile(replaced[original], bytes.Replace(source, []byte(p.old), []byte(p.new), 1), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	overlay, binary := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "sim.test")
	replacements, err := json.Marshal(map[string]any{"Replace": replaced})
	if err := errors.Join(err, os.WriteFile(overlay, replacements, 0o644)); err != nil {
		t.Fatal(err)
	}
	if output, err := exec.Command("go", "test", "-c", "-vet=off", "-overlay", overlay, "-o", binary, filepath.Join("../../..", pkg)).CombinedOutput(); err != nil {
		t.Fatalf("the patched code does not build: %v\n%s", err, output)
	}
	return binary
}

func expectFailure(t *testing.T, complaint, binary string, args ...string) {
	output, err := exec.Command(binary, args...).CombinedOutput()
	found := regexp.MustCompile("(" + complaint + ").*").Find(output)
	if err == nil || found == nil {
		t.Fatalf("%v did not fail with %q:\n%s", args, complaint, output)
	}
	t.Logf("caught: %s\n%s", found, regexp.MustCompile(`from seed.*`).Find(output))
}
