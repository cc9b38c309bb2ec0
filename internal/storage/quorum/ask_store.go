package quorum

import (
	"context"

	"reprise/internal/storage/storerpc"
)

// AskStore returns the payload of the named store's answer to request.
func (c *Client) AskStore(ctx context.Context, storeName string, request storerpc.Request) ([]byte, error) {
	member, err := c.findMember(storeName)
	if err != nil {
		return nil, err
	}
	response, err := c.callMember(ctx, member, &request)
	if err != nil {
		return nil, member.wrapError(err)
	}
	return response.Payload, nil
}
