package torture

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
)

// A firewall drops real packets on the relays' ports, and on no others. Its rules
// are in a table that belongs to one nft process, so that the kernel removes them
// however the torture ends.
type firewall struct {
	nft      *exec.Cmd
	commands io.WriteCloser
	table    string
	chains   atomic.Int64
}

// newFirewall returns nil unless nft is installed and this user may use it.
func newFirewall() *firewall {
	f := &firewall{table: fmt.Sprint("ip paddock_torture_", os.Getpid()), nft: exec.Command("nft", "--interactive")}
	create := fmt.Sprintf("add table %s { flags owner; }\n", f.table)
	if exec.Command("nft", create).Run() != nil {
		return nil
	}
	var err error
	if f.commands, err = f.nft.StdinPipe(); err != nil {
		return nil
	}
	f.nft.Env, f.nft.Stderr = append(os.Environ(), "HOME=/dev/null"), os.Stderr // it would save a history of commands
	if f.nft.Start() != nil {
		return nil
	}
	io.WriteString(f.commands, create)
	return f
}

// drop loses the given share of the lanes' packets, until undo.
func (f *firewall) drop(lanes []*lane, percent int) (undo func()) {
	chain := fmt.Sprintf("%s fault%d", f.table, f.chains.Add(1))
	commands := []string{"add chain " + chain + " { type filter hook input priority 0; }"}
	for _, l := range lanes {
		commands = append(commands, fmt.Sprintf("add rule %s %s numgen random mod 100 <= %d drop", chain, l.match, percent-1))
	}
	fmt.Fprintln(f.commands, strings.Join(commands, "\n"))
	return func() { fmt.Fprintf(f.commands, "flush chain %s\ndelete chain %[1]s\n", chain) }
}

func (f *firewall) close() {
	f.commands.Close()
	f.nft.Wait()
}
