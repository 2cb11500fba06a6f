package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/meta/upgrade"
	"github.com/paddockfs/paddock/internal/net/route"
)

// finishTimeout outlasts an election on slow disks.
const finishTimeout = 30 * time.Second

func newUpgradeCommand() *cobra.Command {
	var (
		target target
		output output
	)
	finish := &cobra.Command{
		Use:   "finish --dir DIR",
		Short: "Turn on what this program adds, once every node runs it",
		Long: `Replace the block servers, the metadata servers and the mounts, one at a time. Until this command, any of them can go back.
After it, older programs are refused. It changes nothing while a server is down, or any node is older, and names those.`,
		Example: "  paddock upgrade finish --dir /etc/paddock",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			console, err := target.connect(command.Context())
			if err != nil {
				return err
			}
			defer console.close()
			return console.finishUpgrade(command.Context(), output)
		},
	}
	target.addFlags(finish)
	output.addFlags(finish)
	command := &cobra.Command{Use: "upgrade", Short: "Go on to a new release without stopping", Example: finish.Example}
	command.AddCommand(finish)
	return command
}

func (c *console) finishUpgrade(ctx context.Context, output output) error {
	ctx, cancel := context.WithTimeout(ctx, finishTimeout)
	defer cancel()
	s := c.survey(ctx)
	c.askVersions(ctx, s)
	var older []string
	for _, server := range s.Servers {
		if server.Level == 0 {
			return fmt.Errorf("%s does not answer; start it, or remove it", server.Name)
		} else if server.Level < paddock.Level {
			older = append(older, server.Name)
		}
	}
	reply := &upgrade.FinishReply{Older: older}
	if len(older) == 0 {
		var err error
		if reply, err = route.Call(ctx, c.router, paddock.Control, upgrade.Finish, &upgrade.FinishRequest{Level: paddock.Level}); err != nil {
			return err
		}
	}
	if len(reply.Older) > 0 {
		return fmt.Errorf("first replace the older program on %s", printable(someOf(reply.Older)))
	}
	result := struct {
		Level int `json:"level"`
		Was   int `json:"was"`
	}{max(paddock.Level, reply.Was), reply.Was}
	return output.print(result, func(w io.Writer) {
		if result.Level == result.Was {
			fmt.Fprintf(w, "Level %d was in force already.\n", result.Level)
		} else {
			fmt.Fprintf(w, "Level %d is in force. Programs of a lower level are refused from now on.\n", result.Level)
		}
	})
}
