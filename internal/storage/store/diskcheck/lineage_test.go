package diskcheck

import (
	"testing"

	"reprise/internal/storage/storerpc"
)

func TestLineageAfterManyStarts(t *testing.T) {
	addStarts := func(entries []storerpc.LineageEntry, name string, firstTime, count int) []storerpc.LineageEntry {
		var added []storerpc.LineageEntry
		for startTime := firstTime; startTime < firstTime+count; startTime++ {
			added = append(added, storerpc.LineageEntry{StoreName: name, Incarnation: uint64(startTime), StartTime: int64(startTime)})
		}
		return MergeLineages(entries, added)
	}
	backup := addStarts(addStarts(nil, "second", 1, 1), "third", 2, 1)
	afterCrashLoop := addStarts(backup, "third", 100, 2000)
	for name, test := range map[string]struct {
		own, peers []storerpc.LineageEntry
		expected   bool
	}{
		"one peer":        {backup, afterCrashLoop, true},
		"both peers":      {backup, addStarts(afterCrashLoop, "second", 3000, 2000), false},
		"an earlier fork": {addStarts(backup, "second", 50, 1), afterCrashLoop, false},
		"a later fork":    {addStarts(backup, "third", 9000, 1), afterCrashLoop, false},
	} {
		if actual := !isForked(test.own, test.peers); actual != test.expected {
			t.Errorf("%s: inclusion in the lineage of the peers is %t, expected %t", name, actual, test.expected)
		}
	}
}
