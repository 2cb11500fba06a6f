package main

import (
	"fmt"
	"io"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/paddockfs/paddock"
)

type version struct {
	Version  string `json:"version"`
	Format   int    `json:"format"`
	Protocol int    `json:"protocol"`
	Level    int    `json:"level"`
	Go       string `json:"go"`
}

func newVersionCommand() *cobra.Command {
	var output output
	command := &cobra.Command{
		Use:     "version",
		Short:   "Print this program's version",
		Long:    `Version prints this program's version, and the numbers of its format, protocol and level. "paddock status" has each node's version.`,
		Example: "  paddock version --json",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			v := version{paddock.Build(), paddock.Format, paddock.Protocol, paddock.Level, runtime.Version()}
			return output.print(v, func(w io.Writer) {
				fmt.Fprintf(w, "paddock %s (format %d, protocol %d, level %d, %s)\n", v.Version, v.Format, v.Protocol, v.Level, v.Go)
			})
		},
	}
	output.addFlags(command)
	return command
}
