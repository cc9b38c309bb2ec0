package quorum_test

import (
	"strings"
	"testing"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/quorum"
)

func TestDistributeRevocationWaitsForEveryStoreAndNamesTheOthers(t *testing.T) {
	f := newFaultFixture(t)
	first, second := f.IssueIdentity("first", pki.RoleReader), f.IssueIdentity("second", pki.RoleReader)
	requireSuccess(t, f.client.Revoke(t.Context(), first.Serial))
	requireSuccess(t, f.client.DistributeRevocation(t.Context(), first.Serial))
	revoked := f.NewConfiguredClient(quorum.Config{Groups: f.Groups, Identity: first})
	for _, name := range revoked.GetStoreNames() {
		_, err := revoked.GetStatus(t.Context(), name)
		requireError(t, err, quorum.ErrDenied)
	}
	f.StopStore(2)
	requireSuccess(t, f.client.Revoke(t.Context(), second.Serial))
	if err := f.client.DistributeRevocation(t.Context(), second.Serial); err == nil || !strings.Contains(err.Error(), "store3") {
		t.Errorf("error is %v, expected it to name store3", err)
	}
}

func TestRevokedStoreGetsNoData(t *testing.T) {
	f := newFaultFixture(t)
	identity, err := pki.LoadIdentity(f.GetIdentityPath("store1"))
	requireSuccess(t, err)
	requireSuccess(t, f.client.Revoke(t.Context(), identity.Serial))
	requireSuccess(t, f.client.DistributeRevocation(t.Context(), identity.Serial))
	agent := f.NewClient(pki.RoleAgent)
	saveSegments(t, agent, "run", "stream", quorum.Position{}, generateSegments(3, 100))
	if _, err := agent.GetStatus(t.Context(), "store1"); err == nil || !strings.Contains(err.Error(), "is revoked") {
		t.Errorf("error is %v, expected a revoked certificate", err)
	}
	if count := f.GetStatus(0).ObjectCount; count != 1 {
		t.Errorf("the revoked store has %d objects, expected only the revocation", count)
	}
}

func TestRevocationOfANameAppliesToServers(t *testing.T) {
	f := newFaultFixture(t)
	revoked := f.IssueIdentity("worker", pki.RoleWorker)
	for _, name := range []string{"worker", "store1"} {
		revocation, err := f.Authority.RevokeName(name)
		requireSuccess(t, err)
		requireSuccess(t, f.client.Revoke(t.Context(), revocation))
		requireSuccess(t, f.client.DistributeRevocation(t.Context(), revocation))
	}
	reader := f.NewClient(pki.RoleReader)
	if _, err := reader.GetStatus(t.Context(), "store1"); err == nil || !strings.Contains(err.Error(), "is revoked") {
		t.Errorf("error is %v, expected a revoked certificate", err)
	}
	for _, identity := range []*pki.Identity{revoked, f.IssueIdentity("worker", pki.RoleWorker)} {
		if isRevoked, err := reader.IsRevoked(t.Context(), identity.Principal); err != nil || isRevoked != (identity == revoked) {
			t.Errorf("IsRevoked(%+v) returned %t, %v", identity.Principal, isRevoked, err)
		}
	}
}
