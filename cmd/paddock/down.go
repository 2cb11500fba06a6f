package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/paddockfs/paddock/internal/cluster"
)

func newDownCommand() *cobra.Command {
	var target target
	command := &cobra.Command{
		Use:     "down --dir DIR",
		Short:   "Stop and unmount every node that up started",
		Long:    "Down stops every node in DIR/cluster.json, even one that is paused or was restarted by hand. The files stay.",
		Example: "  paddock down --dir /tmp/farm",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			config, err := target.load()
			if err != nil {
				return err
			}
			if len(config.Nodes) == 0 {
				return fmt.Errorf("\"paddock up\" did not start %s; stop each node on its own host", config.Dir())
			}
			return cluster.StopAll(config.Residents())
		},
	}
	target.addPlaceFlags(command)
	return command
}
