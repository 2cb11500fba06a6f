package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/paddockfs/paddock/internal/client/trash"
	"github.com/paddockfs/paddock/internal/mount"
)

func newTrashPurgeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "purge PATH",
		Short: "Free the trash at a path and below it, for good",
		Long: `Purge frees what you could restore at PATH and below it. PATH may have been deleted itself. Live files are not touched.
It enters no mount point, and follows no symbolic link below PATH or at its end, unless a slash comes after that.
A PATH that ends in a slash names only directories, and spares deleted files of that name.
It names what it has to leave, and then exits with 1. If it is interrupted, run it again.`,
		Example: `  paddock trash purge /mnt/farm/shows/lantern/sh010`,
		Args:    cobra.ExactArgs(1),
		RunE:    func(command *cobra.Command, args []string) error { return purgeTrash(command.Context(), args[0]) },
	}
}

func purgeTrash(ctx context.Context, given string) error {
	if given == "" { // a script with an unset variable must not purge its working directory
		return usagef("PATH is empty")
	}
	// The way up from a name that does not exist would lead to more than was meant.
	if last := strings.LastIndex(given+"/", "/../"); last >= 0 {
		if _, err := os.Stat(given[:last+len("/..")]); err != nil {
			return fmt.Errorf("%q: %w", given, errors.Unwrap(err))
		}
	}
	// What the trash holds does not decide where a link leads, or a second run could purge another place than the first.
	last := given[strings.LastIndexByte(given, '/')+1:]
	onlyDirs := last == "" || last == "." || last == ".."
	path, _, err := findTrash(ctx, given, func(context.Context, string, bool) (bool, error) { return !onlyDirs, nil })
	if err != nil {
		return err
	}
	count, told := func(entries uint64) string { return english.Plural(int(entries), "entry", "entries") }, time.Now()
	purged, err := trash.Purge(ctx, mount.Trash{}, path, onlyDirs, func(entries uint64) {
		if time.Since(told) >= 2*time.Second {
			told = time.Now()
			fmt.Fprintf(os.Stderr, "%s so far\n", count(entries))
		}
	})
	for _, left := range slices.Sorted(maps.Keys(purged.Left)) {
		fmt.Fprintf(os.Stderr, "%q is not purged: %v\n", left, purged.Left[left])
	}
	if err == nil || purged.Entries > 0 {
		fmt.Printf("Purged %s, which frees %s.\n", count(purged.Entries), humanize.IBytes(purged.Bytes))
	}
	switch {
	case errors.Is(err, context.Canceled):
		return errors.New("interrupted; run it again to purge the rest")
	case err == nil && len(purged.Left) > 0:
		return fmt.Errorf("the trash of %s was not purged whole", english.Plural(len(purged.Left), "path", ""))
	}
	return err
}
