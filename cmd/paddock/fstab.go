package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/mount"
	"github.com/paddockfs/paddock/internal/mount/mountpoint"
)

// helperName is what mount(8) runs for "mount -t paddock".
const helperName = "mount.paddock"

// mountFailure is mount(8)'s exit status when a mount fails.
const mountFailure = 32

// These options of fstab are for mount(8) and systemd, or describe what a mount does anyway.
var ignoredOptions = []string{
	"defaults", "rw", "auto", "noauto", "nofail", "_netdev", "user", "users", "nouser",
	"owner", "noowner", "group", "nogroup", "nousers", "comment",
	"exec", "async", "atime", "noatime", "relatime", "norelatime", "nostrictatime", "diratime", "nodiratime", "lazytime", "nolazytime",
	"iversion", "noiversion", "nomand", "silent", "loud", "symfollow",
}

// The kernel shows these options of a FUSE mount, and mount(8) hands them back in a remount.
var shownOptions = []string{"user_id", "group_id", "default_permissions", "allow_other", "max_read", "blksize"}

// isRemount reports whether args are SOURCE MOUNTPOINT -o remount,... Without a line in fstab, mount(8) knows
// a mount as fuse.paddock, and has mount.fuse run this program so, under its own name.
func isRemount(args []string) bool {
	return len(args) == 4 && args[2] == "-o" && slices.Contains(optionPattern.FindAllString(args[3], -1), "remount")
}

// optionPattern is one option of a list. A comma in quotes, as in SELinux's context=, does not end it.
var optionPattern = regexp.MustCompile(`(?:"[^"]*"|[^,])+`)

// runHelper is this program when it is called as mount.paddock SOURCE MOUNTPOINT [-sfnv] [-N NAMESPACE] [-o OPTIONS].
// It leaves "paddock mount" running in the background, and returns once calls at the mount point reach it or wait for it.
func runHelper(ctx context.Context, args []string) int {
	request, err := parseHelperArgs(args)
	if err == nil && !request.fake {
		err = request.carryOut(ctx)
	}
	if err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", helperName, err)
		return mountFailure
	}
	return 0
}

type helperRequest struct {
	args []string // for this program
	log  string
	fake bool
	all  bool // see parentMountsAll
	// A remount changes the kernel's options at mountpoint. The process keeps its own.
	remount       bool
	mountpoint    string
	kernelOptions []string
	// elsewhere is the command that makes the same request in another mount namespace, if one was named.
	elsewhere []string
}

func parseHelperArgs(args []string) (*helperRequest, error) {
	flags := pflag.NewFlagSet(helperName, pflag.ContinueOnError)
	options := flags.StringArrayP("options", "o", nil, "the flags of \"paddock mount\", and log=FILE")
	fake := flags.BoolP("fake", "f", false, "check the options, and mount nothing")
	sloppy := flags.BoolP("sloppy", "s", false, "ignore unknown options")
	namespace := flags.StringP("namespace", "N", "", "the mount namespace to work in")
	all := flags.Bool("all", parentMountsAll(), "leave a running mount alone, as \"mount -a\" does")
	flags.StringP("types", "t", "", "ignored")
	flags.BoolP("no-mtab", "n", false, "ignored")
	flags.BoolP("verbose", "v", false, "ignored")
	if err := flags.Parse(args); err != nil {
		return nil, err
	}
	if flags.NArg() != 2 {
		return nil, errors.New("run it as \"mount -t paddock DIR MOUNTPOINT\"")
	}
	source, sourceErr := filepath.Abs(flags.Arg(0))
	mountpoint, mountpointErr := filepath.Abs(flags.Arg(1))
	if info, err := os.Stat(source); err == nil && info.IsDir() {
		source = filepath.Join(source, cluster.ConfigName)
	}
	request := &helperRequest{
		args: []string{"mount", "--config", source, "--source", flags.Arg(0), mountpoint}, fake: *fake, all: *all, mountpoint: mountpoint,
		log: "/var/log/paddock" + strings.ReplaceAll(mountpoint, "/", "-") + ".log",
	}
	list := strings.Join(*options, ",")
	if *namespace != "" {
		request.elsewhere = []string{"nsenter", "--mount=" + *namespace, "--", os.Args[0], fmt.Sprint("--sloppy=", *sloppy), fmt.Sprint("--all=", *all),
			"--options=" + list, "--", flags.Arg(0), flags.Arg(1)}
	}
	known := newMountCommand().Flags()
	each := optionPattern.FindAllString(list, -1)
	request.remount = slices.Contains(each, "remount")
	// At a boot nothing would try again, and the services that come after the mount would find a local directory.
	isForBoot := slices.Contains(each, "_netdev") || slices.Contains(each, "nofail")
	if isForBoot && !slices.ContainsFunc(each, func(option string) bool { return strings.HasPrefix(option, "wait=") }) {
		request.args = append(request.args, "--linger")
	}
	for _, option := range each {
		// mount(8) drops a bare "suid" or "dev", which it takes for the default.
		option = strings.TrimPrefix(option, "options=")
		name, value, _ := strings.Cut(option, "=")
		switch flag := strings.ReplaceAll(name, "_", "-"); {
		case slices.Contains(kernelOptions, name):
			request.args = append(request.args, "--options", name)
			request.kernelOptions = append(request.kernelOptions, name)
		case name == "remount", request.remount && slices.Contains(shownOptions, name):
		case name == "log":
			request.log = value
		case known.Lookup(flag) != nil:
			request.args = append(request.args, "--"+flag+option[len(name):])
		case !*sloppy && !slices.Contains(ignoredOptions, name) && !strings.HasPrefix(name, "x-"):
			return nil, fmt.Errorf("unknown option %q; \"paddock mount --help\" lists them", name)
		}
	}
	return request, errors.Join(sourceErr, mountpointErr)
}

func (r *helperRequest) carryOut(ctx context.Context) error {
	switch {
	case r.elsewhere != nil:
		if os.Getenv("PATH") == "" { // mount(8) clears it
			os.Setenv("PATH", "/usr/sbin:/usr/bin:/sbin:/bin")
		}
		command := exec.CommandContext(ctx, r.elsewhere[0], r.elsewhere[1:]...)
		command.Stderr = os.Stderr
		return command.Run()
	case r.remount:
		return mount.Remount(r.mountpoint, r.kernelOptions)
	case r.all && mountpoint.IsMounted(r.mountpoint):
		return nil
	}
	return r.start(ctx)
}

// parentMountsAll reports whether "mount -a" has run the helper. That skips what is mounted already,
// but does not know a mount for its line of fstab if the table shows a bind mount (see fusedev.Top).
func parentMountsAll() bool {
	line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", os.Getppid())) // in doubt, the mount is tried
	return slices.ContainsFunc(strings.Split(string(line), "\x00"), allFlag.MatchString)
}

// allFlag is mount(8)'s -a, alone or after other flags that take no value.
var allFlag = regexp.MustCompile(`^(--all$|-[cfFilnrsvw]*a)`)

func (r *helperRequest) start(ctx context.Context) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	if filepath.Base(program) == helperName {
		return fmt.Errorf("%s must be a symbolic link to paddock, not a copy", program)
	}
	// While autofs waits for this mount, it lets only its daemon's process group reach the mount point.
	process, err := cluster.SpawnInGroup(slices.Concat([]string{program}, r.args, []string{"--setsid"}), r.log)
	if err != nil {
		return err
	}
	if err = process.Ready(ctx); err == nil && !mountpoint.IsMounted(r.mountpoint) {
		fmt.Fprintf(os.Stderr, "%s: the servers have not let it join yet, so calls at %s wait; see %s\n", helperName, r.mountpoint, r.log)
	}
	return err
}
