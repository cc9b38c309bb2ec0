package recording

import (
	"sync/atomic"
	"testing"
	"time"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording/recordingtest"
)

func TestStaleListingTakesOnlyASilentHostForLost(t *testing.T) {
	f := startFixture(t)
	script := recordingtest.NewScript(eventtest.NewLog(), "script", 3, 0)
	eventCount := len(script.Events)
	type stream = recordingtest.StreamBuilder
	for name, testCase := range map[string]struct {
		getLaterStream                       func(first *stream) *stream
		hasSucceeded, isRunning, hasLostHost bool
	}{
		"silent":    {hasLostHost: true, getLaterStream: func(first *stream) *stream { return first }},
		"heartbeat": {isRunning: true, getLaterStream: func(first *stream) *stream { return first.AddSegment(segment.Metadata{}) }},
		"ended": {hasSucceeded: true, getLaterStream: func(first *stream) *stream {
			return first.AddEvents(script, 2, eventCount, eventCount)
		}},
		"ended after a restart of the agent": {hasSucceeded: true, getLaterStream: func(*stream) *stream {
			return recordingtest.NewStream("second", script)
		}},
	} {
		first := (&stream{Name: "first"}).AddScript(script).AddEvents(script, 0, 2, 2)
		f.SaveStream(name, first)
		snapshot, err := f.client.GetRun(f.ctx, name)
		requireNoError(t, err)
		f.SaveStream(name, testCase.getLaterStream(first))
		f.WaitUntilReplicated()
		catalog := f.newCatalog()
		catalog.silentStreamAge = time.Nanosecond
		status, err := catalog.getCurrentStatus(f.ctx, snapshot, new(atomic.Bool))
		requireNoError(t, err)
		requireEqual(t, "HasSucceeded, IsRunning and HasLostHost of run "+name, []bool{status.HasSucceeded, status.IsRunning, status.HasLostHost},
			[]bool{testCase.hasSucceeded, testCase.isRunning, testCase.hasLostHost})
	}
}

func TestRunThatExpiresDuringAListingFailsNoFilterByPeer(t *testing.T) {
	f := startFixture(t)
	expired := RunStatus{Name: "expired", IsSealed: true, Summary: Summary{Recording: Hash{1}, PeerCount: maxSummaryPeerCount + 1}}
	matches, err := f.newCatalog().FilterRuns(f.ctx, []RunStatus{expired}, Filter{Peers: []string{"10.0.0.9"}})
	requireNoError(t, err)
	requireEqual(t, "number of runs that may match", len(matches), 1)
}

func TestUnverifiedRelistingIsReported(t *testing.T) {
	f := startFixture(t)
	f.SaveRun("nightly", 0)
	run, err := f.client.GetRun(f.ctx, "nightly")
	requireNoError(t, err)
	run.IsVerified = false
	catalog, notices := f.newCatalog(), []string{}
	catalog.options.Notify = func(message string) { notices = append(notices, message) }
	_, err = catalog.getRelistedStatus(f.ctx, run, new(atomic.Bool))
	requireNoError(t, err)
	requireEqual(t, "notices", notices, []string{catalog.describeUnverifiedListing()})
	run.Streams = nil
	if _, err = catalog.getRelistedStatus(f.ctx, run, new(atomic.Bool)); err == nil {
		t.Error("an unverified snapshot without streams was taken for an expired run")
	}
}
