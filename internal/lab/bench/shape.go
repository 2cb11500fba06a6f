package bench

import (
	"encoding/json"
	"math"
	"os"
	"time"
)

// A Shape bends the main job, so that a few machines can give one directory the load of a whole farm.
type Shape struct {
	// BusiestPercent of the tasks write to the busiest directory. A quarter of the rest make their own.
	BusiestPercent int
	// ListPercent of the tasks list their directory.
	ListPercent int
	// Inputs is the number of calls on shared inputs for each file.
	Inputs int
	// MostBytes, if set, cuts larger files down.
	MostBytes int64
}

// MainShape is the main job's own.
var MainShape = Shape{BusiestPercent: busiestDirPercent, ListPercent: listPercent, Inputs: inputCallsPerFile}

func (c *Config) shape() *Shape {
	if c.Shape == nil {
		return &MainShape
	}
	return c.Shape
}

// A band is the small files of one kind whose waits were alike.
type band struct {
	FromMs float64 `json:"from_ms"`
	Kind   string  `json:"kind"`
}

func bandOf(waited time.Duration, kind string) band {
	const perDoubling = 8
	return band{math.Exp2(math.Floor(math.Log2(max(milliseconds(waited), 0.1))*perDoubling) / perDoubling), kind}
}

// writeBands says where the time went in each band, so that the slowest 1% can be told from the rest after a merge.
func (b *book) writeBands(path string) error {
	type row struct {
		band
		*Split
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	rows := []row{}
	for band, split := range b.bands {
		rows = append(rows, row{band, split})
	}
	text, err := json.Marshal(rows)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}
