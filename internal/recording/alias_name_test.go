package recording

import (
	"fmt"
	"testing"
	"time"

	"reprise/internal/storage/quorum"
)

func TestConcurrentSealsAfterALaterClockGetDistinctNames(t *testing.T) {
	named := &quorum.Run{Records: make([]quorum.Object, 1)}
	named.Records[0].Name = fmt.Sprintf("%s%020d", aliasPrefix, time.Now().Add(time.Hour).UnixNano())
	if first, second := getNextAliasName(named), getNextAliasName(named); first == second || min(first, second) <= named.Records[0].Name {
		t.Errorf("the names after %s are %s and %s, expected two later ones", named.Records[0].Name, first, second)
	}
}

// A seal of release 0.3.0 is named after its clock, and must be able to follow.
func TestRepeatedSealIsNotNamedAheadOfTheClock(t *testing.T) {
	named := &quorum.Run{Records: make([]quorum.Object, 1)}
	formatName := func(instant time.Time) string { return fmt.Sprintf("%s%020d", aliasPrefix, instant.UnixNano()) }
	named.Records[0].Name = formatName(time.Now().Add(-time.Millisecond))
	if next := getNextAliasName(named); next > formatName(time.Now()) {
		t.Errorf("the name after %s is %s, which is ahead of the clock", named.Records[0].Name, next)
	}
}
