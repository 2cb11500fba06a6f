package bench

import (
	"cmp"
	"fmt"
	"html"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

// A Comparison holds several systems' runs of the same loads. Systems and figures keep the order in which they came.
type Comparison struct {
	systems []string
	figures []*figure
}

// A figure is one number that a load yields. More is better.
type figure struct {
	title, unit string
	runs        map[string][]sample
}

type sample struct {
	value, p99    float64
	errors, wrong int64
}

// Add enters one run.
func (c *Comparison) Add(system string, r *Result) {
	if !slices.Contains(c.systems, system) {
		c.systems = append(c.systems, system)
	}
	enter := func(title, unit string, value float64, t *Tally) {
		i := slices.IndexFunc(c.figures, func(f *figure) bool { return f.title == title })
		if i < 0 {
			i, c.figures = len(c.figures), append(c.figures, &figure{title, unit, map[string][]sample{}})
		}
		c.figures[i].runs[system] = append(c.figures[i].runs[system], sample{value, t.Waits.P99, r.Errors, r.Wrong})
	}
	switch r.Load {
	case "frames":
		for _, part := range r.Parts {
			enter("Frames: "+part.Name, "MB/s", part.MBPerSec, part)
		}
	case "alone":
		for _, part := range r.Parts {
			enter("One process: "+part.Name, "files/s", part.PerSecond, part)
		}
	default:
		titles := map[string]string{"render": "Main job", "hotdir": "One directory", "jobstart": "Job start", "trees": "Small trees"}
		enter(titles[r.Load], r.Unit+"/s", r.PerSecond, &r.Tally)
	}
}

// spread returns the worst, the middle and the best run.
func spread(runs []sample) (worst, median, best sample) {
	runs = slices.SortedFunc(slices.Values(runs), func(a, b sample) int { return cmp.Compare(a.value, b.value) })
	return runs[0], runs[(len(runs)-1)/2], runs[len(runs)-1]
}

// flaw says what went wrong in the runs, if anything.
func flaw(runs []sample) string {
	var errors, wrong int64
	for _, run := range runs {
		errors, wrong = errors+run.errors, wrong+run.wrong
	}
	switch {
	case wrong > 0:
		return humanize.Comma(wrong) + " wrong answers"
	case errors > 0:
		return humanize.Comma(errors) + " errors"
	}
	return ""
}

func whole(value float64) string { return humanize.Comma(int64(value + 0.5)) }

// WriteTable lists every run, in Markdown.
func (c *Comparison) WriteTable(w io.Writer) {
	fmt.Fprintln(w, "| Work | System | Each run | Slowest 1%, ms | |\n|---|---|---|---|---|")
	for _, f := range c.figures {
		for _, system := range c.systems {
			var values, waits string
			for _, run := range f.runs[system] {
				values += " / " + whole(run.value)
				waits += " / " + strconv.FormatFloat(run.p99, 'f', 1, 64)
			}
			if strings.Trim(waits, " /0.") == "" {
				waits = "   " // a step that was timed as a whole has none
			}
			if values != "" {
				fmt.Fprintf(w, "| %s, %s | %s | %s | %s | %s |\n", f.title, f.unit, system, values[3:], waits[3:], flaw(f.runs[system]))
			}
		}
	}
}

// The chart has a panel for each figure, in two columns. These are in pixels.
const (
	panelWidth, labelWidth, barWidth = 440, 120, 170
	rowHeight, titleHeight, margin   = 20, 44, 16
)

// WriteChart draws the median of each system's runs as a bar, and their range as a line. The first system stands out.
func (c *Comparison) WriteChart(w io.Writer, caption string) {
	panelHeight := titleHeight + rowHeight*len(c.systems)
	width, height := 2*panelWidth+2*margin, (len(c.figures)+1)/2*panelHeight+4*margin
	fmt.Fprintf(w, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" width="%[1]d" font-family="sans-serif" font-size="12" fill="#24292f">`+"\n", width, height)
	fmt.Fprintln(w, `<rect width="100%" height="100%" rx="6" fill="#fff"/>`)
	for i, f := range c.figures {
		fmt.Fprintf(w, `<g transform="translate(%d %d)">`+"\n", margin+i%2*panelWidth, i/2*panelHeight)
		c.drawPanel(w, f)
		fmt.Fprintln(w, "</g>")
	}
	for i, line := range []string{"Bars are medians, and lines run from the worst run to the best. More is better.", caption} {
		fmt.Fprintf(w, `<text x="%d" y="%d" fill="#57606a">%s</text>`+"\n", margin, height-(2-i)*margin, html.EscapeString(line))
	}
	fmt.Fprintln(w, "</svg>")
}

func (c *Comparison) drawPanel(w io.Writer, f *figure) {
	fmt.Fprintf(w, `<text y="%d" font-size="14" font-weight="bold">%s, %s</text>`+"\n", titleHeight-10, f.title, f.unit)
	most := 1.0
	for _, runs := range f.runs {
		_, _, best := spread(runs)
		most = max(most, best.value)
	}
	x := func(s sample) float64 { return labelWidth + s.value/most*barWidth }
	for row, system := range c.systems {
		runs, y, color := f.runs[system], titleHeight+row*rowHeight, "#afb8c1"
		if len(runs) == 0 {
			continue
		}
		if row == 0 {
			color = "#2da44e"
		}
		worst, median, best := spread(runs)
		fmt.Fprintf(w, `<text y="%d">%s</text>`, y+12, html.EscapeString(system))
		fmt.Fprintf(w, `<rect x="%d" y="%d" width="%.1f" height="15" fill="%s"/>`, labelWidth, y, x(median)-labelWidth, color)
		fmt.Fprintf(w, `<path d="M%.1f %dv7m0-3.5H%.1fm0-3.5v7" stroke="#24292f" fill="none"/>`, x(worst), y+4, x(best))
		fmt.Fprintf(w, `<text x="%.1f" y="%d">%s <tspan fill="#cf222e" font-size="10">%s</tspan></text>`+"\n", x(best)+6, y+12, whole(median.value), flaw(runs))
	}
}
