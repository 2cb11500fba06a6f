package main

import "golang.org/x/sync/errgroup"

// readBack reads all that there is through each mount, once every recorder has ended.
// It needs no record: the judge takes whatever it did not meet to be absent.
func readBack(mounts []*mount) error {
	for _, m := range mounts {
		pass := event{Op: opReadBack, Mount: m.name, Start: now()}
		var readers errgroup.Group
		readers.SetLimit(16)
		each := func(dir string, read func(subject string)) {
			for _, name := range m.list(dir) {
				if !isDraft(name) {
					readers.Go(func() error { read(dir + "/" + name); return nil })
				}
			}
		}
		for _, k := range kinds {
			m.read(k.busy(), k.get)
			m.read(k.calm(), k.get)
		}
		for i := range outputDirs {
			each(outputDir(i), func(subject string) { m.read(subject, getFile) })
		}
		each("claim", func(subject string) { m.read(subject, getSymlink) })
		each("ledger", m.readLedger)
		each("roll", m.readLedger)
		for _, dir := range m.list("input") {
			if dir != "aside" {
				each("input/"+dir, func(subject string) { m.read(subject, getFile) })
			}
		}
		m.finish(pass, readers.Wait())
	}
	return nil
}
