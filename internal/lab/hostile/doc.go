// Package hostile has only tests. They play a mount that has a good credential and bad
// intentions, against whole servers in memory. They ask the servers what methods there
// are, so a new method is tried without anyone remembering to add it.
package hostile
