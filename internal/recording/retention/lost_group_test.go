package retention

import (
	"fmt"
	"strings"
	"testing"

	"reprise/internal/recording"
	"reprise/internal/storage/quorum"
)

func TestPinsAndMarksOutlastTheLossOfAnotherGroup(t *testing.T) {
	f := startGroups(t, 2)
	for index := range 10 {
		pinned, marked, unpinned := fmt.Sprint("pinned", index), fmt.Sprint("marked", index), fmt.Sprint("unpinned", index)
		for _, name := range []string{pinned, marked, unpinned} {
			f.saveScript(name, "job", 0, 0)
		}
		catalog := f.newCatalog()
		requireNoError(t, catalog.PinRun(f.ctx, pinned))
		requireNoError(t, catalog.MarkFailed(f.ctx, marked))
		requireNoError(t, catalog.PinRun(f.ctx, unpinned))
		requireNoError(t, catalog.UnpinRun(f.ctx, unpinned))
	}
	for _, changeStore := range []func(index int){f.EraseStore, f.StartStore} {
		for index := range quorum.GroupSize {
			changeStore(quorum.GroupSize + index)
		}
	}
	f.WaitUntilCaughtUp()
	requireNoError(t, f.client.ScanRuns(f.ctx, nil, func(runs []*quorum.Run, _ bool) {
		for _, run := range runs {
			status := recording.DescribeRun(run)
			if len(run.Streams) > 0 && (status.IsPinned != strings.HasPrefix(run.Name, "pinned") || status.IsMarked != strings.HasPrefix(run.Name, "marked")) {
				t.Errorf("run %s has IsPinned %t and IsMarked %t", run.Name, status.IsPinned, status.IsMarked)
			}
		}
	}))
}
