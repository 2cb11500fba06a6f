package credential

import (
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
)

// A backup that is started beside its original has the same credentials, and has stored the original's addresses.
// It would command the original's block servers, and discard whatever its own files lack. Only the descriptions
// of the two differ. So a server tells those that it calls which addresses its description lists, its site, and is refused by
// one whose description has none of them.
const (
	sitePrefix = "site1:"
	// maxSiteAddrs keeps the site within the 255 bytes of a protocol's name.
	maxSiteAddrs = 24
)

func digestOf(addr string) string { return fmt.Sprintf("%08x", crc32.ChecksumIEEE([]byte(addr))) }

func describeSite(addrs []string) string {
	var digests []string
	for _, addr := range addrs[:min(len(addrs), maxSiteAddrs)] {
		digests = append(digests, digestOf(addr))
	}
	return sitePrefix + strings.Join(digests, ",")
}

// isElsewhere reports whether a caller's label names a site that has no address in common with ours.
func isElsewhere(label string, ours []string) bool {
	site, isSite := strings.CutPrefix(label, sitePrefix)
	theirs := strings.Split(site, ",")
	return isSite && len(ours) > 0 && !slices.ContainsFunc(ours, func(addr string) bool { return slices.Contains(theirs, digestOf(addr)) })
}
