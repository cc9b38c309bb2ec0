package pki

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"reprise/testbed/knownissue"
)

func TestRestoredAuthorityRevokesLaterCertificates(t *testing.T) {
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	directory, backupDirectory, path := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "identity.pem")
	authority, err := CreateAuthority(directory)
	requireNoError(err)
	_, err = authority.Issue("alice", RoleReader, path)
	requireNoError(err)
	requireNoError(os.CopyFS(backupDirectory, os.DirFS(directory)))
	renewed, err := authority.Issue("alice", RoleReader, path)
	requireNoError(err)
	restored, err := LoadAuthority(backupDirectory)
	requireNoError(err)
	serials, err := restored.Revoke("alice")
	if requireNoError(err); !slices.Contains(serials, renewed.Serial) {
		err = fmt.Errorf("serial %s is not revoked", renewed.Serial)
	}
	knownissue.ExpectFailure(t, "restored-authority-misses-certificates", "is not revoked", err)
}
