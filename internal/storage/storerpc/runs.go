package storerpc

import (
	"fmt"

	"reprise/internal/storage/object"
)

// The methods that find runs without listing all.
const (
	// MethodListRuns is MethodList for the sorted runs in Payload.
	MethodListRuns Method = iota + 13
	// MethodListChangedRuns returns, as its Payload, the runs that have gained or lost something after the request's ChangeCursor.
	// Losses are remembered only until a restart. If it cannot resume the cursor, it returns none and the present end.
	MethodListChangedRuns
	// MethodSearchRuns answers the query in Payload from the index of the runs. Package recording defines both payloads.
	MethodSearchRuns
)

// MethodFindUnlinked returns those of the hashes in Payload that no link on the store names.
const MethodFindUnlinked Method = 16

// The values of Response.Generation for a request with a ChangeCursor.
const (
	CursorResumed = iota + 1
	CursorReset
)

// ChangeCursor is a place in the changes of one incarnation of a store.
type ChangeCursor struct {
	Incarnation uint64 `json:"incarnation"`
	Sequence    uint64 `json:"sequence"`
}

// WithChangeCursor sets the cursor of a MethodListChanges or MethodListChangedRuns.
func (r *Request) WithChangeCursor(cursor ChangeCursor) *Request {
	r.Cursor, r.Limit = cursor.Sequence, cursor.Incarnation
	return r
}

// GetChangeCursor returns the argument of WithChangeCursor.
func (r *Request) GetChangeCursor() ChangeCursor {
	return ChangeCursor{Incarnation: r.Limit, Sequence: r.Cursor}
}

// EncodeRunNames returns a payload of names.
func EncodeRunNames(names []string) []byte {
	var encoder object.Encoder
	for _, name := range names {
		encoder.PutString(name)
	}
	return encoder.Buffer
}

// DecodeRunNames is the inverse of EncodeRunNames.
func DecodeRunNames(payload []byte) (names []string, err error) {
	for decoder := (object.Decoder{Buffer: payload}); len(decoder.Buffer) > 0; {
		name := decoder.GetString()
		if name == "" || len(name) > object.MaxNameSize {
			return nil, fmt.Errorf("run name %d has %d bytes, expected 1 to %d", len(names), len(name), object.MaxNameSize)
		}
		names = append(names, name)
	}
	return names, nil
}
