// Package pki issues and checks the certificates of a fleet.
//
// One certificate authority signs every node and user. A certificate carries a
// name (its common name) and a Role (its organizational unit). Clients check a
// server's name and role, not its address, so a node can move without a new
// certificate. An identity file is PEM: the holder's certificate, the
// authority's certificate and the holder's private key, and after a rotation the blocks of trust.go.
package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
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
	// Authority identifies the issuer, and is the revocation of all its certificates.
	Authority string
	// Scope is empty unless the certificate is limited to hosts or labels.
	Scope Scope
}

// GetPrincipal describes the holder of certificate. The role is empty if it has none.
func GetPrincipal(certificate *x509.Certificate) Principal {
	principal := Principal{Name: certificate.Subject.CommonName, Serial: certificate.SerialNumber.Text(16)}
	principal.Issuance = formatIssuance(principal.Name, certificate.NotBefore.Add(clockTolerance))
	principal.Authority = formatAuthority(certificate.AuthorityKeyId)
	principal.Role, principal.Scope = parseUnits(certificate.Subject.OrganizationalUnit)
	return principal
}

// Identity is a certificate with its private key and its authority. One from LoadIdentity follows its file.
type Identity struct {
	// Principal describes the first certificate. Its Name and Role never change.
	Principal
	path        string
	credentials atomic.Pointer[credentials]
	reloadTime  atomic.Pointer[time.Time]
	reloadMutex sync.Mutex
}

// credentials are the content of an identity file.
type credentials struct {
	trust
	encoded     string
	principal   Principal
	certificate tls.Certificate
	// signers has the *x509.Certificate of each encoded chain that VerifySignature has accepted.
	signers sync.Map
}

// GetFleetID returns a text that is the same for all certificates of one authority and of its successors.
func (i *Identity) GetFleetID() string { return i.credentials.Load().getFleetID() }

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
	identity.path = path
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
	trusted, err := parseTrust(authority, encoded)
	if err != nil {
		return nil, err
	}
	certificate.Certificate = certificate.Certificate[:1]
	for _, endorsement := range trusted.endorsements {
		certificate.Certificate = append(certificate.Certificate, endorsement.Raw)
	}
	identity := &Identity{Principal: GetPrincipal(certificate.Leaf)}
	identity.credentials.Store(&credentials{
		trust: trusted, encoded: string(encoded), principal: identity.Principal, certificate: certificate,
	})
	identity.reloadTime.Store(new(time.Now()))
	return identity, nil
}

// NewServerConfig returns a TLS configuration that requires a client certificate of the same authority.
func (i *Identity) NewServerConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return &i.loadCredentials().certificate, nil
		},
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
		MinVersion: tls.VersionTLS13,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &i.loadCredentials().certificate, nil
		},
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

func (i *Identity) verifyPeer(state tls.ConnectionState, options x509.VerifyOptions) error {
	if len(state.PeerCertificates) == 0 {
		return errors.New("peer sent no certificate")
	}
	options.CurrentTime = time.Now()
	if err := i.loadCredentials().verifyChain(state.PeerCertificates, nil, options); err != nil {
		return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
	}
	return nil
}

// getServerName returns the DNS name, never resolved, that all servers of a role share.
func getServerName(role Role) string { return string(role) + ".reprise.invalid" }
