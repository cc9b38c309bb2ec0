package protocol

// Traits is the set of properties that the servers of a protocol have. Code outside
// the decoders tests these instead of the protocol's name.
type Traits uint16

// The elements of Traits.
const (
	// TraitDataStore means that the server stores what clients write, and that its keys and values name no action.
	TraitDataStore Traits = 1 << iota
	// TraitSQL means that a namespace is a table, which triggers, views and foreign keys may link to others.
	TraitSQL
	// TraitUntransactedTables goes with TraitSQL, and means that a table may ignore transactions, as MyISAM does.
	TraitUntransactedTables
	// TraitResourcePaths means that a key is the path of a resource, which an application may compute from others.
	TraitResourcePaths
	// TraitDevice means that the peer is a device or host whose state also changes by itself.
	TraitDevice
	// TraitConfiguration goes with TraitDevice, and means that keys are paths in a hierarchical configuration.
	TraitConfiguration
	// TraitSessions means that a connection is a session, which another client can end (ActionTerminate).
	TraitSessions
	// TraitTimeToLive means that the server deletes keys whose time to live has ended.
	TraitTimeToLive
	// TraitOptionalTLS means that a server accepts the same requests with and without TLS.
	TraitOptionalTLS
	// TraitUndecoded means that no decoder knows the protocol, so even the boundaries of requests are guesses.
	TraitUndecoded
	// TraitEviction means that the server may delete any key to free memory.
	TraitEviction
)

// HasAny reports whether t and others have an element in common.
func (t Traits) HasAny(others Traits) bool { return t&others != 0 }
