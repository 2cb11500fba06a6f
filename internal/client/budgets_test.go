package client

// These let the tests outside the package see and lower its budgets.

func SetMaxListedEntries(most int64) (restore func()) {
	usual := maxListedEntries
	maxListedEntries = most
	return func() { maxListedEntries = usual }
}

func KeptEntries(dirs []*Dir) (count int) {
	for _, d := range dirs {
		count += len(d.entries)
	}
	return count
}

func (c *Client) ListedEntries() int64 { return c.listedEntries.Load() }

func SetMaxOpenFiles(users, root int) (restore func()) {
	usualUsers, usualRoot := maxOpenFiles, maxOpenFilesForRoot
	maxOpenFiles, maxOpenFilesForRoot = users, root
	return func() { maxOpenFiles, maxOpenFilesForRoot = usualUsers, usualRoot }
}
