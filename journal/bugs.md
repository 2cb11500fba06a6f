# Bugs that testing found

## A directory that another mount had moved could not be renamed

Found by the random calls of `internal/posix`, sent through two mounts. `rename` gave `ESTALE`, and kept giving it. The kernel
still knew the directory by its old name. It moves such a name only if it can take its rename lock without waiting, and the
`rename` that was asking held that lock. The mount now remembers each directory's name, and has the kernel drop the old one
first (`mount/moved.go`).
