package replay_test

import (
	"fmt"
	"testing"

	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/replay"
	"reprise/testbed/knownissue"
)

// The budget of the comparisons is a time, so the result depends on the speed of the machine.
func TestSharedArrayWithRareChangesReplays(t *testing.T) {
	t.Parallel()
	log, _ := shimtest.Record(t, python, "-c", `
import multiprocessing
table, (parent, child) = multiprocessing.RawArray("d", 250 * 512), multiprocessing.Pipe()
def serve():
    for index in iter(child.recv, None):
        if index % 100 == 0:
            table[index // 100 * 512] = index
        child.send(0)
worker, total = multiprocessing.get_context("fork").Process(target=serve), 0
worker.start()
for index in range(8000):
    parent.send(index)
    total += parent.recv() + table[index // 100 * 512]
parent.send(None), worker.join(), print(total)`)
	result, err := startReplay(t, log, replay.Options{RunsAhead: true}).Run(t.Context())
	if requireNoError(t, err); result.Status != replay.StatusReproduced {
		err = fmt.Errorf("the status of the replay is %v", result.Status)
	}
	knownissue.ExpectIntermittentFailure(t, "rare-shared-change-halts-replay", "replay is gap", err)
}
