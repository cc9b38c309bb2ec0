package quorum

import (
	"context"
	"time"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// SetQuorumRule replaces isQuorum, so that a test can show that a weaker rule loses data.
func (c *Client) SetQuorumRule(rule func(first, second storerpc.View) bool) { c.isQuorum = rule }

// SetDisputeTimeout replaces the time for which a listing waits for a disputed removal to be decided.
func (c *Client) SetDisputeTimeout(timeout time.Duration) { c.disputeTimeout = timeout }

// GetRetainedBytes returns the size of the saved segments that are kept for lagging stores.
func (c *Client) GetRetainedBytes() int64 { return c.retainedBytes.Load() }

// SelectObjects returns the objects of a kind, in every generation.
func (r *Run) SelectObjects(kind object.Kind) []Object { return r.selectObjects(kind) }

// PutPin saves a pin without waiting for its confirmation.
func (c *Client) PutPin(ctx context.Context, run string) error {
	_, err := c.putIntent(ctx, run, object.KindPin, "", nil)
	return err
}

// MaxClientRetainedBytes is the limit on GetRetainedBytes.
const MaxClientRetainedBytes = maxClientRetainedBytes

// SelectData returns what the expiry of the whole run removes.
func (r *Run) SelectData() []Object {
	return r.selectObjects(object.KindStream, object.KindRecord, object.KindDerived, object.KindLink)
}

// ExpireRun expires all data of the snapshot run.
func (c *Client) ExpireRun(ctx context.Context, run *Run) error {
	return c.Expire(ctx, run, run.SelectData())
}
