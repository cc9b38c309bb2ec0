package agent_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"reprise/internal/capture/admission"
	"reprise/internal/fleet/config"
	"reprise/internal/fleet/testcluster"
	"reprise/internal/model/event"
)

// waitUntilStreamsAreClosed requires fewer goroutines than waitingCount, of which each open one has two or more.
func (h *harness) waitUntilStreamsAreClosed(waitingCount int) {
	h.t.Helper()
	testcluster.WaitUntil(h.t, "the waiting runs have no goroutines", func() bool {
		metrics := h.readMetrics()
		return metrics["scripts"] == 0 && metrics["go_goroutines"] < float64(waitingCount)
	})
}

// requireStreamsEndBy checks the times from which a listing takes the end of a run.
func (h *harness) requireStreamsEndBy(run string, endTime time.Time) {
	h.t.Helper()
	listing, err := h.stores.GetRun(h.t.Context(), run)
	h.requireNoError(err)
	for _, stream := range listing.Streams {
		segments := h.readStreams(stream).metadata
		if lastTime := time.Unix(0, segments[len(segments)-1].Time); lastTime.After(endTime) {
			h.t.Fatalf("a stream of run %s ends at %v, although its scripts had ended by %v", run, lastTime, endTime)
		}
	}
}

func TestStartsOfAnOutageWaitOnTheDisk(t *testing.T) {
	const startCount = 300 // more than send at a time
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restart=", isRestarted), func(t *testing.T) {
			h := startHarness(t)
			h.killStores()
			testcluster.WaitUntil(t, "the agent has noticed the outage", func() bool {
				return admission.CheckAgent(t.Context(), h.settings.SocketPath) != nil
			})
			scripts := make([]*testScript, startCount)
			for index := range scripts {
				scripts[index] = h.admitScript(fmt.Sprint("run", index%(startCount-10)))
				scripts[index].writeRequests(1)
				scripts[index].writeEnd()
			}
			h.waitUntilStreamsAreClosed(startCount)
			endTime := time.Now()
			if isRestarted {
				h.KillNode(config.AgentName)
			}
			h.StartNodes()
			h.flushRun("*")
			for _, s := range scripts {
				h.checkScript(h.readRun(s.Run), s, 0)
				h.requireStreamsEndBy(s.Run, endTime)
			}
			h.waitUntilSpoolIsEmpty()
		})
	}
}

func TestRefusalsOfAnOutageWaitOnTheDisk(t *testing.T) {
	const refusalCount, runCount = 1100, 50 // more than are pending at a time
	h := startHarness(t)
	h.killStores()
	for index := range refusalCount {
		reason := errors.New("a reason")
		script := &event.Script{Run: fmt.Sprint("run", index%runCount), Name: "script"}
		if err := h.newClient().Refuse(script, -generousTimeout, reason); err != reason { //nolint:errorlint // no wrapper
			t.Fatal(err)
		}
	}
	testcluster.WaitUntil(t, "the agent has read them", func() bool { return h.readMetrics()["refusals_total"] >= 1000 })
	h.waitUntilStreamsAreClosed(refusalCount / 4)
	h.admitScript("later").writeEnd()
	h.StartNodes()
	h.flushRun("*")
	for index := range runCount {
		refused := map[event.ScriptID]bool{}
		for _, metadata := range h.readRun(fmt.Sprint("run", index)).metadata {
			for _, refusal := range metadata.Refusals {
				refused[refusal.Script.ID] = true
			}
		}
		if len(refused) != refusalCount/runCount {
			t.Errorf("run %d has %d refusals, expected %d", index, len(refused), refusalCount/runCount)
		}
	}
}
