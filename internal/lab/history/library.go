package history

import "time"

const (
	// These are long enough for a directory to count as still, and to be fetched on the way in.
	shortRest, longRest = 3200 * time.Millisecond, 10200 * time.Millisecond
	// libraryPause lets what a look-up has set off arrive before the next.
	libraryPause = 200 * time.Millisecond
)

// A library is directories that nobody looks into until they have lain still, so that mounts
// cache names there, and their absence, without ever having asked for them. Then one worker changes it.
func libraryWorkload() *workload {
	return &workload{name: "library", workers: 1, brief: true, furnish: furnishLibrary, step: stepLibrary, audit: auditNames, model: namesModel}
}

func furnishLibrary(v *visit) error {
	err := furnishNames(v)
	for _, name := range []string{"a/0", "b/0"} {
		if err == nil && !v.troubled {
			v.publish(name)
		}
	}
	v.room.opens = v.load.Now() + pick(v.worker, shortRest, shortRest, shortRest, longRest)
	return err
}

func stepLibrary(v *visit) {
	v.doze(v.room.opens-v.load.Now(), nil)
	for round := 0; round < 4 && !v.troubled; round++ {
		for range 3 {
			v.look(pick(v.worker, fileNames()...))
		}
		if v.linger(libraryPause); round > 1 && v.isChanger() && !v.troubled {
			pick(v.worker, v.publish, v.publish, v.unlink, v.chmod)(pick(v.worker, fileNames()...))
		}
	}
}
