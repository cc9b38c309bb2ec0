package traffic

import (
	"math"

	"reprise/internal/analysis/protocol"
	"reprise/internal/model/masking"
)

// notePrompt takes each request of the connection, and returns its Request.FollowsPrompt.
func (c *Connection) notePrompt(request *protocol.Request) (followsPrompt bool) {
	followsPrompt, c.promptEnd = request.Send.First.Time < c.promptEnd, findPromptEnd(&request.Reply)
	return followsPrompt
}

// findPromptEnd returns the time until which a send answers a password prompt in reply, or 0. A decoder may continue the reply past the prompt.
func findPromptEnd(reply *protocol.Message) int64 {
	if masking.IsSecretPrompt(reply.Bytes) {
		return math.MaxInt64
	}
	for _, chunk := range reply.Chunks {
		if size := chunk.End - reply.Start; size > 0 && size < int64(len(reply.Bytes)) &&
			masking.IsSecretPrompt(reply.Bytes[:size]) {
			return reply.Last.Time
		}
	}
	return 0
}
