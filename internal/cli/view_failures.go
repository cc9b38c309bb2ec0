package cli

import (
	"context"

	"github.com/spf13/cobra"

	"reprise/internal/debug/triage"
	"reprise/internal/debug/web"
	"reprise/internal/model/event"
)

// serveFailures is view without a run.
func (f *viewFlags) serveFailures(command *cobra.Command) error {
	if f.perfettoPath != "" || len(f.processPatterns) > 0 {
		return newUsageError("--perfetto and --process need a RUN")
	}
	filter, err := f.runFilter.parseFilter(command.Context())
	if err != nil {
		return err
	}
	page := web.NewFleetServer(web.FleetOptions{
		ListGroups: func(ctx context.Context, notify func(string)) ([]triage.Group, error) {
			catalog, closeCatalog, err := openCatalogWith(true, notify)
			if err != nil {
				return nil, err
			}
			defer closeCatalog()
			return listFailureGroups(ctx, catalog, filter, "")
		},
		ServeRun: func(runName string, serve func(*web.Server, event.Hash)) error {
			return f.viewRun(command, runName, func(page *web.Server, recordingID event.Hash) error {
				serve(page, recordingID)
				return nil
			})
		},
	})
	defer page.Close()
	return f.servePage(command, page, page.GetPath())
}
