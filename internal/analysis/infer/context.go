package infer

import (
	"sync"

	"reprise/internal/analysis/protocol"
)

// Interval is a range of the common clock.
type Interval struct {
	Start, End int64
}

// Context is what the rules know about the recording as a whole.
type Context struct {
	ProcessCount int
	// Gaps are the disjoint intervals in which some process lost events, in order.
	Gaps      []Interval
	Addresses []*Address
	// GetFootprint returns the footprint that has the given Operation.GetLabel. It must not be changed.
	GetFootprint func(label, channelID uint64) *protocol.Operation
	// GetPlacement returns what Operation.SetOtherPlacement has numbered.
	GetPlacement func(process uint32, index int64) Placement
	// GetKeyPast returns what earlier periods have dropped of the key of an operation. It may be nil.
	GetKeyPast func(operation *Operation) *KeyPast
	// Frontier is the common time after which the replies of a period say nothing yet. It concerns Orderer.EmitUndecided.
	Frontier int64
	// Releases are sorted by Start.
	Releases []Release
	// ListRefuted returns the assumptions that the configuration denies for a label. It may be nil, and is called concurrently.
	ListRefuted func(label, channelID uint64) Assumptions

	// hasFindings is true once applyFindings has anything to do.
	hasFindings bool
	// contested has the hashObservation of each read that a write to another component may explain.
	contested map[uint64]struct{}
	// changedRegions has the hashRegion of each review.changed of a divided component. The value is true for review.derived.
	changedRegions map[uint64]bool
	// levelVotes and aliasScores are the sums over the parts of each divided component.
	levelVotes  map[uint64]levelVotes
	aliasScores map[uint64]map[familyPair]int
	// findingsMutex guards Address.Findings and Address.HasStaleReads while the parts of a component are ordered.
	findingsMutex sync.Mutex
}

// Address is one way of reaching a component.
type Address struct {
	// ComponentID starts as ChannelID. The Survey makes it equal for the channels of one server.
	ChannelID, ComponentID uint64
	// Protocol is empty if the address cannot be a second address of any server.
	Protocol string
	Traits   protocol.Traits // of Protocol
	// LocalHost is the only host from which the address can be reached, or empty.
	LocalHost string
	Server    protocol.Server
	// IsSocketPath is true for a Unix socket.
	IsSocketPath bool
	// IsDeclared is true if the configuration lists the addresses of the server.
	IsDeclared bool
	// HasWrites is true if the address acknowledged a mutation.
	HasWrites bool
	// HasDerivedState is true if a write may change what other keys read, as through a view or a trigger.
	HasDerivedState bool
	// HasUnknownSession is true if scripts use several databases of the server, and a gap may hide which one a connection selected.
	HasUnknownSession bool
	// HasManyBatches is true if requests or pipelines often use several keys.
	HasManyBatches bool
	// HasStaleReads is a result: some read returned a value that had been overwritten, or the address may be a replica.
	HasStaleReads bool
	// HasNewStaleRead is a result: this period has such a read itself.
	HasNewStaleRead bool
	// Findings start as those of the earlier periods, and are a result. EarlierComponentID is their ComponentID, or 0.
	Findings           Findings
	EarlierComponentID uint64
	// IsIndependent starts as in the earlier periods, and is a result. It means that the component has often kept a value
	// that a write to another had replaced, and has never shown such a write.
	// Two independent components are different servers.
	IsIndependent bool

	// mayBeStale is true if any read through the address may observe an earlier state.
	mayBeStale bool
	// hasUnknownWriter is true if a value of the component changed without a recorded write.
	hasUnknownWriter bool
	// isMerged is true if only the traffic suggests that other channels reach the same component.
	isMerged bool
	// isFed is true if requests to another component change this one.
	isFed bool
	model effectModel
}

// mayBeSameServer reports whether nothing shows that the addresses of two components reach different data.
func mayBeSameServer(first, second *Address) bool {
	differ := func(first, second string) bool { return first != "" && second != "" && first != second }
	return first.ComponentID != second.ComponentID && first.Protocol != "" && first.Protocol == second.Protocol && !first.IsDeclared &&
		!second.IsDeclared && (!first.IsIndependent || !second.IsIndependent) &&
		!differ(first.LocalHost, second.LocalHost) && !differ(first.Server.ID, second.Server.ID)
}

func (a *Address) isSQL() bool { return a.Traits.HasAny(protocol.TraitSQL) }

func (a *Address) hasResourcePaths() bool { return a.Traits.HasAny(protocol.TraitResourcePaths) }

func (a *Address) hasExpiringKeys() bool { return a.Protocol != "" && !a.HasHiddenSchema() }

func (c *Context) listRefuted(operation *Operation) Assumptions {
	if c.ListRefuted == nil {
		return 0
	}
	return c.ListRefuted(c.getLabel(operation), c.getAddress(operation).ChannelID)
}

func (c *Context) getFootprint(operation *Operation) *protocol.Operation {
	return c.GetFootprint(c.getLabel(operation), c.getAddress(operation).ChannelID)
}

func (c *Context) getAddress(operation *Operation) *Address { return c.Addresses[operation.Address] }

func (c *Context) getLabel(operation *Operation) uint64 {
	if operation.hasFlag(flagOpaque) {
		return c.getAddress(operation).ChannelID
	}
	return operation.GetLabel(c.getAddress(operation).ChannelID)
}

func (c *Context) hashRegion(operation *Operation) uint64 {
	return CombineHashes(c.getAddress(operation).ComponentID, operation.Key+operation.Field)
}

func (c *Context) hashObservation(operation *Operation) uint64 {
	return CombineHashes(c.hashRegion(operation), uint64(operation.Observed))
}

// applyFindings sets the fields that follow from the findings of the Survey.
func (c *Context) applyFindings(operation *Operation) {
	address := c.getAddress(operation)
	if address.model.applyTo(operation); operation.hasFlag(flagOpaque) {
		return
	}
	if address.mayBeStale || c.listRefuted(operation)&NoCache != 0 {
		operation.markStale()
	}
	if len(c.contested) > 0 && operation.Observed != digestUnknown {
		_, isContested := c.contested[c.hashObservation(operation)]
		operation.setFinding(findingContested, isContested)
	}
}

// isPlainRead reports whether a cache or a replica can answer the operation. A write, also a refused one, finds the current state.
func (o *Operation) isPlainRead() bool {
	return o.Kind == protocol.KindRead && !o.hasFlag(flagRejected|flagBlocking) && !o.hasOperand(operandStoreRevision)
}

func (o *Operation) markStale() { o.setFlag(flagMayBeStale, o.isPlainRead()) }
