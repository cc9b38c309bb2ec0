package quorum

import (
	"context"
	"errors"

	"reprise/internal/object"
	"reprise/internal/storerpc"
)

// IsStreamRemoved reports whether a stream, which had a name that was never used before,
// has a tombstone. It only asks for confirmations, so a role that cannot read may call it.
func (c *Client) IsStreamRemoved(ctx context.Context, run, name string) (bool, error) {
	key := object.Key{Run: run, Kind: object.KindStream, Name: name}
	if err := key.Validate(); err != nil {
		return false, err
	}
	err := c.writeToQuorum(ctx, c.selectGroup(key), key, func(ctx context.Context, member *member, key object.Key) (*storerpc.Response, error) {
		response, err := c.callMember(ctx, member, newAppendRequest(key, Position{}))
		if errors.Is(err, storerpc.CodeBehind) { // the store has neither the stream nor a tombstone
			return response, nil
		}
		return response, err
	})
	if errors.Is(err, ErrRemoved) {
		return true, nil
	}
	return false, err
}
