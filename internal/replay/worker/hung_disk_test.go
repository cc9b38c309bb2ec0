package worker

import (
	"context"
	"testing"
	"time"

	"reprise/internal/model/event"
)

func TestScriptsOfAWorkerWithAHungDiskMove(t *testing.T) {
	requireOrderedReplay(t, startFleet(t, recordScripts(t, "second", "first"), func(server *Server) {
		server.DiskTimeout, server.ProbeDisk = 100*time.Millisecond, func() { <-t.Context().Done() }
		server.OpenLog = func(context.Context, event.Hash) (event.Log, func() error, error) {
			server.ProbeDisk()
			return nil, nil, context.Canceled
		}
	}))
}
