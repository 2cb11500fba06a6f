// Package grant lets mounts cache keys of the store, and takes them back before they change.
//
// A mount keeps a watch on each partition that it caches from. Under the watch it
// is granted keys, one by one, which it may use until they are recalled, but only
// while the watch's window is open. Each poll pushes the window a few seconds on.
// A change waits until every holder of its keys has confirmed the recall or seen
// its window close. A window that closes never reopens: both sides forget the watch.
//
// So one small call a second to each server keeps any number of keys cached, and a mount that
// dies delays only changes to the very keys that it held, for one window at most.
//
// The entries of a directory that lies still can be granted together, as a shelf. A new one can be granted to its only writer, as a holding.
//
// Who holds what is kept in memory. The store has only marks: which watches there
// are, and which keys are granted to any of them. A new leader assumes that a marked key is
// held by the watches that its mark names, or else by all, and lets other changes through at once.
//
// Windows are measured on two machines, so this rests on their clocks running at
// nearly the same rate. Nothing but the freshness of cached reads does.
package grant
