package storerpc

import (
	"fmt"

	"reprise/internal/storage/object"
)

// MaxBatchCount is the limit on the appends of one MethodAppendBatch.
const MaxBatchCount = 1024

// Append is one element of a MethodAppendBatch.
type Append struct {
	Key     object.Key
	From    object.Position
	Entries []byte
}

// Outcome is the result of one Append. Its fields are those of a Response.
type Outcome struct {
	Code    Code
	Message string
	Size    uint64
}

// EncodeAppendHeader returns what precedes entriesSize bytes of entries in the payload of a MethodAppendBatch.
func EncodeAppendHeader(buffer []byte, key object.Key, from object.Position, entriesSize int) []byte {
	encoder := object.Encoder{Buffer: buffer}
	encoder.PutInfo(object.Info{Key: key, Position: from})
	encoder.PutUint(uint64(entriesSize))
	return encoder.Buffer
}

// DecodeAppends parses the payload of a MethodAppendBatch, which the entries alias.
func DecodeAppends(payload []byte) ([]Append, error) {
	appends := make([]Append, 0, 8)
	decoder := object.Decoder{Buffer: payload}
	for len(decoder.Buffer) > 0 {
		if len(appends) == MaxBatchCount {
			return nil, fmt.Errorf("batch has more than %d appends", MaxBatchCount)
		}
		appends = append(appends, Append{Key: decoder.GetKey(), From: decoder.GetPosition(), Entries: decoder.GetBytes()})
	}
	if decoder.Err != nil {
		return nil, fmt.Errorf("malformed batch: %w", decoder.Err)
	}
	return appends, nil
}

// EncodeOutcomes returns the payload of the response to a MethodAppendBatch.
func EncodeOutcomes(outcomes []Outcome) []byte {
	encoder := object.Encoder{Buffer: make([]byte, 0, 8*len(outcomes))}
	for _, outcome := range outcomes {
		encoder.PutUint(uint64(outcome.Code))
		encoder.PutString(outcome.Message)
		encoder.PutUint(outcome.Size)
	}
	return encoder.Buffer
}

// DecodeOutcomes is the inverse of EncodeOutcomes, for count outcomes.
func DecodeOutcomes(payload []byte, count int) ([]Outcome, error) {
	outcomes := make([]Outcome, count)
	decoder := object.Decoder{Buffer: payload}
	for index := range outcomes {
		code := decoder.GetUint()
		if code >= uint64(CodeCount) {
			return nil, fmt.Errorf("malformed response: unknown code %d", code)
		}
		outcomes[index] = Outcome{Code: Code(code), Message: decoder.GetString(), Size: decoder.GetUint()}
	}
	if decoder.Err != nil {
		return nil, fmt.Errorf("malformed response: %w", decoder.Err)
	}
	return outcomes, nil
}
