package pki

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestIssueLoadAndRevoke(t *testing.T) {
	directory := t.TempDir()
	authority, err := CreateAuthority(directory)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := CreateAuthority(directory); !errors.Is(err, fs.ErrExist) {
		t.Errorf("second CreateAuthority gave %v, expected %v", err, fs.ErrExist)
	}
	path := filepath.Join(directory, "identity.pem")
	var serials []string
	for _, name := range []string{"host", "host", "other"} {
		issued, err := authority.Issue(name, RoleAgent, path)
		if err != nil {
			t.Fatal(err)
		}
		loaded, err := LoadIdentity(path)
		if expected := (Principal{Name: name, Role: RoleAgent, Serial: issued.Serial}); err != nil || loaded.Principal != expected {
			t.Fatalf("loaded %+v, %v; expected %+v", loaded, err, expected)
		}
		serials = append(serials, issued.Serial)
	}
	if _, err := authority.Revoke("host"); err != nil {
		t.Fatal(err)
	}
	if revoked, err := LoadRevocations(GetRevocationPath(directory)); err != nil || !slices.Equal(revoked, serials[:2]) {
		t.Errorf("revoked serials are %q, %v; expected %q", revoked, err, serials[:2])
	}
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if info, err := entry.Info(); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("%s has mode %v, expected 0600", entry.Name(), info.Mode())
		}
	}

	_, unknownNameErr := authority.Revoke("unknown")
	_, badNameErr := authority.Issue("two words", RoleAgent, path)
	_, badRoleErr := authority.Issue("host", "root", path)
	_, notIdentityErr := LoadIdentity(filepath.Join(directory, authorityFileName))
	for index, err := range []error{unknownNameErr, badNameErr, badRoleErr, notIdentityErr} {
		if err == nil {
			t.Errorf("invalid call %d succeeded", index)
		}
	}
}
