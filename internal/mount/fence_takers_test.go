package mount

import (
	"log/slog"
	"os"
	"testing"
)

func TestATakerIsNotMistakenForALaterProcessOfTheSameNumber(t *testing.T) {
	noted := newTakers(t.TempDir(), 1, slog.New(slog.DiscardHandler)).Note(uint32(os.Getpid()), 2, nil).(*taker)
	defer noted.Forget()
	if !noted.Alive() || noted.Started == 0 {
		t.Fatalf("this process was noted as %+v", noted.Process)
	}
	if noted.Started--; noted.Alive() {
		t.Error("it was taken for one that had its number earlier")
	}
}
