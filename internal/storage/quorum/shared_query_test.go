package quorum_test

import (
	"fmt"
	"sync"
	"testing"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
)

func TestConcurrentCallsOfSelectRemovedGetTheirOwnAnswers(t *testing.T) {
	const runCount, callCount = 10, 500
	client := storetest.Start(t).NewClient(pki.RoleAdmin)
	for index := 0; index < runCount; index += 2 {
		requireSuccess(t, client.RemoveRecords(t.Context(), fmt.Sprint("run", index), []string{"record"}))
	}
	var calls sync.WaitGroup
	for index := range callCount {
		calls.Go(func() {
			key := object.Key{Run: fmt.Sprint("run", index%runCount), Kind: object.KindRecord, Name: "record"}
			removed, err := client.SelectRemoved(t.Context(), []object.Info{{Key: key}})
			if expectedCount := 1 - index%2; err != nil || len(removed) != expectedCount {
				t.Errorf("%s gives %v and the error %v, expected %d objects", key, removed, err, expectedCount)
			}
		})
	}
	calls.Wait()
}

func TestStreamsOfAGeneratedRunAreInOneGroup(t *testing.T) {
	client := storetest.StartGroups(t, 2, nil).NewClient(pki.RoleAdmin)
	for run, expectedCount := range map[string]int{"job-20270101-120000-abcdef": 1, "named": 2} {
		for index := range 16 {
			writer, err := client.OpenUniqueStream(run, fmt.Sprint("stream", index))
			requireSuccess(t, err)
			end, err := writer.Append(quorum.Segment{Data: []byte("events")})
			requireSuccess(t, err)
			requireSuccess(t, writer.WaitUntilSaved(t.Context(), end.Length))
			writer.Close()
		}
		groups := map[string]bool{}
		for _, stream := range getRun(t, client, run).Streams {
			groups[stream.GetGroupName()] = true
		}
		if len(groups) != expectedCount {
			t.Errorf("the streams of %q are in %v, expected %d groups", run, groups, expectedCount)
		}
	}
}
