package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"reprise/internal/storage/audit"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

// ReadAuditLogs returns the merged events of all stores. It passes notify each reason for which a log that it has read
// is incomplete. The error names the stores that it could not read, and the events of the others are returned too.
func ReadAuditLogs(
	ctx context.Context, client *quorum.Client, query audit.Query, notify func(message string),
) ([]audit.StoredEvent, error) {
	failures, eventsByStore := []error{client.AllowAbsentGroups().RefreshGroups(ctx)}, map[string][]audit.Event{}
	var mutex sync.Mutex
	var reads sync.WaitGroup
	for _, group := range client.GetGroups() {
		for _, store := range group.Stores {
			reads.Go(func() {
				events, err := readAuditLog(ctx, client, store.Name, query, notify)
				mutex.Lock()
				defer mutex.Unlock()
				eventsByStore[store.Name], failures = events, append(failures, err)
			})
		}
	}
	reads.Wait()
	return audit.MergeEvents(eventsByStore), errors.Join(failures...)
}

func readAuditLog(
	ctx context.Context, client *quorum.Client, storeName string, query audit.Query, notify func(message string),
) (events []audit.Event, _ error) {
	for {
		var page audit.Page
		payload, err := json.Marshal(query)
		if err == nil {
			request := storerpc.Request{Method: storerpc.MethodReadAuditLog, Payload: [][]byte{payload}}
			payload, err = client.AskStore(ctx, storeName, request)
		}
		if err == nil {
			err = json.Unmarshal(payload, &page)
		}
		if err != nil {
			return events, err
		}
		if page.TruncationTime.After(query.Since) {
			notify(fmt.Sprintf("the log of store %s is full, and lacks events before %s",
				storeName, page.TruncationTime.Format(time.RFC3339)))
		}
		if page.HasWriteError {
			notify(fmt.Sprintf("store %s cannot write its log, which lacks the latest events", storeName))
		}
		if events = append(events, page.Events...); page.Next == nil {
			return events, nil
		}
		query.Cursor = *page.Next
	}
}
