package main

import (
	"path/filepath"

	"github.com/coreos/go-systemd/v22/daemon"
	"github.com/spf13/cobra"

	"github.com/paddockfs/paddock/internal/mount"
)

// newPlaceholderCommand is for paddock-placeholder@.service, which runs before there is a network.
func newPlaceholderCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "placeholder MOUNTPOINT",
		Short:  "Make calls wait at a mount point until the filesystem is mounted there",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			point, err := filepath.Abs(args[0])
			if err != nil {
				return err
			}
			placeholder, err := mount.HoldPlace(point, "")
			if err != nil {
				return err
			}
			if _, err := daemon.SdNotify(false, daemon.SdNotifyReady); err != nil || placeholder == nil {
				return err
			}
			select {
			case <-placeholder.Unmounted:
			case <-command.Context().Done():
			}
			return nil
		},
	}
}
