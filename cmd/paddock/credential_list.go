package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/net/credential"
)

type credentialStatus struct {
	Name       string    `json:"name"`
	Role       string    `json:"role"`
	ReadOnly   bool      `json:"read_only"`
	SquashRoot bool      `json:"squash_root"`
	Expires    time.Time `json:"expires"`
	issued     time.Time
}

func newListCredentialsCommand() *cobra.Command {
	var (
		target target
		output output
	)
	command := &cobra.Command{
		Use:     "list --dir DIR",
		Short:   "List the credentials in DIR/credentials, and when each expires",
		Example: "  paddock credential list --dir farm",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			config, err := target.load()
			if err != nil {
				return err
			}
			list := listCredentials(config)
			return output.print(map[string]any{"credentials": list}, func(w io.Writer) {
				table := newTable(w, "NAME\tROLE\tREAD-ONLY\tSQUASH ROOT\tEXPIRES")
				defer table.Flush()
				for _, c := range list {
					fmt.Fprintf(table, "%s\t%s\t%t\t%t\t%s\n", c.Name, c.Role, c.ReadOnly, c.SquashRoot, c.Expires.Format(time.DateOnly))
				}
			})
		},
	}
	target.addPlaceFlags(command)
	output.addFlags(command)
	return command
}

func listCredentials(config *cluster.Config) []credentialStatus {
	list := []credentialStatus{}
	paths, _ := pathsOf(config.CredentialPath)
	for _, path := range paths {
		if c, err := credential.Load(path); err == nil { // the authority is not one
			list = append(list, credentialStatus{c.Name, credential.RoleName(c.Role), c.ReadOnly, c.SquashRoot, c.Expires, c.Issued})
		}
	}
	return list
}

// pathsOf lists the files that path gives for some name. A glob would hide errors, and take the directory for a pattern too.
func pathsOf(path func(name string) string) (paths []string, _ error) {
	dir, suffix := filepath.Split(path(""))
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), suffix) {
			paths = append(paths, filepath.Join(dir, entry.Name()))
		}
	}
	return paths, err
}

// newTable starts a table of columns that are separated by tabs. The caller flushes it.
func newTable(w io.Writer, heading string) *tabwriter.Writer {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, heading)
	return table
}
