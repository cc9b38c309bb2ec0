package protocol

import "time"

// Adapter rewrites the requests of a live replay, so that a scratch service makes the choices that the
// recorded one made: which member to pop, which ID to grant, when a key expires. One Adapter serves all
// connections to a service, and is safe for concurrent use.
type Adapter interface {
	// AdaptRequest returns the requests to send in a row, and the index of the one whose reply is
	// compared. It returns none for a request that is answered from the recording alone.
	AdaptRequest(recorded *Recorded) (requests [][]byte, comparedIndex int)
	// AddReply takes a reply of the scratch service that was equivalent to the recorded one.
	AddReply(recorded *Recorded, actual []byte)
}

// Recorded is a request that a live replay forwards.
type Recorded struct {
	// Sent and Queued are those of the Request, and IsQueued stands for RoleQueued. Reply is empty if there was none.
	Sent, Queued, Reply []byte
	IsQueued            bool
	SendTime            time.Time
	// Connection is equal for the requests of one connection to the service, and differs otherwise.
	Connection int
	// Expirations has the keys that the request uses and that may have expired before it.
	Expirations []Expiration
	// ExpiringKeys has the keys to which the request may give a time to live. Their Limit is not set.
	ExpiringKeys []Expiration
	// IsKeyFoundLater means that a later request found one of those keys, so its deadline had not passed by the server's clock.
	IsKeyFoundLater bool
}

// Expiration says that a key is gone if, in the recorded run, its time to live ended by Limit.
type Expiration struct {
	Namespace, Key string
	Limit          time.Time
	// FoundTime, if set, is when a request last found the key. An earlier end of its etcd lease is therefore false.
	FoundTime time.Time
}
