package main

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/paddockfs/paddock/internal/cluster"
)

func TestNoDomainThatMayBeLostHasMostOfTheWitnesses(t *testing.T) {
	// Each letter is a server's domain. Each digit of what is wanted is a place in the list, in base 36.
	servers := func(domains string) (list []cluster.Server) {
		for i, domain := range domains {
			list = append(list, cluster.Server{Name: fmt.Sprint(i + 1), Addr: strconv.FormatInt(int64(i+1), 36), Domain: string(domain)})
		}
		return list
	}
	for _, layout := range []struct{ meta, block, want string }{
		{"abc", "abc", "123"},
		{"abc", "aaaaaaabbbbbbbccccccc", "1234589abcfghij"},
		{"abc", "aaabbbccc", "123456789"},
		{"abc", "aaaaabc", "167"},
		{"abc", "abcaba", "12345"},
		{"abb", "aab", "13"},
		{"aab", "aab", "123"},
		{"abb", "aaabbb", "123456"},
		{"xyz", "aaaaaa", "123456"},
	} {
		config := &cluster.Config{Meta: servers(layout.meta), Block: servers(layout.block)}
		if got := strings.Join(spreadWitnesses(config), ""); got != layout.want {
			t.Errorf("%+v: the witnesses are %s", layout, got)
		}
	}
}
