// Package pki issues and checks the certificates of a fleet.
//
// One certificate authority signs every node and user. A certificate carries a
// name (its common name) and a Role (its organizational unit). Clients check a
// server's name and role, not its address, so a node can move without a new
// certificate. An identity file is PEM: the holder's certificate, the
// authority's certificate and the holder's private key.
package pki

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"
)

// Role selects what the holder of a certificate may do.
type Role string

// The roles.
const (
	RoleStore  Role = "store"  // replicates, repacks and expires
	RoleAgent  Role = "agent"  // appends and never reads
	RoleReader Role = "reader" // reads, seals, marks and pins
	RoleAdmin  Role = "admin"  // also unpins, removes and revokes
	RoleWorker Role = "worker" // reads, and serves replays
)

// ParseRole returns the role with the given name.
func ParseRole(name string) (Role, error) {
	if !slices.Contains([]Role{RoleStore, RoleAgent, RoleReader, RoleAdmin, RoleWorker}, Role(name)) {
		return "", fmt.Errorf("unknown role %q, expected store, agent, reader, admin or worker", name)
	}
	return Role(name), nil
}

// Principal is what a verified certificate says about its holder.
type Principal struct {
	Name   string
	Role   Role
	Serial string // hexadecimal
	// Issuance is the earliest revocation by name that applies to the certificate.
	Issuance string
}

// GetPrincipal describes the holder of certificate. The role is empty if it has none.
func GetPrincipal(certificate *x509.Certificate) Principal {
	principal := Principal{Name: certificate.Subject.CommonName, Serial: certificate.SerialNumber.Text(16)}
	principal.Issuance = formatIssuance(principal.Name, certificate.NotBefore.Add(clockTolerance))
	if units := certificate.Subject.OrganizationalUnit; len(units) == 1 {
		principal.Role = Role(units[0])
	}
	return principal
}

// Identity is a certificate with its private key and its authority.
type Identity struct {
	Principal
	certificate        tls.Certificate
	authority          *x509.CertPool
	authorityStartTime time.Time
	// signers has the *x509.Certificate of each encoded one that VerifySignature has accepted.
	signers sync.Map
}

// GetAuthorityID returns a text that is the same for all certificates of one authority.
func (i *Identity) GetAuthorityID() string {
	return hex.EncodeToString(i.certificate.Leaf.AuthorityKeyId)
}

// LoadIdentity reads an identity file.
func LoadIdentity(path string) (*Identity, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("load identity: %w", err)
	}
	identity, err := ParseIdentity(encoded)
	if err != nil {
		return nil, fmt.Errorf("load identity %s: %w", path, err)
	}
	return identity, nil
}

// ParseIdentity parses the contents of an identity file.
func ParseIdentity(encoded []byte) (*Identity, error) {
	certificate, err := tls.X509KeyPair(encoded, encoded)
	if err != nil {
		return nil, err
	}
	if count := len(certificate.Certificate); count != 2 {
		return nil, fmt.Errorf("found %d certificates, expected the holder's and the authority's", count)
	}
	authority, err := x509.ParseCertificate(certificate.Certificate[1])
	if err != nil {
		return nil, err
	}
	certificate.Certificate = certificate.Certificate[:1]
	identity := &Identity{Principal: GetPrincipal(certificate.Leaf), certificate: certificate, authority: x509.NewCertPool(), authorityStartTime: authority.NotBefore}
	identity.authority.AddCert(authority)
	return identity, nil
}

// NewServerConfig returns a TLS configuration that requires a client certificate of the same authority.
func (i *Identity) NewServerConfig() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{i.certificate},
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			return i.verifyPeer(state, x509.VerifyOptions{KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
		},
	}
}

// NewClientConfig returns a TLS configuration that accepts only a server with
// the given role and, unless name is empty, the given name.
func (i *Identity) NewClientConfig(role Role, name string) *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		Certificates:       []tls.Certificate{i.certificate},
		ServerName:         getServerName(role),
		InsecureSkipVerify: true, // VerifyConnection checks the chain
		VerifyConnection: func(state tls.ConnectionState) error {
			if err := i.verifyPeer(state, x509.VerifyOptions{DNSName: getServerName(role)}); err != nil {
				return err
			}
			if actual := GetPrincipal(state.PeerCertificates[0]).Name; name != "" && actual != name {
				return fmt.Errorf("server is %s %q, expected %q", role, actual, name)
			}
			return nil
		},
	}
}

// verifyPeer is the check of package tls, except that no certificate is too new. The authority never postdates
// one, so that would only show a wrong clock, and cut off a node that has started without the time.
func (i *Identity) verifyPeer(state tls.ConnectionState, options x509.VerifyOptions) error {
	if len(state.PeerCertificates) == 0 {
		return errors.New("peer sent no certificate")
	}
	leaf := state.PeerCertificates[0]
	options.Roots, options.CurrentTime = i.authority, slices.MaxFunc([]time.Time{time.Now(), leaf.NotBefore, i.authorityStartTime}, time.Time.Compare)
	if _, err := leaf.Verify(options); err != nil {
		return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
	}
	return nil
}

// getServerName returns the DNS name, never resolved, that all servers of a role share.
func getServerName(role Role) string { return string(role) + ".reprise.invalid" }
