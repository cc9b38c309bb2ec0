package config

import (
	"fmt"
	"hash/crc32"
	"slices"
)

// HashFailureRules returns a text that identifies FailureRules, in any order.
func (s *Store) HashFailureRules() string {
	var rules []string
	for _, rule := range s.FailureRules {
		rules = append(rules, fmt.Sprintf("%q", rule))
	}
	slices.Sort(rules)
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE(fmt.Append(nil, slices.Compact(rules))))
}
