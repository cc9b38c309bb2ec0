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
