// Package posix has only tests. They hold real mounts to what a local filesystem does.
package posix
