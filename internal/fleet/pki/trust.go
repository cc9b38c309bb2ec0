package pki

// A new authority is endorsed by the one before it. A holder presents that endorsement, so a peer that knows only the
// former authority accepts it, and nodes can get their new identities in any order.

import (
	"bytes"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"slices"
	"time"
)

// The types of the PEM blocks that follow a rotation, in the file of an authority and in the identities it issues.
const (
	endorsementBlock = "REPRISE ENDORSEMENT"
	// formerBlock is the previous authority, which is trusted until the rotation has finished.
	formerBlock = "REPRISE FORMER AUTHORITY"
	// retiredBlock is an earlier one, which only verifies stored signatures. The oldest is first.
	retiredBlock = "REPRISE RETIRED AUTHORITY"
)

// trust is the authorities that a file knows.
type trust struct {
	current *x509.Certificate
	// endorsements and former each have at most one element.
	endorsements, former, retired []*x509.Certificate
}

func parseTrust(current *x509.Certificate, encoded []byte) (trust, error) {
	parsed := trust{current: current}
	lists := map[string]*[]*x509.Certificate{
		endorsementBlock: &parsed.endorsements, formerBlock: &parsed.former, retiredBlock: &parsed.retired,
	}
	for block, rest := pem.Decode(encoded); block != nil; block, rest = pem.Decode(rest) {
		if list := lists[block.Type]; list != nil {
			certificate, err := x509.ParseCertificate(block.Bytes)
			if err != nil {
				return parsed, err
			}
			*list = append(*list, certificate)
		}
	}
	return parsed, nil
}

// encodeHistory returns all but the current authority.
func (t *trust) encodeHistory() (encoded []byte) {
	appendBlocks := func(blockType string, certificates []*x509.Certificate) {
		for _, certificate := range certificates {
			encoded = append(encoded, encodePEM(blockType, certificate.Raw)...)
		}
	}
	appendBlocks(endorsementBlock, t.endorsements)
	appendBlocks(formerBlock, t.former)
	appendBlocks(retiredBlock, t.retired)
	return encoded
}

// getFleetID returns the ID of the first authority.
func (t *trust) getFleetID() string {
	return hex.EncodeToString(slices.Concat(t.retired, t.former, []*x509.Certificate{t.current})[0].SubjectKeyId)
}

// verifyChain checks a holder's certificate, which an endorsement may follow. No certificate is too new: an authority
// never postdates one, so that would only show a wrong clock, and cut off a node that has started without the time.
func (t *trust) verifyChain(chain, otherAuthorities []*x509.Certificate, options x509.VerifyOptions) error {
	authorities := slices.Concat([]*x509.Certificate{t.current}, t.former, otherAuthorities)
	// Only the current authority can name a successor, since the key of the former one may have been stolen.
	if len(chain) > 1 && chain[1].IsCA && chain[1].CheckSignatureFrom(t.current) == nil {
		authorities = append(authorities, chain[1])
	}
	options.Roots = x509.NewCertPool()
	times := []time.Time{options.CurrentTime, chain[0].NotBefore}
	for _, authority := range authorities {
		options.Roots.AddCert(authority)
		times = append(times, authority.NotBefore)
	}
	options.CurrentTime = slices.MaxFunc(times, time.Time.Compare)
	verified, err := chain[0].Verify(options)
	if err != nil {
		return err
	}
	// Package x509 ignores the key ID, by which the certificates of a former authority are revoked.
	if issuer := verified[0][len(verified[0])-1]; !bytes.Equal(chain[0].AuthorityKeyId, issuer.SubjectKeyId) {
		return fmt.Errorf("certificate names the authority %x, expected %x", chain[0].AuthorityKeyId, issuer.SubjectKeyId)
	}
	return nil
}
