package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// CheckDataPath refuses a place where a server would confirm writes that do not last.
func CheckDataPath(path string) error {
	fstab, _ := os.ReadFile(fstabPath) // a container may have none
	return cmp.Or(refuseMissingDevice(path), refuseBareMountPoint(path, string(fstab)))
}

// refuseMissingDevice fails for a path among the devices that does not exist. A server would make a directory there, which is in memory.
func refuseMissingDevice(path string) error {
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	parent, err := existingParent(path)
	if err != nil {
		return err
	}
	var devices, found syscall.Stat_t
	if syscall.Stat("/dev", &devices) != nil || syscall.Stat(parent, &found) != nil {
		return nil
	}
	// Another filesystem may be mounted below /dev, and one machine's /dev may be a plain directory.
	if found.Dev == devices.Dev && strings.HasPrefix(parent+"/", "/dev/") {
		return fmt.Errorf("there is no device %s; check the name, and start this server once the device is there", path)
	}
	return nil
}

// existingParent returns the nearest directory above path that exists, without symbolic links.
func existingParent(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	for {
		path = filepath.Dir(path)
		resolved, err := filepath.EvalSymlinks(path)
		if !errors.Is(err, fs.ErrNotExist) {
			return resolved, err
		}
	}
}
