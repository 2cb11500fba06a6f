package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client/trash"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/mount"
	"github.com/paddockfs/paddock/internal/wait"
)

func newTrashCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "trash",
		Short: "Keep what is deleted for a while, and put it back",
		Long:  "Each PATH is on a mount of this machine. These commands need no credential, and act with your own permissions.",
		Example: `  paddock trash set /mnt/farm/shows --keep 24h
  paddock trash restore /mnt/farm/shows/lantern/sh010`,
	}
	command.AddCommand(newTrashSetCommand(), newTrashListCommand(), newTrashRestoreCommand(), newTrashPurgeCommand())
	return command
}

func newTrashSetCommand() *cobra.Command {
	var request api.SetTrashRequest
	command := &cobra.Command{
		Use:   "set PATH --keep DURATION",
		Short: "Say how long a directory keeps what is deleted in it",
		Long: `The directories below inherit this, unless they have been given a policy of their own. Set returns once they all have it.
What is in the trash already keeps its expiry.`,
		Example: `  paddock trash set /mnt/farm/shows --keep 24h
  paddock trash set /mnt/farm/shows/scratch --keep 0`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			if request.Keep < 0 || request.Keep > api.MaxKeep {
				return usagef("--keep must be between 0 and %dh", api.MaxKeep/time.Hour)
			}
			for pause := 20 * time.Millisecond; ; pause = min(2*pause, time.Second) {
				switch settled, err := (mount.Trash{}).Set(args[0], request); {
				case errors.Is(err, syscall.EPERM):
					return fmt.Errorf("only the owner of %q, or root, may set its trash", args[0])
				case err != nil:
					return fmt.Errorf("%q: %w", args[0], err)
				case settled:
					return nil
				case !wait.For(command.Context(), pause):
					return errors.New("interrupted; the servers go on handing the policy down")
				}
				request.IsRepeat = true
			}
		},
	}
	command.Flags().DurationVar(&request.Keep, "keep", 0, "how long, such as 24h; 0 turns the trash off")
	command.Flags().BoolVar(&request.Inherit, "inherit", false, "follow the parent directory's policy again")
	command.MarkFlagsOneRequired("keep", "inherit")
	command.MarkFlagsMutuallyExclusive("keep", "inherit")
	return command
}

type trashListing struct {
	// KeepSeconds is the policy at the path.
	KeepSeconds float64      `json:"keep_seconds"`
	Entries     []trashEntry `json:"entries"`
}

type trashEntry struct {
	Path      string    `json:"path"`
	Deleted   time.Time `json:"deleted"`
	Expires   time.Time `json:"expires"`
	How       string    `json:"how"`
	Directory bool      `json:"directory"`
	UID       uint32    `json:"uid"`
	Size      uint64    `json:"size"`
}

func newTrashListCommand() *cobra.Command {
	var output output
	command := &cobra.Command{
		Use:     "list PATH",
		Short:   "List what you may restore at a path and below it",
		Example: `  paddock trash list /mnt/farm/shows/lantern`,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			path, keep, err := findTrash(command.Context(), args[0], isInTrash)
			if err != nil {
				return err
			}
			listing := trashListing{keep.Seconds(), []trashEntry{}}
			err = trash.List(command.Context(), mount.Trash{}, path, func(e trash.Entry) {
				listing.Entries = append(listing.Entries,
					trashEntry{e.Path, time.Unix(0, e.Deleted), time.Unix(0, e.Expires), e.Cause.String(), e.IsDir(), e.UID, e.Size})
			})
			if err != nil && err != trash.ErrTooDeep {
				return err
			}
			slices.SortFunc(listing.Entries, func(a, b trashEntry) int { return cmp.Or(cmp.Compare(a.Path, b.Path), b.Deleted.Compare(a.Deleted)) })
			return cmp.Or(output.print(listing, func(w io.Writer) { describeTrash(w, keep, listing.Entries) }), err)
		},
	}
	output.addFlags(command)
	return command
}

func describeTrash(w io.Writer, keep time.Duration, entries []trashEntry) {
	policy := "The trash is off here"
	if keep > 0 {
		policy = fmt.Sprint("What is deleted here is kept for ", keep)
	}
	fmt.Fprintf(w, "%s. You may restore %s.\n", policy, english.Plural(len(entries), "entry", "entries"))
	if len(entries) == 0 {
		return
	}
	table := newTable(w, "\nDELETED\tHOW\tEXPIRES\tSIZE\tPATH")
	defer table.Flush()
	for _, e := range entries {
		size := humanize.IBytes(e.Size)
		if e.Directory {
			size, e.Path = "", e.Path+"/"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", e.Deleted.Format(time.RFC3339Nano), e.How, humanize.Time(e.Expires), size, printable(e.Path))
	}
}

func newTrashRestoreCommand() *cobra.Command {
	var as, deleted, since string
	command := &cobra.Command{
		Use:   "restore PATH",
		Short: "Put back the file or tree that was at a path",
		Long: `Restore puts back the newest version of PATH, and of every name that is missing below it. It never replaces anything.
It exits with 1 unless all of that is back, and says what is not. If it is interrupted, run it again.`,
		Example: `  paddock trash restore /mnt/farm/shows/lantern/sh010 --since 10m
  paddock trash restore /mnt/farm/shows/lantern/edit.xml --as edit.old.xml`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) (err error) {
			options := trash.Options{As: as}
			if as != "" && namespace.CheckName(as) != nil {
				return usagef("--as takes a name in the same directory, not %q", as)
			}
			if options.Deleted, err = parseMoment("deleted", deleted); err != nil {
				return err
			}
			if ago, notDuration := time.ParseDuration(since); notDuration == nil {
				options.Since = time.Now().Add(-ago).UnixNano()
			} else if options.Since, err = parseMoment("since", since); err != nil {
				return err
			}
			path, _, err := findTrash(command.Context(), args[0], isInTrash)
			if err != nil {
				return err
			}
			result, err := trash.Restore(command.Context(), mount.Trash{}, path, options)
			for _, dir := range result.Unknown { // first, since there may be many, and the known losses matter more
				fmt.Fprintf(os.Stderr, "%q has all that its trash kept, but is not known to be whole\n", dir)
			}
			for _, left := range slices.Sorted(maps.Keys(result.Left)) {
				fmt.Fprintf(os.Stderr, "%q is not restored: %v\n", left, result.Left[left])
			}
			if result.Restored > 0 {
				fmt.Printf("Restored %s.\n", english.Plural(result.Restored, "entry", "entries"))
			}
			if err == nil && len(result.Left) > 0 {
				return describeLeft(result.Left)
			}
			if err == nil && len(result.Unknown) > 0 {
				return errors.New("all that the trash kept is back, but the release before the upgrade did not record what was deleted while the trash was off")
			}
			return err
		},
	}
	command.Flags().StringVar(&as, "as", "", "restore it under this `NAME`, in the same directory")
	command.Flags().StringVar(&deleted, "deleted", "", "restore the version that was deleted at this `TIME`, as list shows it")
	command.Flags().StringVar(&since, "since", "", "leave out what was deleted before this `TIME`, or longer ago than a duration such as 10m")
	return command
}

func describeLeft(left map[string]error) error {
	text := english.Plural(len(left), "entry was", "entries were") + " not restored"
	for _, why := range left {
		if why == trash.ErrNameTaken || why == trash.ErrOtherPermissions {
			return errors.New(text + "; move aside whatever is in the way, or use --as")
		}
	}
	return errors.New(text + " whole")
}

// parseMoment returns zero for no text.
func parseMoment(flag, text string) (int64, error) {
	if text == "" {
		return 0, nil
	}
	moment, err := time.Parse(time.RFC3339Nano, text)
	if err != nil {
		return 0, usagef("--%s takes a time such as 2030-01-31T17:05:00Z, not %q", flag, text)
	}
	return moment.UnixNano(), nil
}

// A linkRule says whether a symbolic link at the very end of a path stands for itself, and is not followed.
type linkRule func(ctx context.Context, link string, hasSlash bool) (stays bool, err error)

// isInTrash keeps a link if the trash has something of that name, which may be what is wanted.
// Before a last slash that must be a directory, as in a listing.
func isInTrash(ctx context.Context, link string, hasSlash bool) (bool, error) {
	return trash.Has(ctx, mount.Trash{}, link, hasSlash)
}

// findTrash returns a path in the form that package trash needs, and the policy of the nearest directory that exists.
func findTrash(ctx context.Context, given string, atEnd linkRule) (path string, keep time.Duration, err error) {
	if path = given; !filepath.IsAbs(given) {
		working, err := syscall.Getwd()
		if err != nil {
			working = os.Getenv("PWD") // it has been deleted, and may be what is wanted
		}
		if !filepath.IsAbs(working) {
			return "", 0, fmt.Errorf("%q: %w", given, syscall.ENOENT)
		}
		path = working + "/" + given
	}
	path, err = followLinks(ctx, path, atEnd)
	for dir := path; err == nil; dir = filepath.Dir(dir) {
		isDir, absence := mount.Trash{}.IsDir(dir)
		if !errors.Is(absence, syscall.ENOENT) && !errors.Is(absence, syscall.ENOTDIR) {
			err = absence
		}
		if isDir {
			var page *api.ListTrashReply
			if page, err = (mount.Trash{}).List(dir, api.ListTrashRequest{}); err == nil {
				return path, page.Keep, nil
			}
		}
	}
	return "", 0, fmt.Errorf("%q: %w", given, err)
}

// maxLinks is how many Linux follows in one path.
const maxLinks = 40

// followLinks resolves an absolute path, even through links to what has been deleted.
func followLinks(ctx context.Context, path string, atEnd linkRule) (resolved string, _ error) {
	resolved = "/"
	for names, links := strings.Split(path, "/"), 0; len(names) > 0; {
		next := filepath.Join(resolved, names[0])
		names = names[1:]
		target, err := os.Readlink(next)
		stays := err != nil
		if !stays && strings.Join(names, "") == "" {
			if stays, err = atEnd(ctx, next, len(names) > 0); err != nil {
				return "", err
			}
		}
		if stays {
			resolved = next
			continue
		}
		if links++; links > maxLinks {
			return "", syscall.ELOOP
		}
		if filepath.IsAbs(target) {
			resolved = "/"
		}
		names = append(strings.Split(target, "/"), names...)
	}
	return resolved, nil
}
