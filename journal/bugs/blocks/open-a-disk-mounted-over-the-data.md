# A disk that is mounted over a server's data hides it

**Found by** reading, and shown by `disks-mounted-over-the-data-are-not-believed`. No data is given up unless the operator runs a repair, but it cannot be read until it is moved.

The manual proves that the first start cannot know of the disk. We tried to mend the second start instead, by looking beneath the mount.

| Try | Outcome |
|---|---|
| As root, bind the parent directory without what is mounted on it | The hidden file is seen. |
| The same as the server's own user, in a user namespace | Refused, and so is an unmount there: the kernel locks inherited mounts for this very reason. Servers run as that user, and in containers. |

So only a step as root before the server's start could look, and it would have two choices. Neither was built.

- **Refuse to start.** The data stays as unreadable as now, and a server whose peers have copies, which is refilled by itself today, would wait for an operator.
- **Move the data onto the disk.** Root would copy and delete along paths that the server's user controls, unasked. What lies beneath may also be the stale files of a start on the bare mount point.

It stays open.
