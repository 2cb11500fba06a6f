package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/paddockfs/paddock/internal/store/host"
)

func newFormatCommand() *cobra.Command {
	var (
		order  order
		output output
	)
	command := &cobra.Command{
		Use:   "format --dir DIR",
		Short: "Found a new filesystem on its servers",
		Long: `Format makes the filesystem that "paddock init" described. Run it once, after starting the servers:
they wait for it, since an empty directory may only be a disk that is not mounted. It needs every
metadata server of the description, and refuses if any has had a filesystem. It erases nothing.`,
		Example: "  paddock format --dir farm",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return order.give(command.Context(), func(ctx context.Context, c *console) error {
				if err := format(ctx, c); err != nil {
					return err
				}
				return output.print(map[string]string{"filesystem": c.config.Filesystem}, func(w io.Writer) { fmt.Fprintln(w, "The filesystem is formatted.") })
			})
		},
	}
	order.addFlags(command)
	output.addFlags(command)
	return command
}

func format(ctx context.Context, c *console) error {
	return host.Format(ctx, c.pool, c.config.MetaAddrs())
}
