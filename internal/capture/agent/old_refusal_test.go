package agent_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"reprise/internal/capture/admission"
	"reprise/internal/fleet/testcluster"
	"reprise/testbed/knownissue"
)

// Stores in a late epoch that lack a run are in the state that follows its removal and the expiry of its tombstones.
func TestRefusalThatIsOlderThanTheTombstonesRevivesNoRun(t *testing.T) {
	const refusalAge = 6 * 7 * 24 * time.Hour
	h := startHarness(t)
	h.KillNode("agent")
	refused := h.requireRefusal("removed", "not running")
	for _, directory := range admission.ListRefusalDirectories(h.settings.SpoolDirectory, h.settings.SocketPath) {
		path := filepath.Join(directory, refused.ID.String()+".json")
		refusal, err := admission.ReadRefusal(path)
		h.requireNoError(err)
		refusal.Time -= refusalAge.Nanoseconds()
		content, err := refusal.Encode()
		h.requireNoError(err)
		h.requireNoError(os.WriteFile(path, content, 0o600))
	}
	h.killStores()
	h.advanceStoreEpochs()
	h.StartNodes()
	var err error
	testcluster.WaitUntil(t, "the refusal is saved or held", func() bool {
		if count := len(h.readRun("removed").metadata); count != 0 {
			err = fmt.Errorf("the run has returned with %d segments", count)
		}
		return err != nil || len(h.listSpool("*.held")) != 0
	})
	knownissue.ExpectFailure(t, "old-refusal-revives-removed-run", "has returned", err)
}
