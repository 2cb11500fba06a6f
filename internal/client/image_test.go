package client

import "testing"

func TestAPageOfSmallNumbersIsNotCutAtEach(t *testing.T) {
	image, part := &pageImage{data: make([]byte, pageBytes)}, &Part{Data: make([]byte, pageBytes)}
	for i := 0; i < len(part.Data); i += 4 {
		part.Data[i] = 1
	}
	if runs := image.unchanged(part, part.stretch()); len(runs) > 8 {
		t.Errorf("the page is cut in %d places", len(runs))
	}
}
