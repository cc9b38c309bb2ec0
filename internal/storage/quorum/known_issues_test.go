package quorum_test

import (
	"errors"
	"testing"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/quorum"
	"reprise/testbed/knownissue"
)

func TestStoreThatMissedARevocationRefusesTheCertificate(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	f.saveRun("run")
	identity := f.IssueIdentity("alice", pki.RoleReader)
	f.StopStore(2)
	requireSuccess(t, f.client.Revoke(t.Context(), identity.Serial))
	f.client.Close() // its request to the third store may still be on its way
	f.StopStore(0)
	f.StopStore(1)
	f.StartStore(2)
	var err error
	if _, readErr := f.NewConfiguredClient(quorum.Config{Groups: f.Groups, Identity: identity}).GetRecord(t.Context(), "run", "record"); readErr == nil {
		err = errors.New("the revoked reader has read the record")
	}
	knownissue.ExpectFailure(t, "isolated-store-misses-revocation", "has read the record", err)
}

// An agent asks this before it resends a spool file.
func TestOldSpoolLearnsOfAForgottenRemoval(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	saveSegments(t, f.client, "removed", "stream", quorum.Position{}, generateSegments(1, 10))
	f.saveRun("removed")
	f.removeAndForget("removed")
	isRemoved, err := f.client.IsStreamRemoved(t.Context(), "removed", "stream")
	if requireSuccess(t, err); !isRemoved {
		err = errors.New("the removal is unknown")
	}
	knownissue.ExpectIntermittentFailure(t, "old-spool-revives-removed-run", "the removal is unknown", err)
}
