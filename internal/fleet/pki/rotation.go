package pki

import (
	"cmp"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"reprise/internal/base/atomicfile"
)

// formatAuthority returns the revocation of all certificates of the authority that has the key ID.
func formatAuthority(keyID []byte) string { return fmt.Sprintf("authority-%x", keyID) }

// GetID returns the Principal.Authority of the certificates that a issues.
func (a *Authority) GetID() string { return formatAuthority(a.trust.current.SubjectKeyId) }

// GetFormerID returns the GetID from before an unfinished rotation, or "".
func (a *Authority) GetFormerID() string {
	if len(a.trust.former) == 0 {
		return ""
	}
	return formatAuthority(a.trust.former[0].SubjectKeyId)
}

// BeginRotation replaces the key of the authority, unless a rotation is unfinished. All certificates stay valid.
func (a *Authority) BeginRotation() error {
	if a.GetFormerID() != "" {
		return nil
	}
	encoded, err := createAuthorityCertificate()
	if err != nil {
		return err
	}
	next, err := tls.X509KeyPair(encoded, encoded)
	if err != nil {
		return err
	}
	signed, err := x509.CreateCertificate(
		rand.Reader, next.Leaf, a.certificate.Leaf, next.Leaf.PublicKey, a.certificate.PrivateKey)
	if err != nil {
		return err
	}
	endorsements, err := x509.ParseCertificates(signed)
	if err != nil {
		return err
	}
	issuedPath := filepath.Join(a.directory, issuedFileName)
	if err := writePrivateFile(issuedPath, os.O_APPEND, []byte(a.GetID()+"\n")); err != nil {
		return err
	}
	return a.replaceFile(next, trust{next.Leaf, endorsements, []*x509.Certificate{a.trust.current}, a.trust.retired})
}

// FinishRotation revokes the former authority, which the identities that are issued later do not trust.
func (a *Authority) FinishRotation() error {
	if err := writePrivateFile(GetRevocationPath(a.directory), os.O_APPEND, []byte(a.GetFormerID()+"\n")); err != nil {
		return err
	}
	retired := slices.Concat(a.trust.retired, a.trust.former)
	return a.replaceFile(a.certificate, trust{current: a.trust.current, retired: retired})
}

func (a *Authority) replaceFile(certificate tls.Certificate, next trust) error {
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	if err != nil {
		return err
	}
	encoded := slices.Concat(encodePEM("CERTIFICATE", certificate.Leaf.Raw), encodePEM("PRIVATE KEY", key),
		next.encodeHistory())
	if err := atomicfile.WriteFile(filepath.Join(a.directory, authorityFileName), encoded, 0o600); err != nil {
		return err
	}
	a.certificate, a.trust = certificate, next
	return nil
}

// listIssued returns the Serial, Role, Name and Scope of all certificates, in the order of their issue, and the
// Authority of those that precede a rotation, which adds a line with only that.
func (a *Authority) listIssued() (issued []Principal, _ error) {
	content, err := os.ReadFile(filepath.Join(a.directory, issuedFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for line := range strings.Lines(string(content)) {
		if fields := strings.Fields(line); len(fields) >= 3 {
			scope := Scope(strings.Join(fields[3:], " "))
			issued = append(issued, Principal{Serial: fields[0], Role: Role(fields[1]), Name: fields[2], Scope: scope})
		} else if len(fields) == 1 {
			for index := range issued {
				issued[index].Authority = cmp.Or(issued[index].Authority, fields[0])
			}
		}
	}
	return issued, nil
}

// ListHolders returns the certificates that are not revoked, in the order of their issue.
func (a *Authority) ListHolders() ([]Principal, error) {
	revoked, err := LoadRevocations(GetRevocationPath(a.directory))
	if err != nil {
		return nil, err
	}
	revocations := Revocations{}.AddRevocations(revoked...)
	issued, err := a.listIssued()
	return slices.DeleteFunc(issued, func(holder Principal) bool {
		return revocations.Includes(holder.Serial) || revocations.Includes(holder.Authority)
	}), err
}
