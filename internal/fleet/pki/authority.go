package pki

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// Files in an authority's directory.
const (
	authorityFileName = "authority.pem" // certificate and private key
	issuedFileName    = "issued"        // one line per certificate: serial, role, name and limits
	revokedFileName   = "revoked"       // one revocation per line
)

const (
	validityYears  = 10
	clockTolerance = 24 * time.Hour
	maxNameSize    = 64
)

// Authority signs certificates and keeps its state in one directory.
type Authority struct {
	directory   string
	certificate tls.Certificate
	trust       trust
}

func createAuthorityCertificate() ([]byte, error) {
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "Reprise authority"},
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
		KeyUsage:              x509.KeyUsageCertSign,
	}
	return createCertificate(template, nil, time.Now())
}

// CreateAuthority creates an authority in directory. It never replaces one:
// the error then matches fs.ErrExist.
func CreateAuthority(directory string) (*Authority, error) {
	encoded, err := createAuthorityCertificate()
	if err == nil {
		err = os.MkdirAll(directory, 0o700)
	}
	if err == nil {
		err = writePrivateFile(filepath.Join(directory, authorityFileName), os.O_EXCL, encoded)
	}
	if err != nil {
		return nil, fmt.Errorf("create certificate authority: %w", err)
	}
	return LoadAuthority(directory)
}

// LoadAuthority opens the authority in directory.
func LoadAuthority(directory string) (*Authority, error) {
	path := filepath.Join(directory, authorityFileName)
	authority := &Authority{directory: directory}
	encoded, err := os.ReadFile(path)
	if err == nil {
		authority.certificate, err = tls.X509KeyPair(encoded, encoded)
	}
	if err == nil {
		authority.trust, err = parseTrust(authority.certificate.Leaf, encoded)
	}
	if err != nil {
		return nil, fmt.Errorf("load certificate authority %s: %w", path, err)
	}
	return authority, nil
}

// Issue writes a new identity file, with mode 0600, to path.
func (a *Authority) Issue(name string, role Role, path string) (*Identity, error) {
	return a.IssueWithScope(name, role, "", path)
}

// IssueWithScope is Issue for a reader who may be limited.
func (a *Authority) IssueWithScope(name string, role Role, scope Scope, path string) (*Identity, error) {
	if scope != "" && role != RoleReader {
		return nil, fmt.Errorf("role %q cannot be limited to hosts or labels, only %q", role, RoleReader)
	}
	if _, err := ParseRole(string(role)); err != nil {
		return nil, err
	}
	if name == "" || len(name) > maxNameSize || strings.ContainsFunc(name, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return nil, fmt.Errorf("certificate name %q must be 1 to %d printable ASCII characters without spaces", name, maxNameSize)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name, OrganizationalUnit: append(scope.listLimits(), string(role))},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if role == RoleStore || role == RoleWorker {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		template.DNSNames = []string{getServerName(role)}
	}
	issueTime, err := a.getIssueTime(name)
	if err != nil {
		return nil, err
	}
	encoded, err := createCertificate(template, &a.certificate, issueTime)
	if err != nil {
		return nil, fmt.Errorf("issue certificate %q: %w", name, err)
	}
	encoded = append(encoded, a.trust.encodeHistory()...)
	identity, err := ParseIdentity(encoded)
	if err != nil {
		return nil, err
	}
	// The serial is listed first, so that no certificate exists that Revoke cannot find.
	fields := append([]string{identity.Serial, string(role), name}, scope.listLimits()...)
	line := []byte(strings.Join(fields, " ") + "\n")
	if err := writePrivateFile(filepath.Join(a.directory, issuedFileName), os.O_APPEND, line); err != nil {
		return nil, err
	}
	return identity, writePrivateFile(path, os.O_TRUNC, encoded)
}

// Revoke adds every certificate with the given name or serial to the revocation
// file and returns their serials. Stores on other machines learn of them
// through quorum.Client.Revoke.
func (a *Authority) Revoke(nameOrSerial string) ([]string, error) {
	issued, err := a.listIssued()
	if err != nil {
		return nil, err
	}
	var serials []string
	serial := NormalizeSerial(nameOrSerial)
	for _, holder := range issued {
		if holder.Serial == serial || holder.Name == nameOrSerial {
			serials = append(serials, holder.Serial)
		}
	}
	if len(serials) == 0 {
		return nil, fmt.Errorf("no issued certificate has the name or serial %q", nameOrSerial)
	}
	return serials, writePrivateFile(GetRevocationPath(a.directory), os.O_APPEND, []byte(strings.Join(serials, "\n")+"\n"))
}

// GetRevocationPath returns the path of the revocation file of the authority in directory.
func GetRevocationPath(directory string) string { return filepath.Join(directory, revokedFileName) }

// LoadRevocations returns the serials in a revocation file, which need not exist.
func LoadRevocations(path string) ([]string, error) {
	contents, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("load revocations: %w", err)
	}
	revocations := strings.Fields(strings.TrimPrefix(string(contents), "\ufeff"))
	for index, text := range revocations {
		revocations[index] = NormalizeSerial(text)
	}
	return revocations, nil
}

// NormalizeSerial converts a serial as openssl prints it to a Principal.Serial.
func NormalizeSerial(text string) string {
	return strings.TrimLeft(strings.ReplaceAll(strings.TrimPrefix(strings.ToLower(text), "serial="), ":", ""), "0")
}

// createCertificate returns, as PEM, a certificate for a new key, the issuer's
// certificate and the key. With a nil issuer the certificate is self-signed.
func createCertificate(template *x509.Certificate, issuer *tls.Certificate, issueTime time.Time) ([]byte, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	template.NotBefore = issueTime.Add(-clockTolerance)
	template.NotAfter = issueTime.AddDate(validityYears, 0, 0)
	parent, signer, issuerPEM := template, crypto.PrivateKey(privateKey), []byte(nil)
	if issuer != nil {
		parent, signer, issuerPEM = issuer.Leaf, issuer.PrivateKey, encodePEM("CERTIFICATE", issuer.Leaf.Raw)
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, parent, publicKey, signer)
	if err != nil {
		return nil, err
	}
	key, err := x509.MarshalPKCS8PrivateKey(privateKey)
	if err != nil {
		return nil, err
	}
	return slices.Concat(encodePEM("CERTIFICATE", certificate), issuerPEM, encodePEM("PRIVATE KEY", key)), nil
}

func encodePEM(blockType string, contents []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: contents})
}

func writePrivateFile(path string, flags int, contents []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flags, 0o600)
	if err != nil {
		return err
	}
	if err = file.Chmod(0o600); err == nil {
		_, err = file.Write(contents)
	}
	return errors.Join(err, file.Sync(), file.Close())
}
