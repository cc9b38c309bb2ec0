package worker

import (
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/fleet/pki"
)

func TestLimitedReaderMayNotStartAReplay(t *testing.T) {
	fleet := startFleet(t, recordScripts(t, "second", "first"))
	var err error
	path := filepath.Join(t.TempDir(), "identity.pem")
	fleet.Identity, err = fleet.authority.IssueWithScope("team", pki.RoleReader, "host=*", path)
	requireNoError(t, err)
	_, err = NewCoordinator(fleet.Options).Run(t.Context())
	if err == nil || !strings.Contains(err.Error(), "is limited to host=*") {
		t.Errorf("the error is %v, expected a refusal", err)
	}
}
