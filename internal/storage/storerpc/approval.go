package storerpc

import (
	"strings"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/object"
)

// The methods of retention.
const (
	// MethodApproveRemoval returns the store's signature of the removals in Payload,
	// if its own reading of Run allows them, and otherwise CodeFenced. Without a Run it must have made them.
	MethodApproveRemoval Method = iota + 11
	// MethodGetStreamAges returns a JSON list with a StreamAge for each stream of Run.
	MethodGetStreamAges
)

// IncludeAbsent is the Limit with which MethodFindRemoved also selects the objects that a caught-up store does not have.
const IncludeAbsent = 1

// IntentCopySuffix ends the name of the copy of an expiry's intent.
const IntentCopySuffix = "-copy"

// The names of the records that keep streams as a pin does: those of a mark, and of the seal of a combination.
const (
	MarkPrefix     = "mark/failed"
	CoveragePrefix = "coverage1/"
	KeptSuffix     = "/kept"
)

// HoldPrefix starts the name of a record by which a failed run keeps another one.
const HoldPrefix = "hold1/"

// KeepsStreams is IsPinOrMark that also holds for the records of a combination. Empty data stands for all streams.
func KeepsStreams(key object.Key) bool {
	return IsPinOrMark(key) || key.Kind == object.KindRecord && (strings.HasPrefix(key.Name, CoveragePrefix) || strings.HasSuffix(key.Name, KeptSuffix))
}

// IsPinOrMark reports whether the data of the object names streams that must not expire.
func IsPinOrMark(key object.Key) bool {
	return key.Kind == object.KindPin || key.Kind == object.KindRecord && strings.HasPrefix(key.Name, MarkPrefix)
}

// StreamAge is the time since a store last wrote to a stream, by that store's clock.
type StreamAge struct {
	Name   string        `json:"name"`
	Length uint64        `json:"length"`
	Age    time.Duration `json:"age"`
}

// Signer is implemented by *pki.Identity.
type Signer interface {
	Sign(message []byte) []byte
	VerifySignature(message, signature []byte) (pki.Principal, error)
}

// SelectSigner returns override if it is set, and otherwise identity. The result is nil if both are.
func SelectSigner(override Signer, identity *pki.Identity) Signer {
	if override == nil && identity != nil {
		return identity
	}
	return override
}

// GetApprovalMessage returns what is signed to approve encoded removals.
func GetApprovalMessage(removals []byte) []byte {
	return append([]byte("reprise removal 1\x00"), removals...)
}

// IsApproved reports whether an administrator or two stores have signed a tombstone.
func IsApproved(verifier Signer, tombstone object.Tombstone) bool {
	if verifier == nil {
		return false
	}
	message, storeNames := GetApprovalMessage(tombstone.Removals), map[string]bool{}
	for _, signature := range tombstone.Signatures {
		switch signer, err := verifier.VerifySignature(message, signature); {
		case err != nil:
			return false
		case signer.Role == pki.RoleAdmin:
			return true
		case signer.Role == pki.RoleStore:
			storeNames[signer.Name] = true
		}
	}
	return len(storeNames) >= 2
}
