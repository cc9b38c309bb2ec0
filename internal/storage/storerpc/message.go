// Package storerpc defines the messages between log stores and their clients.
//
// There is one request type and one response type. Each is encoded as its
// fields in declaration order with object.Encoder, followed by the payload.
package storerpc

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"reprise/internal/storage/object"
)

// Protocol is the ALPN name of this version of the messages.
const Protocol = "reprise-store/1"

// Method selects an operation.
type Method uint8

// The methods, with the request fields that they use.
const (
	// MethodAppend makes Payload, entries that follow Position, durable in Key.
	// An empty Payload asks for a confirmation of Position. For a link, the
	// response's Payload lists the blobs that the store lacks. The caller is to
	// upload the first Cursor of them, at most Limit; others are uploading the rest.
	// A new tombstone with an Intent is refused once that intent is old or its run has a later pin.
	MethodAppend Method = iota + 1
	// MethodRead returns whole entries of Key from offset Position.Size: at
	// least one, if there is one, and otherwise at most Limit bytes. See also ranges.go.
	MethodRead
	// MethodReadMetadata is MethodRead with the data of each entry replaced by its size and hash.
	MethodReadMetadata
	// MethodList returns the objects of Run, or of all runs, that follow Key. It
	// includes the data of records that match Prefixes. The response's Payload is a GroupReport.
	MethodList
	// MethodListChanges returns the objects that changed after its ChangeCursor, but
	// to a store only if the response's View names its Incarnation.
	MethodListChanges
	// MethodGetStatus returns a JSON Status as the Payload.
	MethodGetStatus
	// MethodFindRevocation succeeds if the certificate with the serial Key.Name, the pki.Principal.Issuance in Payload
	// and the pki.Principal.Authority in Run is revoked.
	MethodFindRevocation
	// MethodFindRemoved returns those of the removals in Payload that the store's tombstones cover.
	MethodFindRemoved
	// MethodAppendBatch is MethodAppend for each Append in Payload, all of which are for streams.
	// The response's Payload has their outcomes.
	MethodAppendBatch
	// MethodListRevocations returns the sorted serials of the store's revocations as a JSON Payload.
	MethodListRevocations
)

const maxPrefixCount = 64

// GetOwnerPrefix returns how the names of an agent's streams and links must start, so that it
// cannot append to those of another. Names of certificates have no spaces.
func GetOwnerPrefix(agentName string) string { return agentName + " " }

// GetOwner returns the agent whose GetOwnerPrefix starts name, or "".
func GetOwner(name string) string { return name[:max(strings.IndexByte(name, ' '), 0)] }

// WitnessPrefix and the name of a stream name an empty record, which says that the stream has existed.
const WitnessPrefix = "witness1/"

// RefusalStreamPrefix follows the owner's prefix in the name of the stream of a script that ran unrecorded.
const RefusalStreamPrefix = "refusal-"

// EarlyExpiryPrefix follows the owner's prefix in the name of a stream that full stores may expire after
// Status.MinRetention. For any other stream, a listing may have promised Status.Retention.
const EarlyExpiryPrefix = "e-"

// AllowsEarlyExpiry reports whether the name of a stream has EarlyExpiryPrefix.
func AllowsEarlyExpiry(streamName string) bool {
	return strings.HasPrefix(streamName[strings.IndexByte(streamName, ' ')+1:], EarlyExpiryPrefix)
}

// IsWitness reports whether key is that of such a record.
func IsWitness(key object.Key) bool {
	return key.Kind == object.KindRecord && strings.HasPrefix(key.Name, WitnessPrefix)
}

// Request is a message to a store.
type Request struct {
	Method      Method
	Key         object.Key
	Position    object.Position
	Limit       uint64
	Cursor      uint64 // see also WithGroupCount
	Incarnation uint64
	Run         string
	Intent      object.Key
	Prefixes    []string
	Payload     [][]byte // concatenated on the wire; a decoded request has one part
}

// View is the incarnation of a store and the latest that it knows of each
// peer, or 0. A store draws a random incarnation at each start and whenever it
// finds that it has lost data.
type View struct {
	Own   uint64
	Peers [2]uint64
}

// Recognizes reports whether v names the incarnation of other as a peer's.
func (v View) Recognizes(other View) bool {
	return other.Own != 0 && other.Own != v.Own && slices.Contains(v.Peers[:], other.Own)
}

// Listed is an object in a listing.
type Listed struct {
	object.Info
	HasData bool
	Data    []byte
}

// Response is a message from a store.
type Response struct {
	Code    Code
	Message string
	// View is taken after an append is durable, and before anything is read.
	View View
	// IsCaughtUp is set if the incarnation holds everything saved before it began.
	IsCaughtUp bool
	Size       uint64 // of the object on this store
	Cursor     uint64 // where the next MethodListChanges resumes
	Generation uint64 // of the object that was read
	HasMore    bool   // the listing or object continues
	Objects    []Listed
	Payload    []byte
}

// Status describes one store.
type Status struct {
	Name         string `json:"name"`
	Incarnation  uint64 `json:"incarnation"`
	IsCaughtUp   bool   `json:"caught_up"`
	IsWritable   bool   `json:"writable"`
	ObjectCount  int    `json:"object_count"`
	DamagedCount int    `json:"damaged_count"`
	StoredBytes  uint64 `json:"stored_bytes"`
	// IsBelowHalfCapacity says that the disk and the quota have room for StoredBytes once more.
	IsBelowHalfCapacity bool         `json:"spare_space,omitempty"`
	DerivedSpace        DerivedSpace `json:"derived_space,omitzero"`
	// MonotonicTime is the store's CLOCK_MONOTONIC in nanoseconds. Values are
	// comparable only within one incarnation.
	MonotonicTime int64 `json:"monotonic_time"`
	// WallTime is the store's Unix time in nanoseconds.
	WallTime int64 `json:"wall_time"`
	// Retention is the store's retention setting.
	Retention time.Duration `json:"retention"`
	// MinRetention is its store.minimum_retention, or 0 from a release without early expiry.
	MinRetention time.Duration `json:"minimum_retention,omitempty"`
	// FailureRulesHash identifies its store.failure_rules. It is empty up to release 0.5.0.
	FailureRulesHash string `json:"failure_rules_hash,omitempty"`
	Growth           Growth `json:"growth,omitzero"`
	// Epoch numbers the periods after which tombstones are forgotten. It is 0 from a store that is empty.
	Epoch uint64 `json:"epoch"`
	// Histories name the sequences of epochs whose data the store has copied in full. Epochs compare only within one.
	Histories []uint64 `json:"histories,omitempty"`
	// SegmentVersion is the latest format of segments that the store can seal. Agents use no template without it.
	SegmentVersion int `json:"segment_version"`
	// IsJoining is set while the store refuses data because its group has not joined the others.
	IsJoining bool `json:"joining"`
	// DiskError says why the latest test write has failed. Writers ignore it, since their own writes may succeed.
	DiskError string `json:"disk_error,omitempty"`
	// HasQuarantine is set while the store keeps objects of a backup that no peer has. Their QuarantinedBytes are not in StoredBytes.
	HasQuarantine    bool   `json:"has_quarantine,omitempty"`
	QuarantinedBytes uint64 `json:"quarantined_bytes,omitempty"`
	// CopyWarning says why the data directory may be an incomplete copy.
	CopyWarning string `json:"copy_warning,omitempty"`
	// LostRunNames are the first of LostRunCount runs whose code is kept although no group has their events. An agent gets neither.
	LostRunNames []string `json:"lost_run_names,omitempty"`
	LostRunCount int      `json:"lost_run_count,omitempty"`
	// Authority is the pki.Principal.Authority of the store, and OtherAuthorityUsers are some holders whose latest
	// request had a certificate of another. Only an administrator gets them, and not from release 0.4.0.
	Authority           string   `json:"authority,omitempty"`
	OtherAuthorityUsers []string `json:"other_authority_users,omitempty"`
	// View is that of the response, and is set by the client.
	View View `json:"-"`
	// Lineage and Contacts are set only for a peer or an administrator that requests them.
	Lineage  *Lineage `json:"lineage,omitempty"`
	Contacts Contacts `json:"contacts,omitempty"`
	GroupReport
}

// DerivedSpace says whether a store has room for data that can be computed again. It is zero from earlier releases.
type DerivedSpace struct {
	// IsExhausted asks that no more is saved.
	IsExhausted bool `json:"exhausted,omitempty"`
	// ExcessBytes is how much should be evicted.
	ExcessBytes uint64 `json:"excess_bytes,omitempty"`
	// NeedsExpiry says that so little is left that runs should expire early.
	NeedsExpiry bool `json:"needs_expiry,omitempty"`
}

// Growth says how fast a store fills. It is zero from earlier releases.
type Growth struct {
	// AvailableBytes is how much more it can save.
	AvailableBytes uint64 `json:"available_bytes"`
	// AddedBytes is by how much its objects have grown in the last Period, less what was removed.
	AddedBytes uint64        `json:"added_bytes"`
	Period     time.Duration `json:"period"`
}

// ListOneKind is the Limit with which MethodList ends after the objects of Key.Kind in Run. Release 0.4.0 ignores it.
const ListOneKind = 1

// IncludeLineage is the Limit with which MethodGetStatus sets Status.Lineage.
const IncludeLineage = 1

// Lineage is a version vector that says whose data a store's disk has had.
type Lineage struct {
	Entries []LineageEntry `json:"entries"`
	// End is the store's latest change. A peer that has copied up to it has had the same data.
	End ChangeCursor `json:"end"`
}

// LineageEntry stands for all that one incarnation of a store had at its change Sequence.
type LineageEntry struct {
	StoreName   string `json:"store"`
	Incarnation uint64 `json:"incarnation"`
	// StartTime orders the incarnations. It is a Unix time in nanoseconds.
	StartTime int64  `json:"start_time"`
	Sequence  uint64 `json:"sequence"`
}

// Encode returns the parts of the request's wire form.
func (r *Request) Encode() [][]byte {
	encoder := object.Encoder{Buffer: make([]byte, 0, 192)}
	encoder.PutUint(uint64(r.Method))
	encoder.PutKey(r.Key)
	encoder.PutPosition(r.Position)
	encoder.PutUint(r.Limit)
	encoder.PutUint(r.Cursor)
	encoder.PutUint(r.Incarnation)
	encoder.PutString(r.Run)
	encoder.PutKey(r.Intent)
	encoder.PutUint(uint64(len(r.Prefixes)))
	for _, prefix := range r.Prefixes {
		encoder.PutString(prefix)
	}
	return append([][]byte{encoder.Buffer}, r.Payload...)
}

// HasSmallReply reports whether encoded is an append or a MethodApproveRemoval. Each may wait for long, and thousands
// of them must not keep other requests from being read.
func HasSmallReply(encoded []byte) bool {
	method := Method((&object.Decoder{Buffer: encoded}).GetUint())
	return method == MethodAppend || method == MethodAppendBatch || method == MethodApproveRemoval
}

// DecodeRequest parses a request. Its payload aliases encoded.
func DecodeRequest(encoded []byte) (*Request, error) {
	decoder := object.Decoder{Buffer: encoded}
	request := &Request{
		Method: Method(decoder.GetUint()), Key: decoder.GetKey(), Position: decoder.GetPosition(),
		Limit: decoder.GetUint(), Cursor: decoder.GetUint(), Incarnation: decoder.GetUint(), Run: decoder.GetString(),
		Intent: decoder.GetKey(),
	}
	prefixCount := decoder.GetUint()
	if prefixCount > maxPrefixCount {
		return nil, fmt.Errorf("request has %d prefixes, the limit is %d", prefixCount, maxPrefixCount)
	}
	for range prefixCount {
		request.Prefixes = append(request.Prefixes, decoder.GetString())
	}
	if decoder.Err != nil {
		return nil, fmt.Errorf("malformed request: %w", decoder.Err)
	}
	request.Payload = [][]byte{decoder.Buffer}
	return request, nil
}

// Encode returns the parts of the response's wire form.
func (r *Response) Encode() [][]byte {
	size := 64
	for index := range r.Objects {
		size += 64 + len(r.Objects[index].Run) + len(r.Objects[index].Name) + len(r.Objects[index].Data)
	}
	encoder := object.Encoder{Buffer: make([]byte, 0, size)}
	encoder.PutUint(uint64(r.Code))
	encoder.PutString(r.Message)
	encoder.PutUint(r.View.Own)
	encoder.PutUint(r.View.Peers[0])
	encoder.PutUint(r.View.Peers[1])
	encoder.PutBool(r.IsCaughtUp)
	encoder.PutUint(r.Size)
	encoder.PutUint(r.Cursor)
	encoder.PutUint(r.Generation)
	encoder.PutBool(r.HasMore)
	encoder.PutUint(uint64(len(r.Objects)))
	for _, listed := range r.Objects {
		encoder.PutInfo(listed.Info)
		encoder.PutBool(listed.HasData)
		encoder.PutBytes(listed.Data)
	}
	return [][]byte{encoder.Buffer, r.Payload}
}

// DecodeResponse parses a response. Its byte slices alias encoded.
func DecodeResponse(encoded []byte) (*Response, error) {
	decoder := object.Decoder{Buffer: encoded}
	response := &Response{
		Code: Code(decoder.GetUint()), Message: decoder.GetString(),
		View:       View{Own: decoder.GetUint(), Peers: [2]uint64{decoder.GetUint(), decoder.GetUint()}},
		IsCaughtUp: decoder.GetBool(), Size: decoder.GetUint(), Cursor: decoder.GetUint(),
		Generation: decoder.GetUint(), HasMore: decoder.GetBool(),
	}
	const minListedSize = 50
	count := decoder.GetUint()
	response.Objects = slices.Grow(response.Objects, int(min(count, uint64(len(decoder.Buffer)/minListedSize))))
	for ; count > 0 && decoder.Err == nil; count-- {
		response.Objects = append(response.Objects, Listed{Info: decoder.GetInfo(), HasData: decoder.GetBool(), Data: decoder.GetBytes()})
	}
	if decoder.Err != nil {
		return nil, fmt.Errorf("malformed response: %w", decoder.Err)
	}
	if int(response.Code) >= CodeCount {
		return nil, errors.New("malformed response: unknown code")
	}
	response.Payload = decoder.Buffer
	return response, nil
}

// NeedsData reports whether a listing with the given Prefixes includes the data of key.
func NeedsData(key object.Key, prefixes []string) bool {
	hasPrefix := func(prefix string) bool { return strings.HasPrefix(key.Name, prefix) }
	return key.Kind == object.KindRecord && slices.ContainsFunc(prefixes, hasPrefix)
}
