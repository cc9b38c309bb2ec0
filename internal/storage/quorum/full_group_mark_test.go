package quorum_test

import (
	"fmt"
	"testing"
	"time"

	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

func TestFullGroupSavesAMark(t *testing.T) {
	t.Parallel()
	const runCount = 8
	f := newRestoreFixture(t, 2)
	f.WaitUntilReplicated()
	f.quota = 1 // the group list exceeds it
	f.restartGroup(time.Hour)
	for index := range runCount {
		name := fmt.Sprint("run", index)
		requireSuccess(t, f.client.PutRecord(t.Context(), name, "record", nil))
		run, mark := getRun(t, f.client, name), object.Key{Run: name, Kind: object.KindRecord, Name: storerpc.MarkPrefix}
		requireSuccess(t, f.client.PutRecord(t.Context(), name, mark.Name, run.EncodeCoverage()))
		requireSuccess(t, f.client.CopyCoverage(t.Context(), run, mark))
	}
	for _, changeStore := range []func(index int){f.EraseStore, f.StartStore} {
		for index := range quorum.GroupSize {
			changeStore(quorum.GroupSize + index)
		}
	}
	for index := range runCount {
		_, err := f.client.GetRecord(t.Context(), fmt.Sprint("run", index), storerpc.MarkPrefix)
		requireSuccess(t, err)
	}
}
