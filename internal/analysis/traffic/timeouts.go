package traffic

import (
	"time"

	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
)

// minTimeout separates a wait for more of a reply from a check whether more has already arrived.
const minTimeout = int64(10 * time.Millisecond)

// markTimeouts takes an access that returned no data or did not return, and marks the connections on which it waited.
func (d *Decoder) markTimeouts(made *access.Access, table *descriptor.Table) {
	if len(d.sockets) == 0 || made.Exit != nil && made.Exit.Time-made.Entry.Time < minTimeout {
		return
	}
	awaited := made.ListPolled(table)
	switch {
	case made.IsReceive() && made.Description.IsSocket():
		awaited = append(awaited, made.Description)
	case made.IsEpollWait() && len(d.sockets) == 1 && d.lastDescription != nil && d.lastConnection.RequestCount == 0:
		// An event loop also keeps idle connections registered, so this counts only where the reply may be a greeting.
		awaited = append(awaited, d.lastDescription)
	}
	for _, description := range awaited {
		d.markConnection(description, (*decode.Connection).MarkTimeout)
	}
}
