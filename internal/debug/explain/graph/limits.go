package graph

// SearchLimits is a set of bounds that a search reached. A result that has one says what was not examined.
type SearchLimits uint16

// The bounds; see limitCaveats.
const (
	limitDistance SearchLimits = 1 << iota
	limitRequests
	limitFileContents
	LimitConflicts
	LimitObservations
	LimitAncestors
	LimitTimelines
	LimitExperiments
	LimitHolders
	limitSenders
	LimitOperations
	limitPeriods
)

// limitCaveats is indexed by the bit number of a limit.
var limitCaveats = [...]string{
	"On the busiest keys, only the 1,000 operations on either side of a request were searched, so an anomaly that spans " +
		"more may be missed.",
	"Some scripts made so many requests on the keys in question that only those nearest to the failure or the end were " +
		"examined; history --key --limit 0 lists all.",
	"The file contents of processes with over 200,000 events were not read, so anomalies on their files may be missed.",
	"Some keys have more conflicts than were examined, so a race on them may be missed; edges lists all.",
	"Only the last 256 requests before the failure, those that its message names and at most a few other shared reads " +
		"were considered as its cause.",
	"Only the nearest of the processes that led to the failure were searched for errors and inputs.",
	"The open files and sockets of some processes were not read, so a lock holder, a listener or the other end of a FIFO may be missed.",
	"Not every suspect was tested by replay.",
	"So many requests were refused that not all were examined, so an anomaly that ends in a refusal may be missed; " +
		"history --key lists fewer requests.",
	"The longest processes were not searched for the sender of the signal.",
	"The requests have so many keys or conditions that not all were examined, so an anomaly on the others may be missed.",
	"Other scripts' requests on the keys in question were read only in a part of the run around the failure; history --key reads all.",
}

// AddSearchLimit records that a search reached the bounds in added.
func (l *SearchLimits) AddSearchLimit(added SearchLimits) { *l |= added }

// ListLimitCaveats returns a sentence for each bound that was reached.
func (l *SearchLimits) ListLimitCaveats() (caveats []string) {
	for bit, caveat := range limitCaveats {
		if *l&(1<<bit) != 0 {
			caveats = append(caveats, caveat)
		}
	}
	return caveats
}
