package quorum

import (
	"reprise/internal/object"
	"reprise/internal/storerpc"
)

// SetQuorumRule replaces isQuorum, so that a test can show that a weaker rule loses data.
func (c *Client) SetQuorumRule(rule func(first, second storerpc.View) bool) { c.isQuorum = rule }

// GetRetainedBytes returns the size of the saved segments that are kept for lagging stores.
func (c *Client) GetRetainedBytes() int64 { return c.retainedBytes.Load() }

// SelectObjects returns the objects of a kind, in every generation.
func (r *Run) SelectObjects(kind object.Kind) []Object { return r.selectObjects(kind) }

// MaxClientRetainedBytes is the limit on GetRetainedBytes.
const MaxClientRetainedBytes = maxClientRetainedBytes
