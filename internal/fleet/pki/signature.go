package pki

import (
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
)

// Sign returns an Ed25519 signature of message, followed by the signer's certificate and any endorsement.
// message must start with a text that no other use of the key starts with.
func (i *Identity) Sign(message []byte) []byte {
	certificate := &i.credentials.Load().certificate
	key, isEd25519 := certificate.PrivateKey.(ed25519.PrivateKey)
	if !isEd25519 {
		return nil // Authority.Issue makes no other keys, and VerifySignature rejects this
	}
	return slices.Concat(ed25519.Sign(key, message), slices.Concat(certificate.Certificate...))
}

// VerifySignature returns who made a signature of Sign. It reads no clock and no revocation,
// because a signature has to stay valid for as long as what it signs is stored.
func (i *Identity) VerifySignature(message, signature []byte) (Principal, error) {
	if len(signature) <= ed25519.SignatureSize {
		return Principal{}, fmt.Errorf("signature has %d bytes, expected more than %d", len(signature), ed25519.SignatureSize)
	}
	certificate, err := i.credentials.Load().verifySigner(signature[ed25519.SignatureSize:])
	if err != nil {
		return Principal{}, err
	}
	if key, isEd25519 := certificate.PublicKey.(ed25519.PublicKey); !isEd25519 || !ed25519.Verify(key, message, signature[:ed25519.SignatureSize]) {
		return Principal{}, errors.New("signature does not match the message")
	}
	return GetPrincipal(certificate), nil
}

// verifySigner returns the first certificate of an encoded chain if any authority of the fleet has issued it.
func (c *credentials) verifySigner(encoded []byte) (*x509.Certificate, error) {
	if known, isKnown := c.signers.Load(string(encoded)); isKnown {
		return known.(*x509.Certificate), nil
	}
	chain, err := x509.ParseCertificates(slices.Clone(encoded))
	if err != nil {
		return nil, err
	}
	if err := c.verifyChain(chain, c.retired, x509.VerifyOptions{
		CurrentTime: chain[0].NotBefore.Add(clockTolerance), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}); err != nil {
		return nil, err
	}
	c.signers.Store(string(encoded), chain[0])
	return chain[0], nil
}
