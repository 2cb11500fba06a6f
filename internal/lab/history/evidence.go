package history

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/anishathalye/porcupine"
)

// maxPictures bounds what one failure leaves behind.
const maxPictures = 8

// A picture shows how far Porcupine came with an illegal history.
type picture struct {
	subject string
	rules   model
	info    porcupine.LinearizationInfo
}

// firstUnexplained describes the earliest call that the longest legal order leaves out.
func firstUnexplained(operations []porcupine.Operation, info porcupine.LinearizationInfo) string {
	var longest []int
	for _, order := range slices.Concat(info.PartialLinearizations()...) {
		if len(order) > len(longest) {
			longest = order
		}
	}
	var first *porcupine.Operation
	for i := range operations {
		if !slices.Contains(longest, i) && (first == nil || operations[i].Return < first.Return) {
			first = &operations[i]
		}
	}
	c := first.Input.(*Call)
	return fmt.Sprintf("%q on %s at %v", c.String(), c.Mount, c.Began)
}

// Err returns nil if the record broke no rule, and otherwise the first few violations.
func (v *Verdict) Err() error {
	var errs []error
	for _, violation := range v.Violations[:min(len(v.Violations), 10)] {
		errs = append(errs, fmt.Errorf("%s: %s", violation.Rule, violation.Text))
	}
	return errors.Join(errs...)
}

// Save writes verdict.txt, with the seed, and history.txt into dir, and a picture of each illegal history.
func (v *Verdict) Save(dir string) error {
	verdict := fmt.Appendf(nil, "seed %d\n", v.record.Seed)
	for _, violation := range v.Violations {
		verdict = fmt.Appendf(verdict, "%s: %s\n", violation.Rule, violation.Text)
	}
	errs := []error{
		os.MkdirAll(dir, 0o755),
		os.WriteFile(filepath.Join(dir, "verdict.txt"), verdict, 0o644),
		os.WriteFile(filepath.Join(dir, "history.txt"), v.record.transcript(), 0o644),
	}
	for _, p := range v.pictures[:min(len(v.pictures), maxPictures)] {
		for _, f := range v.record.Faults {
			p.info.AddAnnotations([]porcupine.Annotation{{Tag: "faults", Start: int64(f.Began), End: int64(f.Ended), Description: f.What}})
		}
		errs = append(errs, porcupine.VisualizePath(p.rules, p.info, filepath.Join(dir, strings.ReplaceAll(p.subject, "/", "-")+".html")))
	}
	return errors.Join(errs...)
}

// transcript has a line for every event, in the order in which they began.
func (r *Record) transcript() []byte {
	type line struct {
		began, ended Time
		text         string
	}
	var lines []line
	for _, c := range r.Calls {
		lines = append(lines, line{c.Began, c.Ended, fmt.Sprintf("%s/%d %s: %v %s", c.Mount, c.Worker, c.Subject, &c, c.Garbled)})
	}
	for _, c := range r.Complaints {
		lines = append(lines, line{c.Began, c.Ended, fmt.Sprintf("%s COMPLAINT %s: %s", c.Mount, c.What, cmp.Or(c.Error, "slow"))})
	}
	for _, f := range r.Faults {
		lines = append(lines, line{f.Began, f.Ended, fmt.Sprintf("FAULT %s, excusing %v", f.What, f.Excuses)})
	}
	for i, roll := range r.Rolls {
		if text := fmt.Sprint(roll.Oldest); i == 0 || text != fmt.Sprint(r.Rolls[i-1].Oldest) {
			lines = append(lines, line{roll.Asked, roll.Answered, "EPOCHS " + text})
		}
	}
	slices.SortStableFunc(lines, func(a, b line) int { return cmp.Compare(a.began, b.began) })
	var text bytes.Buffer
	for _, l := range lines {
		fmt.Fprintf(&text, "%11.6f %11.6f %s\n", l.began.Seconds(), l.ended.Seconds(), l.text)
	}
	return text.Bytes()
}
