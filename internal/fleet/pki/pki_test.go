package pki

import (
	"crypto/tls"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"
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
		expected := Principal{
			Name: name, Role: RoleAgent, Serial: issued.Serial, Issuance: issued.Issuance, Authority: authority.GetID(),
		}
		if err != nil || loaded.Principal != expected {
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

func issueIdentities(t *testing.T) (store, agent *Identity) {
	directory := t.TempDir()
	authority, err := CreateAuthority(directory)
	if err != nil {
		t.Fatal(err)
	}
	store, storeErr := authority.Issue("store", RoleStore, filepath.Join(directory, "store.pem"))
	agent, agentErr := authority.Issue("agent", RoleAgent, filepath.Join(directory, "agent.pem"))
	if err := errors.Join(storeErr, agentErr); err != nil {
		t.Fatal(err)
	}
	return store, agent
}

func performHandshake(server *tls.Config, client *tls.Config) error {
	serverEnd, clientEnd := net.Pipe()
	defer serverEnd.Close()
	results := make(chan error, 1)
	go func() {
		defer clientEnd.Close()
		results <- tls.Client(clientEnd, client).Handshake()
	}()
	_ = serverEnd.SetDeadline(time.Now().Add(time.Minute)) // virtual; both ends may be writing after a failure
	err := tls.Server(serverEnd, server).Handshake()
	serverEnd.Close()
	return errors.Join(err, <-results)
}

func TestClockBeforeTheIssueDateStillVerifiesEverythingElse(t *testing.T) {
	store, agent := issueIdentities(t)
	foreignStore, foreignAgent := issueIdentities(t)
	foreignAgent.credentials.Load().trust = agent.credentials.Load().trust // they accept the others
	foreignStore.credentials.Load().trust = store.credentials.Load().trust
	synctest.Test(t, func(t *testing.T) { // its clock starts in the year 2000
		if err := performHandshake(store.NewServerConfig(), agent.NewClientConfig(RoleStore, "store")); err != nil {
			t.Errorf("handshake at %v: %v", time.Now(), err)
		}
		for name, err := range map[string]error{
			"a foreign client":      performHandshake(store.NewServerConfig(), foreignAgent.NewClientConfig(RoleStore, "store")),
			"a foreign server":      performHandshake(foreignStore.NewServerConfig(), agent.NewClientConfig(RoleStore, "store")),
			"another server name":   performHandshake(store.NewServerConfig(), agent.NewClientConfig(RoleStore, "other")),
			"another role":          performHandshake(store.NewServerConfig(), agent.NewClientConfig(RoleWorker, "store")),
			"an agent as the store": performHandshake(agent.NewServerConfig(), store.NewClientConfig(RoleStore, "")),
		} {
			if err == nil {
				t.Errorf("handshake with %s succeeded", name)
			}
		}
		time.Sleep(time.Until(store.credentials.Load().certificate.Leaf.NotAfter) + time.Hour) // virtual
		if performHandshake(store.NewServerConfig(), agent.NewClientConfig(RoleStore, "store")) == nil {
			t.Error("handshake with expired certificates succeeded")
		}
	})
}

func TestRevocationFileTakesSerialsAsOpenSSLPrintsThem(t *testing.T) {
	path := GetRevocationPath(t.TempDir())
	if err := os.WriteFile(path, []byte("0A10\nserial=0B20\n0c:30\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if serials, err := LoadRevocations(path); err != nil || !slices.Equal(serials, []string{"a10", "b20", "c30"}) {
		t.Errorf("LoadRevocations returned %q, %v", serials, err)
	}
}
