package masking

import (
	"hash/crc32"
	"regexp"
	"sync/atomic"
)

// customPatterns are those of the configuration, which is the same for every Masker of a process.
var customPatterns atomic.Pointer[[]*regexp.Regexp]

// SetCustomPatterns makes each group of these regular expressions a secret, or the whole match of one without groups.
func SetCustomPatterns(expressions []string) (err error) {
	patterns := make([]*regexp.Regexp, len(expressions))
	for index, expression := range expressions {
		if patterns[index], err = regexp.Compile(expression); err != nil {
			return err
		}
	}
	customPatterns.Store(&patterns)
	return nil
}

// ListCustomPatternHashes identifies each expression of SetCustomPatterns.
func ListCustomPatternHashes() (hashes []uint32) {
	for _, pattern := range listCustomPatterns() {
		hashes = append(hashes, crc32.ChecksumIEEE([]byte(pattern.String())))
	}
	return hashes
}

func listCustomPatterns() []*regexp.Regexp {
	if patterns := customPatterns.Load(); patterns != nil {
		return *patterns
	}
	return nil
}

func matchCustomPatterns(content []byte) (spans [][2]int) {
	for _, pattern := range listCustomPatterns() {
		for _, match := range pattern.FindAllSubmatchIndex(content, -1) {
			for index := min(2, len(match)-2); index < len(match); index += 2 {
				if match[index] < match[index+1] {
					spans = append(spans, [2]int{match[index], match[index+1]})
				}
			}
		}
	}
	return spans
}
