package storerpc

import (
	"cmp"
	"fmt"
	"time"

	"reprise/internal/storage/object"
)

// The methods that act on many runs or streams at once. Releases up to 0.2.0 answer them with CodeInvalid, or deny them to an agent.
const (
	// MethodApproveRemovals is MethodApproveRemoval for each Proposal in Payload. The response's Payload has an outcome
	// for each, and a signature of the concatenated removals of those that are approved.
	MethodApproveRemovals Method = iota + 24
	// MethodRenewLeases says that the writers of the streams in Payload are alive, and have nothing to append.
	// A store keeps that only in memory, and reports the run of a stream as changed when its lease ends.
	// The response's Payload is the number of leases on the store, as a varint.
	MethodRenewLeases
)

const (
	// LeaseInterval is the time between two renewals.
	LeaseInterval = time.Second
	// LeaseDuration is how long one renewal of a lease lasts.
	LeaseDuration = 5 * time.Second
	// BatchIntentSuffix ends the name of the intent of an expiry of many runs. It has the removals of its own run, and no signature.
	BatchIntentSuffix = "-batch"
	// IncludeAges is the Limit with which a listing has the encoded ListedAge of each stream as its Data.
	IncludeAges = 1
)

// ListedAge is the time since a store last wrote to a stream, and since the last renewal of its lease, which is 0 without one.
type ListedAge struct{ Age, LeaseAge time.Duration }

// Encode returns the Data of a listed stream.
func (a ListedAge) Encode() []byte {
	encoder := object.Encoder{Buffer: make([]byte, 0, 16)}
	encoder.PutUint(uint64(a.Age))
	encoder.PutUint(uint64(a.LeaseAge))
	return encoder.Buffer
}

// DecodeListedAge is the inverse of ListedAge.Encode. It fails for a stream that a store of an earlier release has listed.
func DecodeListedAge(data []byte) (age ListedAge, isValid bool) {
	decoder := object.Decoder{Buffer: data}
	age = ListedAge{time.Duration(decoder.GetUint()), time.Duration(decoder.GetUint())}
	return age, decoder.Err == nil
}

// WithSmallObjects makes a MethodListChanges include the entries of each small object as its Data.
func (r *Request) WithSmallObjects() *Request {
	r.Prefixes = []string{""}
	return r
}

// WithLastSequence makes a MethodListChanges end at that sequence. Stores up to release 0.2.0 ignore it.
func (r *Request) WithLastSequence(sequence uint64) *Request {
	r.Position.Length = sequence
	return r
}

// GetLastSequence returns the argument of WithLastSequence, or 0.
func (r *Request) GetLastSequence() uint64 { return r.Position.Length }

// Proposal is the encoded removals that a store proposes for one run.
type Proposal struct {
	Run      string
	Removals []byte
}

// EncodeProposals returns the Payload of a MethodApproveRemovals.
func EncodeProposals(proposals []Proposal) []byte {
	var encoder object.Encoder
	for _, proposal := range proposals {
		encoder.PutString(proposal.Run)
		encoder.PutBytes(proposal.Removals)
	}
	return encoder.Buffer
}

// DecodeProposals is the inverse of EncodeProposals. The runs must be sorted and different.
func DecodeProposals(payload []byte) (proposals []Proposal, err error) {
	for decoder, previous := (object.Decoder{Buffer: payload}), ""; len(decoder.Buffer) > 0; {
		next := Proposal{decoder.GetString(), decoder.GetBytes()}
		if decoder.Err != nil || next.Run <= previous || len(next.Run) > object.MaxNameSize || len(proposals) == MaxBatchCount {
			return nil, fmt.Errorf("proposal %d is malformed, out of order or beyond the limit of %d", len(proposals), MaxBatchCount)
		}
		proposals, previous = append(proposals, next), next.Run
	}
	return proposals, nil
}

// EncodeApprovals returns the Payload of the response to a MethodApproveRemovals.
func EncodeApprovals(signature []byte, outcomes []Outcome) []byte {
	var encoder object.Encoder
	encoder.PutBytes(signature)
	return append(encoder.Buffer, EncodeOutcomes(outcomes)...)
}

// DecodeApprovals is the inverse of EncodeApprovals, for count proposals.
func DecodeApprovals(payload []byte, count int) (signature []byte, outcomes []Outcome, err error) {
	decoder := object.Decoder{Buffer: payload}
	signature = decoder.GetBytes()
	outcomes, err = DecodeOutcomes(decoder.Buffer, count)
	return signature, outcomes, cmp.Or(decoder.Err, err)
}
