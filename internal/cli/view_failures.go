package cli

import (
	"context"

	"github.com/spf13/cobra"

	"reprise/internal/debug/triage"
	"reprise/internal/debug/web"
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
	catalog, closeCatalog, err := openCatalog()
	if err != nil {
		return err
	}
	defer closeCatalog()
	page := web.NewFleetServer(web.FleetOptions{
		ListGroups: func(ctx context.Context) ([]triage.Group, error) {
			return listFailureGroups(ctx, catalog, filter, "")
		},
		ServeRun: func(runName string, serve func(*web.Server)) error {
			return f.viewRun(command, runName, func(page *web.Server) error {
				serve(page)
				return nil
			})
		},
	})
	defer page.Close()
	return f.servePage(command, page, page.GetPath())
}
