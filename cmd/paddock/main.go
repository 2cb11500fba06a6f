// Paddock is a shared filesystem for render farms. This one program is its
// servers, its mounts and its tools.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "paddock",
		Short: "A shared filesystem for render farms",
		Example: `  paddock up --dir /tmp/farm --detach
  paddock status --dir /tmp/farm
  paddock down --dir /tmp/farm`,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	addGroup(root, "A cluster on one machine:", newUpCommand(), newDownCommand())
	addGroup(root, "A cluster on many machines:",
		newInitCommand(),
		newMetaCommand(),
		newBlockCommand(),
		newFormatCommand(),
		newMountCommand(),
		newCredentialCommand(),
		newUpgradeCommand(),
	)
	addGroup(root, "Looking and mending:",
		newStatusCommand(),
		newTopCommand(),
		newInfoCommand(),
		newFenceCommand(),
		newRejoinCommand(),
		newReleaseCommand(),
		newFsckCommand(),
		newScrubCommand(),
		newSnapshotCommand(),
		newBackupCommand(),
		newRestoreCommand(),
	)
	addGroup(root, "On a mount:", newDuCommand(), newQuotaCommand(), newTrashCommand(), newRmCommand(), newWarmCommand(), newSlowCommand())
	addGroup(root, "Load and faults:",
		newBenchCommand(),
		newTortureCommand(),
		newTortureLoadCommand(),
	)
	root.AddCommand(newVersionCommand(), newManPagesCommand(), newPlaceholderCommand())
	return root
}

func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

func main() {
	ctx := untilStopped()
	if filepath.Base(os.Args[0]) == helperName || isRemount(os.Args[1:]) {
		os.Exit(runHelper(ctx, os.Args[1:]))
	}
	os.Exit(run(ctx, os.Args[1:]))
}

// run carries out a command line, and returns its exit status.
func run(ctx context.Context, args []string) int {
	cobra.EnableCommandSorting = false
	root := newRootCommand()
	root.SetArgs(args)
	began := false
	noteBeginning(root, &began)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	if status, ok := errors.AsType[exitStatus](err); ok {
		return int(status)
	}
	line := strings.Join(strings.Fields(err.Error()), " ")
	if _, misused := errors.AsType[usageError](err); misused || !began {
		fmt.Fprintf(os.Stderr, "%s: %s (see \"%[1]s --help\")\n", command.CommandPath(), line)
		return annotated(command, usageStatus, 2)
	}
	fmt.Fprintf(os.Stderr, "%s: %s\n", command.CommandPath(), line)
	return annotated(command, failureStatus, 1)
}

// noteBeginning sets *began when any command starts its work. An error before that is one of usage.
func noteBeginning(command *cobra.Command, began *bool) {
	if work := command.RunE; work != nil {
		command.RunE = func(command *cobra.Command, args []string) error {
			*began = true
			return work(command, args)
		}
	}
	if command.HasParent() && !command.Runnable() {
		// Otherwise cobra answers a misspelt subcommand with the help, and success.
		command.Args, command.RunE = cobra.NoArgs, func(command *cobra.Command, _ []string) error { return command.Help() }
	}
	for _, child := range command.Commands() {
		noteBeginning(child, began)
	}
}

// These keys of a command's Annotations replace the exit statuses 2 and 1.
const (
	usageStatus   = "exit status for bad usage"
	failureStatus = "exit status for failure"
)

func annotated(command *cobra.Command, key string, otherwise int) int {
	if status, err := strconv.Atoi(command.Annotations[key]); err == nil {
		return status
	}
	return otherwise
}

// An exitStatus ends the program with that status. The command has said all that it had to.
type exitStatus int

func (s exitStatus) Error() string { return "exit status " + strconv.Itoa(int(s)) }

// A usageError is a mistake in the command line.
type usageError struct{ error }

func usagef(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }
