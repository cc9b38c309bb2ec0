package infer

import (
	"strings"

	"reprise/internal/analysis/protocol"
)

// An HTTP cache need not reveal itself in a header, and clients that are not recorded may fill it. So the times
// order a write before a response only if that response differs from the previous one of its URL.

// response describes the reply to one HTTP request that has a body or a 404.
type response struct {
	read *Operation
	// first is the first read in the run of equal responses of the URL. isChanged means that another run precedes it.
	first     *Operation
	isChanged bool
	// deviates means that the response shows another value than some write had left.
	deviates bool
	// original is the read from whose response a cache seems to have answered this one, or nil.
	original *Operation
}

func getRequestName(operation *Operation) requestName {
	return requestName{operation.Process, operation.Request}
}

// isCacheable reports whether an HTTP cache can answer the request of the operation.
func (o *Orderer) isCacheable(operation *Operation) bool {
	return operation.Kind == protocol.KindRead && !operation.hasFlag(flagRejected|flagIndirect) &&
		o.context.getAddress(operation).hasResourcePaths()
}

// listResponses fills in group.responses.
func (o *Orderer) listResponses(found *review) {
	g := &o.group
	g.responses = map[requestName]*response{}
	var histories [][]response // by URL
	for regionIndex := range g.regions {
		operations := g.getOperations(&g.regions[regionIndex])
		if operations[0].Field != 0 {
			continue
		}
		var history []response
		for index := range operations {
			if read := &operations[index]; read.Observed.isDefinite() && o.isCacheable(read) {
				added := response{read: read, first: read, isChanged: len(history) > 0,
					deviates: found.deviatingRequests[getRequestName(read)]}
				if last := len(history) - 1; last >= 0 && history[last].read.Observed == read.Observed {
					added.first, added.isChanged = history[last].first, history[last].isChanged
				}
				history = append(history, added)
			}
		}
		for index := range history {
			g.responses[getRequestName(history[index].read)] = &history[index]
		}
		// An unrecorded writer that repeats a value looks like a cache, but mostly writes new values.
		if len(history) > 1 && len(found.staleRequests) > found.foreignCount {
			histories = append(histories, history)
		}
	}
	o.emitCopies(histories, found.staleRequests)
}

// emitCopies links each response that a cache seems to have served to the request that filled the cache. URLs of one pattern
// are cached alike, and an entry lives no longer than any run of equal responses that contains a stale one. staleRequests
// returned a value that had been overwritten.
func (o *Orderer) emitCopies(histories [][]response, staleRequests map[requestName]bool) {
	patterns, isCached, lifetime := make([]string, len(histories)), map[string]bool{}, int64(NoEnd)
	for number, history := range histories {
		patterns[number] = getURLPattern(string(o.context.getFootprint(history[0].read).Key))
		var staleRun *Operation
		for _, current := range history {
			if staleRun != nil && isBefore(staleRun, current.first) {
				lifetime, staleRun = min(lifetime, current.first.Start-staleRun.Start), nil
			}
			if staleRequests[getRequestName(current.read)] && current.first != current.read {
				isCached[patterns[number]], staleRun = true, current.first
			}
		}
	}
	for number, history := range histories {
		var original *Operation
		isStale := false // once a response of a run is, the later ones are too
		for index := 0; isCached[patterns[number]] && index < len(history); index++ {
			current := &history[index]
			isStale = current.first != current.read && (isStale || staleRequests[getRequestName(current.read)])
			// Of overlapping requests that all miss the cache, the last one fills it.
			if current.first == current.read || !isStale && (current.read.Start-original.Start >= lifetime ||
				!current.read.Observed.isContent() || !isBefore(original, current.read)) {
				original = current.read
			} else {
				current.original = original
				o.addEdge(original, current.read, grade{RuleCachedCopy, Guess, BasisCachedCopy, current.read.Start - original.Start})
			}
		}
	}
}

// getURLPattern leaves out the query and the segments that have a digit, which are mostly identifiers.
func getURLPattern(key string) string {
	path, _, _ := strings.Cut(key, "?")
	segments := strings.Split(path, "/")
	for index, segment := range segments {
		if strings.ContainsAny(segment, "0123456789") {
			segments[index] = ""
		}
	}
	return strings.Join(segments, "/")
}

// mayBeCached reports whether the response to read can have been produced before write took effect, although read was sent later.
func (o *Orderer) mayBeCached(write, read *Operation) bool {
	if o.group.responses == nil || !write.IsMutation() || !o.isCacheable(read) {
		return false
	}
	found := o.group.responses[getRequestName(read)]
	return found == nil || !found.isChanged || found.first.Node != found.read.Node && !isBefore(write, found.first)
}

// showsWrite reports whether a response that mayBeCached is later than write, because of the value that observer found. A write
// mostly repeats some members of a document, so one member counts only if the others agree and the document is the written one.
func (o *Orderer) showsWrite(write, observer int32) bool {
	read, current := &o.operations[observer], &o.history.entries[observer]
	if current.source != write || current.isPresumed() || !read.Observed.isContent() || read.Observed != o.operations[write].Installed {
		return false
	}
	if current.isUnique && o.history.isInitialExcluded {
		return true
	}
	found := o.group.responses[getRequestName(read)]
	return found != nil && !found.deviates && found.read.Key == read.Key && (current.isUnique || found.first == found.read)
}

// isRepeatedResponse reports whether the response to read equals the previous one of its URL.
func (o *Orderer) isRepeatedResponse(read *Operation) bool {
	if o.group.responses == nil || !o.isCacheable(read) {
		return false
	}
	found := o.group.responses[getRequestName(read)]
	return found != nil && found.first != found.read
}

// getOriginal returns response.original for a read, or nil.
func (o *Orderer) getOriginal(read *Operation) *Operation {
	if read.hasFlag(flagMayBeStale) {
		if found := o.group.responses[getRequestName(read)]; found != nil {
			return found.original
		}
	}
	return nil
}

// isMissedByCopy reports whether a cache seems to have answered read with a response that is older than write.
func (o *Orderer) isMissedByCopy(write, read *Operation) bool {
	original := o.getOriginal(read)
	return original != nil && isBefore(original, write)
}
