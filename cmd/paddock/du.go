package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/mount"
)

// A treeSize is what lies beneath a directory.
type treeSize struct {
	Path  string `json:"path"`
	Bytes uint64 `json:"bytes"`
	// Files are the regular ones. Others are the directories, symbolic links and special nodes.
	Files  uint64 `json:"files"`
	Others uint64 `json:"others"`
}

// sizeOf shows as zero a total that is briefly negative, as when a removal is counted before the write.
func sizeOf(path string, u schema.Usage) treeSize {
	return treeSize{path, uint64(max(u.Bytes, 0)), uint64(max(u.Files, 0)), uint64(max(u.Others, 0))}
}

type duReport struct {
	treeSize
	// Exact says that every change which came before the command is counted.
	Exact   bool       `json:"exact"`
	Largest []treeSize `json:"largest"`
}

func newDuCommand() *cobra.Command {
	var output output
	var request api.UsageRequest
	command := &cobra.Command{
		Use:   "du PATH",
		Short: "Say how much lies beneath a directory, and which subdirectories hold most",
		Long: `Du reads totals that the servers keep, so it takes no longer for a large tree. PATH is a directory that you may list, on a mount of this machine.
It counts the bytes that are written or reserved, once however many copies or names a file has. It leaves out holes and the trash.`,
		Example: `  paddock du /mnt/farm/shows
  paddock du /mnt/farm/scratch --by-files`,
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			reply, err := mount.Usage(args[0], request)
			if err != nil {
				return fmt.Errorf("%q: %w", args[0], err)
			}
			report := duReport{sizeOf(args[0], reply.Total), reply.Settled && !reply.Salvaged, []treeSize{}}
			for _, subtree := range reply.Largest {
				report.Largest = append(report.Largest, sizeOf(filepath.Join(args[0], subtree.Name), subtree.Total))
			}
			switch {
			case reply.Salvaged:
				fmt.Fprintln(os.Stderr, `The totals may be wrong until "paddock fsck --repair" has run, since the metadata has been salvaged.`)
			case reply.Counting:
				fmt.Fprintln(os.Stderr, "The totals are too low, since the servers are still counting what was stored before the upgrade.")
			}
			return output.print(report, report.describe)
		},
	}
	command.Flags().BoolVar(&request.ByInodes, "by-files", false, "rank the subdirectories by their files of every type, and not by their bytes")
	output.addFlags(command)
	return command
}

func (r duReport) describe(w io.Writer) {
	table := newTable(w, "SIZE\tFILES\tOTHERS\tPATH")
	defer table.Flush()
	for _, tree := range append([]treeSize{r.treeSize}, r.Largest...) {
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\n", humanize.IBytes(tree.Bytes), tree.Files, tree.Others, printable(tree.Path))
	}
}
