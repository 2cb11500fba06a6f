package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/mount"
)

func newQuotaCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "quota",
		Short: "Limit the bytes and files beneath a directory",
		Long:  "Each PATH is a directory on a mount of this machine. These commands need no credential, and act with your own permissions.",
		Example: `  paddock quota set /mnt/farm/shows/lantern --bytes 200TB --files 50000000
  paddock quota list /mnt/farm/shows`,
	}
	command.AddCommand(newQuotaSetCommand(), newQuotaListCommand())
	return command
}

func newQuotaSetCommand() *cobra.Command {
	var request api.SetQuotaRequest
	command := &cobra.Command{
		Use:   "set PATH [--bytes SIZE] [--files N]",
		Short: "Set or lift a directory's limits",
		Long: `Only root may. A limit that is not given stays as it is, and 0 lifts one. The quotas of the directories above apply as well.
Once a quota is full, whatever would add to it fails with EDQUOT. Writers overshoot it by a few seconds of their output.`,
		Example: `  paddock quota set /mnt/farm/scratch --bytes 20TB
  paddock quota set /mnt/farm/scratch --bytes 0 --files 0`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			if request.Limits.Files > math.MaxInt64 {
				return usagef("--files must be at most %d", math.MaxInt64)
			}
			request.KeepBytes, request.KeepFiles = !command.Flags().Changed("bytes"), !command.Flags().Changed("files")
			switch err := mount.SetQuota(args[0], request); {
			case errors.Is(err, syscall.EPERM):
				return fmt.Errorf("only root with CAP_SYS_ADMIN may set the quota of %q, on a mount that does not squash root", args[0])
			case err != nil:
				return fmt.Errorf("%q: %w", args[0], err)
			}
			return nil
		},
	}
	command.Flags().Var((*byteCount)(&request.Limits.Bytes), "bytes", "the most that may be written or reserved, such as 20TB")
	command.Flags().Uint64Var(&request.Limits.Files, "files", 0, "the most files, counting directories and links, that there may be")
	command.MarkFlagsOneRequired("bytes", "files")
	return command
}

type quotaListing struct {
	Quotas []listedQuota `json:"quotas"`
}

type listedQuota struct {
	treeSize
	// A limit is 0 if there is none. MaxFiles applies to the sum of Files and Others.
	MaxBytes uint64 `json:"max_bytes"`
	MaxFiles uint64 `json:"max_files"`
	Full     bool   `json:"full"`
}

func newQuotaListCommand() *cobra.Command {
	var output output
	command := &cobra.Command{
		Use:     "list PATH",
		Short:   "List the quotas above, at and beneath a directory",
		Example: `  paddock quota list /mnt/farm`,
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			dir, err := filepath.Abs(args[0])
			if err == nil {
				dir, err = filepath.EvalSymlinks(dir)
			}
			if err != nil {
				return err
			}
			quotas, err := mount.ListQuotas(dir)
			if err != nil {
				return fmt.Errorf("%q: %w", args[0], err)
			}
			listing := quotaListing{[]listedQuota{}}
			for _, q := range quotas {
				listing.Quotas = append(listing.Quotas,
					listedQuota{sizeOf(filepath.Join(dir, q.Path), q.Used), q.Limits.Bytes, q.Limits.Files, q.Limits.StateAt(q.Used)&schema.Full != 0})
			}
			slices.SortFunc(listing.Quotas, func(a, b listedQuota) int { return cmp.Compare(a.Path, b.Path) })
			return output.print(listing, listing.describe)
		},
	}
	output.addFlags(command)
	return command
}

func (l quotaListing) describe(w io.Writer) {
	if len(l.Quotas) == 0 {
		fmt.Fprintln(w, "There are no quotas here.")
		return
	}
	table := newTable(w, "SIZE\tLIMIT\tFILES\tLIMIT\tSTATE\tPATH")
	defer table.Flush()
	for _, q := range l.Quotas {
		maxBytes, maxFiles, state := "none", "none", "ok"
		if q.MaxBytes > 0 {
			maxBytes = humanize.IBytes(q.MaxBytes)
		}
		if q.MaxFiles > 0 {
			maxFiles = strconv.FormatUint(q.MaxFiles, 10)
		}
		if q.Full {
			state = "full"
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\t%s\n", humanize.IBytes(q.Bytes), maxBytes, q.Files+q.Others, maxFiles, state, printable(q.Path))
	}
}
