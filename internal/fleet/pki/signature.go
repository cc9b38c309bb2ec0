package pki

import (
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
)

// Sign returns an Ed25519 signature of message, followed by the signer's certificate.
// message must start with a text that no other use of the key starts with.
func (i *Identity) Sign(message []byte) []byte {
	key, isEd25519 := i.certificate.PrivateKey.(ed25519.PrivateKey)
	if !isEd25519 {
		return nil // Authority.Issue makes no other keys, and VerifySignature rejects this
	}
	return slices.Concat(ed25519.Sign(key, message), i.certificate.Leaf.Raw)
}

// VerifySignature returns who made a signature of Sign. It reads no clock and no revocation,
// because a signature has to stay valid for as long as what it signs is stored.
func (i *Identity) VerifySignature(message, signature []byte) (Principal, error) {
	if len(signature) <= ed25519.SignatureSize {
		return Principal{}, fmt.Errorf("signature has %d bytes, expected more than %d", len(signature), ed25519.SignatureSize)
	}
	certificate, err := i.verifySigner(signature[ed25519.SignatureSize:])
	if err != nil {
		return Principal{}, err
	}
	if key, isEd25519 := certificate.PublicKey.(ed25519.PublicKey); !isEd25519 || !ed25519.Verify(key, message, signature[:ed25519.SignatureSize]) {
		return Principal{}, errors.New("signature does not match the message")
	}
	return GetPrincipal(certificate), nil
}

// verifySigner returns an encoded certificate if the authority has issued it.
func (i *Identity) verifySigner(encoded []byte) (*x509.Certificate, error) {
	if known, isKnown := i.signers.Load(string(encoded)); isKnown {
		return known.(*x509.Certificate), nil
	}
	certificate, err := x509.ParseCertificate(slices.Clone(encoded))
	if err != nil {
		return nil, err
	}
	if _, err := certificate.Verify(x509.VerifyOptions{
		Roots: i.authority, CurrentTime: certificate.NotBefore.Add(clockTolerance),
		KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}); err != nil {
		return nil, err
	}
	i.signers.Store(string(encoded), certificate)
	return certificate, nil
}
