package recording

import (
	"testing"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
)

// saveAsAgent saves a stream with the certificate of the named agent.
func (f *fixture) saveAsAgent(agent, run string, stream *streamBuilder) {
	asAgent := *f
	asAgent.client = f.NewConfiguredClient(quorum.Config{Groups: f.Groups, Identity: f.IssueIdentity(agent, pki.RoleAgent), Timeout: storetest.Timeout})
	asAgent.saveStream(run, stream)
}

func TestStreamOfAnotherAgentShowsItsOriginAndExpiresNothing(t *testing.T) {
	f, log := startFixture(t), eventtest.NewLog()
	original, added := newScript(log, "original", 1, 0), newScript(log, "added", 1, 0)
	added.Script.Agent = "host-1"
	backdated := &streamBuilder{name: "stream", time: testEndTime.Add(-2 * testRetention)}
	f.saveAsAgent("host-1", "run", newStream("stream", original))
	f.saveAsAgent("host-2", "run", backdated.addScript(added).addEvents(added, 0, len(added.Events), 10))
	f.runMaintenance(testEndTime.Add(testRetention-time.Second), nil)
	opened := f.openRecording(f.newCatalog(), "run")
	processes := opened.ListProcesses()
	requireEqual(t, "agents", []string{processes[0].Script.Agent, processes[1].Script.Agent}, []string{"host-1", "host-2"})
	requireSameEvents(t, readEvents(t, opened, 0), original.Events)
}

func TestUndecodableStreamOfAnotherAgentCanBeExcluded(t *testing.T) {
	f := startFixture(t)
	for run, damage := range map[string]func(*quorum.Segment){
		"header": func(stored *quorum.Segment) { stored.Metadata = stored.Metadata[:len(stored.Metadata)/2] },
		"body":   func(stored *quorum.Segment) { stored.Data = nil },
	} {
		log := eventtest.NewLog()
		original, added := newScript(log, "original", 1, 1), newStream("stream", newScript(log, "added", 1, 0))
		damage(&added.segments[1])
		f.saveAsAgent("host-1", run, newStream("stream", original))
		f.saveAsAgent("host-2", run, added)
		catalog := f.newCatalog()
		catalog.client = f.NewClient(pki.RoleReader)
		_, err := catalog.OpenRecording(f.ctx, run)
		requireError(t, err, "--exclude-agent host-2")
		_, err = catalog.SealWithoutAgents(f.ctx, run, []string{"host"})
		requireError(t, err, `no stream of agent "host"`)

		summary, err := catalog.SealWithoutAgents(f.ctx, run, []string{"host-2"})
		requireNoError(t, err)
		opened := f.openRecording(f.newCatalog(), summary.Recording.String())
		requireEqual(t, "gaps", listGapKinds(opened), map[string][]event.GapKind{"data_loss": {event.GapDataLoss}})
		requireSameEvents(t, readEvents(t, opened, 0), original.Events)
		_, err = catalog.OpenRecording(f.ctx, run) // the name still stands for all streams
		requireError(t, err, "--exclude-agent host-2")
	}
}
