package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/paddockfs/paddock/internal/lab/bench"
)

func newMergeCommand() *cobra.Command {
	var l load
	command := &cobra.Command{
		Use:   "merge FILE...",
		Short: "Add up the --json results of the copies of one run",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			results, err := readResults(paths)
			if err != nil {
				return err
			}
			return l.report(bench.Merge(results))
		},
	}
	l.output.addFlags(command)
	return command
}

func readResults(paths []string) ([]*bench.Result, error) {
	results := make([]*bench.Result, len(paths))
	for i, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		results[i] = new(bench.Result)
		if err := json.Unmarshal(text, results[i]); err != nil {
			return nil, fmt.Errorf("%s is not the --json output of a load: %w", path, err)
		}
	}
	return results, nil
}

func newCompareCommand() *cobra.Command {
	var chart, caption string
	command := &cobra.Command{
		Use:     "compare SYSTEM/FILE...",
		Short:   "Tabulate and chart the --json results of several systems",
		Long:    "Each result's directory names its system. The table, in Markdown, goes to standard output.",
		Example: "  paddock bench compare --chart chart.svg out/Paddock/*.json out/MooseFS/*.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			results, err := readResults(paths)
			if err != nil {
				return err
			}
			var comparison bench.Comparison
			for i, result := range results {
				comparison.Add(filepath.Base(filepath.Dir(paths[i])), result)
			}
			comparison.WriteTable(os.Stdout)
			if chart == "" {
				return nil
			}
			var picture bytes.Buffer
			comparison.WriteChart(&picture, caption)
			return os.WriteFile(chart, picture.Bytes(), 0o644)
		},
	}
	command.Flags().StringVar(&chart, "chart", "", "also draw the results in this SVG `FILE`")
	command.Flags().StringVar(&caption, "caption", "", "a line of `TEXT` for the foot of the chart")
	return command
}
