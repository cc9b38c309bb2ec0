package recording

import (
	"testing"

	"reprise/internal/fleet/pki"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/quorum"
	"reprise/testbed/knownissue"
)

func TestStreamOfAnotherAgentShowsItsOrigin(t *testing.T) {
	f, log := startFixture(t), eventtest.NewLog()
	original, added := recordingtest.NewScript(log, "original", 1, 0), recordingtest.NewScript(log, "added", 1, 0)
	added.Script.Agent = "host-1"
	f.SaveAsAgent("host-1", "run", recordingtest.NewStream("stream", original))
	f.SaveAsAgent("host-2", "run", recordingtest.NewStream("stream", added))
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
		original, added := recordingtest.NewScript(log, "original", 1, 1), recordingtest.NewStream("stream", recordingtest.NewScript(log, "added", 1, 0))
		damage(&added.Segments[1])
		f.SaveAsAgent("host-1", run, recordingtest.NewStream("stream", original))
		f.SaveAsAgent("host-2", run, added)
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

func TestRunWithAnUndecodableStreamOpensByName(t *testing.T) {
	f, log := startFixture(t), eventtest.NewLog()
	added := recordingtest.NewStream("stream", recordingtest.NewScript(log, "added", 1, 0))
	added.Segments[1].Data = nil
	f.SaveAsAgent("host-1", "run", recordingtest.NewStream("stream", recordingtest.NewScript(log, "original", 1, 1)))
	f.SaveAsAgent("host-2", "run", added)
	_, err := f.newCatalog().OpenRecording(f.ctx, "run")
	knownissue.ExpectFailure(t, "undecodable-stream-blocks-run-name", "--exclude-agent host-2", err)
}
