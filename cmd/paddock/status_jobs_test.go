package main

import (
	"strings"
	"testing"
)

func TestStatusNamesAStuckJobItsItemAndItsError(t *testing.T) {
	for _, test := range []struct {
		answer jobsAnswer
		want   string
	}{
		{jobsAnswer{}, "All is well.\n"},
		{jobsAnswer{silent: []string{"meta2"}}, "! meta2 did not say"},
		{jobsAnswer{stuck: []jobStatus{{"free a deleted file", "meta1", 3, 2, "inode 7", "damaged", 90}, {"free a deleted file", "meta2", 4, 5, "inode 9", "damaged", 9}}},
			"! meta1 cannot free a deleted file (7 items are stuck). For 1m30s, inode 7: damaged."},
	} {
		var text strings.Builder
		s := &status{}
		s.noteJobs(test.answer)
		if s.describe(&text, false); !strings.HasPrefix(text.String(), test.want) || len(s.Problems) > 1 {
			t.Errorf("%+v gave:\n%s", test.answer, &text)
		}
	}
}
