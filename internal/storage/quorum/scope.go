package quorum

import "reprise/internal/fleet/pki"

// GetScope returns the limits of the client's certificate. A nil client has none.
func (c *Client) GetScope() pki.Scope {
	if c == nil || c.groupSet.identity == nil {
		return ""
	}
	return c.groupSet.identity.Scope
}
