package protocol

import "strings"

// ListUnlistedOperands returns the words of a decoded request that may name keys which are in none of its operations.
func (r *Request) ListUnlistedOperands() []string {
	if r.IsOpaque && r.IsParsed || !r.IsOpaque && r.Outcome == OutcomeFailed && len(r.Operations) == 0 {
		return strings.Fields(r.GetRawSummary().Sent)
	}
	return nil
}

// MayWriteAnyKey reports whether the decoder does not know the effects of the request.
func (r *Request) MayWriteAnyKey() bool {
	return r.HasUnknownEffects || r.IsOpaque && !r.IsNotification && r.Outcome != OutcomeFailed
}

// ListPossibleWrites returns the operations, or a write of every key if MayWriteAnyKey.
func (r *Request) ListPossibleWrites() []Operation {
	if r.MayWriteAnyKey() {
		return []Operation{{Kind: KindWrite, Extent: ExtentComponent, IsUncertain: true}}
	}
	return r.Operations
}
