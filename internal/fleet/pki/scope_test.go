package pki

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func createTestAuthority(t *testing.T) *Authority {
	t.Helper()
	authority, err := CreateAuthority(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return authority
}

func issueTestIdentity(t *testing.T, authority *Authority, name string, role Role, scope Scope) *Identity {
	t.Helper()
	identity, err := authority.IssueWithScope(name, role, scope, filepath.Join(t.TempDir(), "identity.pem"))
	if err != nil {
		t.Fatal(err)
	}
	return identity
}

func TestScopeNeedsOneHostAndAllLabels(t *testing.T) {
	scope, err := NewScope([]string{"Edge-*", "core-1"}, []string{"team=access", "reviewed"})
	if err != nil {
		t.Fatal(err)
	}
	authority := createTestAuthority(t)
	identity := issueTestIdentity(t, authority, "team", RoleReader, scope)
	holders, err := authority.ListHolders()
	if err != nil || identity.Scope != scope || identity.Role != RoleReader || holders[0].Scope != scope {
		t.Fatalf("issued %+v, listed %+v, %v; expected the scope %q", identity.Principal, holders, err, scope)
	}
	for script, expected := range map[string]bool{
		"edge-7 team=access reviewed=no": true, "CORE-1 reviewed= other=1 team=access": true,
		"core-10 team=access reviewed=1": false, "edge-7 team=access": false, "edge-7 team=accessible reviewed=1": false,
		" team=access reviewed=1": false,
	} {
		if fields := strings.Split(script, " "); scope.Includes(fields[0], fields[1:]) != expected {
			t.Errorf("Includes(%q) is %t", script, !expected)
		}
	}
	if Scope("site=paris").Includes("edge-7", []string{"site=paris"}) {
		t.Error("a limit of an unknown kind includes a script")
	}
	// Releases up to 0.4.0 take a role only from a certificate with exactly one unit.
	if units := identity.credentials.Load().certificate.Leaf.Subject.OrganizationalUnit; len(units) < 2 {
		t.Errorf("the units %q give an earlier release an unlimited reader", units)
	}
}

func TestInvalidScopesAreRefused(t *testing.T) {
	for _, limit := range []string{"", "a b", "a\x00", "\xff", "["} {
		if scope, err := NewScope([]string{limit}, nil); err == nil {
			t.Errorf("the host %q gives the scope %q", limit, scope)
		}
	}
	path := filepath.Join(t.TempDir(), "identity.pem")
	if _, err := createTestAuthority(t).IssueWithScope("root", RoleAdmin, "host=a", path); err == nil {
		t.Error("an administrator was limited")
	}
}

func FuzzParseUnits(f *testing.F) {
	f.Add("reader,host=a")
	f.Add("admin,label=a=b")
	f.Fuzz(func(t *testing.T, text string) {
		units := strings.Split(text, ",")
		if role, scope := parseUnits(units); len(units) > 1 && role != "" && (role != RoleReader || scope == "") {
			t.Errorf("the units %q give the role %q and the scope %q", units, role, scope)
		}
	})
}

func TestRotationKeepsSignaturesAndIdentifiesTheIssuer(t *testing.T) {
	authority := createTestAuthority(t)
	former, formerKey := issueTestIdentity(t, authority, "store", RoleStore, ""), authority.certificate
	if err := authority.BeginRotation(); err != nil {
		t.Fatal(err)
	}
	current := issueTestIdentity(t, authority, "store", RoleStore, "")
	for _, pair := range [][2]*Identity{{former, current}, {current, former}} {
		if err := performHandshake(pair[0].NewServerConfig(), pair[1].NewClientConfig(RoleStore, "store")); err != nil {
			t.Errorf("handshake during the rotation: %v", err)
		}
		if _, err := pair[0].VerifySignature([]byte("text"), pair[1].Sign([]byte("text"))); err != nil {
			t.Errorf("signature during the rotation: %v", err)
		}
	}
	if err := current.verifyPeer(issueWithKeyID(t, formerKey, formerKey.Leaf.SubjectKeyId), clientUsage); err != nil {
		t.Errorf("a certificate that names the former authority: %v", err)
	}
	if current.verifyPeer(issueWithKeyID(t, formerKey, authority.certificate.Leaf.SubjectKeyId), clientUsage) == nil {
		t.Error("the former key has issued a certificate that names the new authority, which no revocation covers")
	}

	if err := authority.FinishRotation(); err != nil {
		t.Fatal(err)
	}
	later := issueTestIdentity(t, authority, "store", RoleStore, "")
	if later.verifyPeer(issueWithKeyID(t, formerKey, formerKey.Leaf.SubjectKeyId), clientUsage) == nil {
		t.Error("an identity that was issued after the rotation accepts the former authority")
	}
	if _, err := later.VerifySignature([]byte("text"), former.Sign([]byte("text"))); err != nil {
		t.Errorf("a stored signature of the former authority: %v", err)
	}
	if later.GetFleetID() != former.GetFleetID() {
		t.Errorf("the fleet ID has changed from %s to %s", former.GetFleetID(), later.GetFleetID())
	}
}

func TestHoldersExcludeTheCertificatesOfARevokedAuthority(t *testing.T) {
	authority := createTestAuthority(t)
	requireHolderCount := func(previous error, expected int) {
		t.Helper()
		if holders, err := authority.ListHolders(); previous != nil || err != nil || len(holders) != expected {
			t.Fatalf("the holders are %+v with the errors %v and %v, expected %d", holders, previous, err, expected)
		}
	}
	latest := issueTestIdentity(t, authority, "alice", RoleReader, "")
	for range 2 {
		requireHolderCount(authority.BeginRotation(), 1)
		latest = issueTestIdentity(t, authority, "alice", RoleReader, "")
		requireHolderCount(nil, 2)
		requireHolderCount(authority.FinishRotation(), 1)
	}
	_, err := authority.Revoke(latest.Serial)
	requireHolderCount(err, 0) // otherwise the next rotation would issue a new identity
}

var clientUsage = x509.VerifyOptions{KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}

// issueWithKeyID returns the connection of an administrator whose certificate has the authority key ID keyID.
func issueWithKeyID(t *testing.T, issuer tls.Certificate, keyID []byte) tls.ConnectionState {
	t.Helper()
	issuer.Leaf = new(*issuer.Leaf)
	issuer.Leaf.SubjectKeyId = keyID
	encoded, err := createCertificate(&x509.Certificate{
		Subject:     pkix.Name{CommonName: "admin", OrganizationalUnit: []string{string(RoleAdmin)}},
		ExtKeyUsage: clientUsage.KeyUsages,
	}, &issuer, time.Now())
	if err != nil {
		t.Fatal(err)
	}
	issued, err := tls.X509KeyPair(encoded, encoded)
	if err != nil {
		t.Fatal(err)
	}
	return tls.ConnectionState{PeerCertificates: []*x509.Certificate{issued.Leaf}}
}
