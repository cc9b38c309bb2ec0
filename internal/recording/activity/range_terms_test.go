package activity

import (
	"slices"
	"strings"
	"testing"
)

// A glob that matches some key is not also searched by a scan, so its lookups must find the ranges.
func TestLookupOfAKeyPrefixFindsRanges(t *testing.T) {
	prefixes := ListKeyPrefixTerms("postgres.addresses")
	for _, writeTime := range []Time{0, 1} {
		use := Use{Kind: KindRange, Target: "postgres.addresses:*", Peer: "10.0.0.1:5432", Namespace: 1, WriteTime: writeTime}
		isFound := slices.ContainsFunc(use.listTerms(), func(term Term) bool {
			return slices.ContainsFunc(prefixes, func(prefix Term) bool {
				return strings.HasPrefix(string(term), string(prefix))
			})
		})
		if !isFound {
			t.Errorf("with write time %d the terms are %q, expected one of the prefixes %q", writeTime, use.listTerms(),
				prefixes)
		}
	}
}
