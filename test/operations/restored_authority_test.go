package operations

import (
	"os"
	"path/filepath"
	"testing"

	"reprise/internal/admin/doctor"
	"reprise/internal/fleet/config"
	"reprise/internal/fleet/pki"
	"reprise/internal/fleet/testcluster"
)

func TestRestoredAuthorityRevokesLaterCertificates(t *testing.T) {
	t.Parallel()
	admin := startFleetStores(t)
	testcluster.WaitUntil(t, "doctor reports the quorum", func() bool { return getFindings(t, admin)["quorum"] == doctor.StatusOK })
	issueHome(t, admin, "reader", "alice")
	issuedPath := filepath.Join(admin.LoadConfig().GetAuthorityDirectory(), "issued")
	backup, err := os.ReadFile(issuedPath)
	requireNoError(t, err)
	renewed, other := issueHome(t, admin, "reader", "alice"), issueHome(t, admin, "reader", "bob")
	requireNoError(t, os.WriteFile(issuedPath, backup, 0o600))

	admin.RequireSuccess("cluster", "revoke", "alice")
	issueHome(t, admin, "reader", "alice").RequireSuccess("ls")
	other.RequireSuccess("ls")
	identity, err := pki.LoadIdentity(other.LoadConfig().GetIdentityPath(config.ClientName))
	requireNoError(t, err)
	if result := renewed.RunCommand("ls"); result.ExitStatus != 4 {
		t.Errorf("the renewed certificate of alice is accepted: %+v", result)
	}
	if result := admin.RunCommand("cluster", "revoke", identity.Serial[1:]); result.ExitStatus != 4 {
		t.Errorf("a mistyped serial is revoked: %+v", result)
	}
	issueHome(t, admin, "reader", "bob") // the authority has forgotten the name
	admin.RequireSuccess("cluster", "revoke", "bob")
	if result := other.RunCommand("ls"); result.ExitStatus != 4 {
		t.Errorf("serial %s is accepted: %+v", identity.Serial, result)
	}
}
