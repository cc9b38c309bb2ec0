package etcd

import (
	"strconv"

	"reprise/internal/analysis/protocol"
)

// The methods that are interpreted, by their gRPC names.
const (
	methodRange           = "Range"
	methodPut             = "Put"
	methodDeleteRange     = "DeleteRange"
	methodTransaction     = "Txn"
	methodWatch           = "Watch"
	methodLeaseGrant      = "LeaseGrant"
	methodLeaseRevoke     = "LeaseRevoke"
	methodLeaseKeepAlive  = "LeaseKeepAlive"
	methodLock            = "Lock"
	methodUnlock          = "Unlock"
	methodLeaseTimeToLive = "LeaseTimeToLive"
	methodStatus          = "Status"
	methodMemberList      = "MemberList"
	methodCompact         = "Compact"
	methodAuthenticate    = "Authenticate"
)

// The fields that are read, each named after its message.
var (
	responseHeader  = field{1, "header"}
	headerClusterID = field{1, "cluster_id"}
	headerRevision  = field{3, "revision"}

	// Range, put, delete, watch and unlock requests, and KeyValue, all start with the key.
	commonKey      = field{1, "key"}
	commonRangeEnd = field{2, "range_end"}

	keyValueRevision = field{3, "mod_revision"}
	keyValueValue    = field{5, "value"}
	keyValueLease    = field{6, "lease"}

	rangeRevision     = field{4, "revision"}
	rangeSerializable = field{7, "serializable"}
	rangeKeysOnly     = field{8, "keys_only"}
	rangeKeyValues    = field{2, "kvs"}
	rangeCount        = field{4, "count"}

	putValue       = field{2, "value"}
	putLease       = field{3, "lease"}
	putPrevious    = field{4, "prev_kv"}
	putIgnoreValue = field{5, "ignore_value"}
	putIgnoreLease = field{6, "ignore_lease"}
	putReplaced    = field{2, "prev_kv"}

	deleteCount   = field{2, "deleted"}
	deleteRemoved = field{3, "prev_kvs"}

	transactionCompare   = field{1, "compare"}
	transactionSuccess   = field{2, "success"}
	transactionFailure   = field{3, "failure"}
	transactionSucceeded = field{2, "succeeded"}
	transactionResponses = field{3, "responses"}

	compareResult         = field{1, "result"}
	compareTarget         = field{2, "target"}
	compareKey            = field{3, "key"}
	compareVersion        = field{4, "version"}
	compareCreateRevision = field{5, "create_revision"}
	compareRevision       = field{6, "mod_revision"}
	compareValue          = field{7, "value"}
	compareRangeEnd       = field{64, "range_end"}

	watchCreateRequest   = field{1, "create_request"}
	watchCancelRequest   = field{2, "cancel_request"}
	watchProgressRequest = field{3, "progress_request"}
	watchID              = field{2, "watch_id"}
	watchCreated         = field{3, "created"}
	watchCanceled        = field{4, "canceled"}
	watchEvents          = field{11, "events"}
	eventType            = field{1, "type"}
	eventKeyValue        = field{2, "kv"}

	leaseRequestID       = field{1, "ID"}
	leaseGrantedID       = field{2, "ID"}
	leaseLifetime        = field{1, "TTL"}
	leaseGrantedLifetime = field{3, "TTL"}
	lockName             = field{1, "name"}
)

// transactionSteps are the alternatives of RequestOp and ResponseOp.
var transactionSteps = [...]struct {
	method            string
	request, response field
}{
	{methodRange, field{1, "request_range"}, field{1, "response_range"}},
	{methodPut, field{2, "request_put"}, field{2, "response_put"}},
	{methodDeleteRange, field{3, "request_delete_range"}, field{3, "response_delete_range"}},
	{methodTransaction, field{4, "request_txn"}, field{4, "response_txn"}},
}

// allWatchesID is the watch ID of the answer to a request for progress.
const allWatchesID = -1

// Values of enumerations.
const (
	resultEqual    = 0
	resultGreater  = 1
	resultNotEqual = 3
	eventDelete    = 1

	targetVersion  = 0
	targetCreate   = 1
	targetRevision = 2
	targetValue    = 3
)

// defaultClusterID is that of every server that was started without a name and peer addresses.
const defaultClusterID = 0xcdf818194e3a8c32

// findServer returns nil if the response does not identify its cluster.
func findServer(response message) *protocol.Server {
	header, _ := findMessage(response, responseHeader)
	if id := uint64(header.getInteger(headerClusterID)); id != 0 && id != defaultClusterID {
		return &protocol.Server{ID: strconv.FormatUint(id, 16)}
	}
	return nil
}

func getRevision(response message) int64 {
	header, _ := findMessage(response, responseHeader)
	return header.getInteger(headerRevision)
}
