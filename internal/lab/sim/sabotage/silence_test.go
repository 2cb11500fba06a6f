package sabotage

import "testing"

func TestTheGrantorsTestsMissEachSafeguardOfASilence(t *testing.T) {
	const silence = "meta/grant/silence.go"
	t.Run("its end", func(t *testing.T) {
		t.Parallel()
		expectFailure(t, "the change waited for only", buildWith(t, "client/cache", patch{silence, "if !hasSilence {", "if !hasSilence || true {"}), "-test.run=^TestAHolderThatIsHeardAgain")
	})
	t.Run("the compare of its mark", func(t *testing.T) {
		t.Parallel()
		expectFailure(t, "stale grant: ", buildWith(t, "meta/grant", patch{silence, "isMarked := tx.Get(key) != nil", "isMarked := true"}), "-test.run=^TestASilence")
	})
}
