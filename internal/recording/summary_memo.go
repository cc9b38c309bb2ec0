package recording

// Each step of a store's maintenance asks for the summaries of a run, a dozen times in one look.

import (
	"crypto/sha256"
	"encoding/json"
	"slices"

	"reprise/internal/base/memo"
)

// decodedSummaries is by the hash of a record's data, whose size is the weight.
var decodedSummaries = memo.Cache[Hash, *Summary]{MaxWeight: 8 << 20}

// decodeSummary returns a Summary that shares no memory with another result.
func decodeSummary(data []byte) (_ Summary, isValid bool) {
	hash := Hash(sha256.Sum256(data))
	cached, isCached := decodedSummaries.Get(hash)
	if !isCached {
		if cached = new(Summary); json.Unmarshal(data, cached) != nil || len(cached.Runs) == 0 {
			return Summary{}, false
		}
		decodedSummaries.Add(hash, cached, len(data))
	}
	s := *cached
	s.Runs, s.Hosts, s.Labels = slices.Clone(s.Runs), slices.Clone(s.Hosts), slices.Clone(s.Labels)
	s.Peers, s.Resources, s.LostEnds = slices.Clone(s.Peers), slices.Clone(s.Resources), slices.Clone(s.LostEnds)
	s.NearbyStarts, s.Failures = slices.Clone(s.NearbyStarts), slices.Clone(s.Failures)
	return s, true
}
