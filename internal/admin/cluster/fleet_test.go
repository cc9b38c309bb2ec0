package cluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"reprise/internal/fleet/config"
	"reprise/internal/fleet/pki"
)

func TestIssuedHomesShareNoCertificateDirectory(t *testing.T) {
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for key, directory := range map[string]string{"certificate_directory": t.TempDir(),
		"'certificate_directory'": "../certificates", "\uFEFFCertificate_Directory": t.TempDir()} {
		root := t.TempDir()
		stores := []config.Member{{Name: "a", Address: "127.0.0.1:1"}, {Name: "b", Address: "127.0.0.1:2"}, {Name: "c", Address: "127.0.0.1:3"}}
		admin, err := InitializeFleet(filepath.Join(root, "admin"), stores)
		requireNoError(err)
		content := append(fmt.Appendf(nil, "%s = %q\n", key, directory), formatFleetFile(stores)...)
		requireNoError(os.WriteFile(admin.GetFilePath(), content, 0o600))
		admin, err = config.LoadHome(admin.Home)
		requireNoError(err)
		issueAgent := func(name string) error {
			_, _, err := IssueHome(admin, pki.Principal{Name: name, Role: pki.RoleAgent}, filepath.Join(root, name))
			return err
		}
		requireNoError(errors.Join(issueAgent("admin"), issueAgent("first"), issueAgent("second")))
		for _, name := range []string{"admin", "first", "second"} {
			issued, err := config.LoadHome(filepath.Join(root, name))
			requireNoError(err)
			identity, err := pki.LoadIdentity(issued.GetIdentityPath(config.AgentName))
			if requireNoError(err); identity.Name != name {
				t.Errorf("the home of %s has the identity of %s", name, identity.Name)
			}
		}
		requireNoError(os.WriteFile(filepath.Join(root, "first", config.FileName), content, 0o600))
		if issueAgent("first") == nil {
			t.Error("IssueHome replaced another host's identity in a shared directory")
		}
	}
}

func TestIssueReplacesOnlyTheIdentityOfTheSameName(t *testing.T) {
	stores := []config.Member{{Name: "a", Address: "127.0.0.1:1"}, {Name: "b", Address: "127.0.0.1:2"}, {Name: "c", Address: "127.0.0.1:3"}}
	admin, err := InitializeFleet(t.TempDir(), stores)
	if err != nil {
		t.Fatal(err)
	}
	home := t.TempDir()
	for _, name := range []string{"operations", "support", "operations"} {
		holder := pki.Principal{Name: name, Role: pki.RoleReader}
		if _, _, err := IssueHome(admin, holder, home); (err == nil) != (name == "operations") {
			t.Errorf("issuing %s to the home of operations returned %v", name, err)
		}
	}
}
