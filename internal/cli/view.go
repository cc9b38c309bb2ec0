package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"time"

	"github.com/spf13/cobra"

	"reprise/internal/debug/inspect"
	"reprise/internal/debug/timeline"
	"reprise/internal/debug/web"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
)

func init() { registerCommand(newViewCommand) }

type viewFlags struct {
	*inspection
	port         uint16
	perfettoPath string
	from, to     time.Duration
	runFilter    *runFilterFlags
}

func newViewCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "view [RUN]",
		Short: "Show the timeline of a run, or the fleet's failures, in a browser",
		Long: `Serve a space-time diagram of the run until interrupted, and print its address. The server listens only on
loopback and the address holds a random token. From another machine, forward the port with ssh -L.

Without a RUN, show the groups of 'reprise failures', with a link to the timeline of each failure. The
filters of ls select them.

With --perfetto, write a window of the run for ui.perfetto.dev instead.`,
		Example: "  reprise view nightly\n  reprise view nightly -p 'push-*' --perfetto trace.json --from 10m --to 10m5s",
		GroupID: groupReplay,
		Args:    cobra.MaximumNArgs(1),
	}
	flags := &viewFlags{inspection: newInspection(command).addJSONFlag(command).addProcessFlag(command)}
	flags.runFilter = addRunFilterFlags(command)
	command.Flags().Uint16Var(&flags.port, "port", 0, "listen on `PORT` (default: any free port)")
	command.Flags().StringVar(&flags.perfettoPath, "perfetto", "", "write a trace to `FILE` and exit")
	command.Flags().DurationVar(&flags.from, "from", 0, "start the trace this `DURATION` after the start of the run")
	command.Flags().DurationVar(&flags.to, "to", 0, "end the trace this `DURATION` after the start of the run (default: at its end)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if flags.from < 0 || flags.to != 0 && flags.to <= flags.from || flags.perfettoPath == "" && (flags.from != 0 || flags.to != 0) {
			return newUsageError("--from %s and --to %s must be increasing offsets, and need --perfetto", flags.from, flags.to)
		}
		if flags.perfettoPath == "" {
			flags.allowSharedSeal("", false)
		}
		if len(arguments) == 0 {
			return flags.serveFailures(command)
		} else if !flags.runFilter.isEmpty() {
			return newUsageError("the filters of runs select failures, and cannot be combined with a RUN")
		}
		return flags.viewRun(command, arguments[0], func(page *web.Server, _ event.Hash) error {
			return flags.servePage(command, page, page.GetPath())
		})
	}
	return command
}

// viewRun calls serve with the page of a run, unless it writes a trace.
func (f *viewFlags) viewRun(command *cobra.Command, runName string, serve func(*web.Server, event.Hash) error) error {
	own := *f.inspection // the page of the failures opens runs concurrently
	if own.sharedSeal != nil {
		own.sharedSeal = new(*own.sharedSeal)
	}
	return own.analyzeRun(command, runName, func(run *inspectedRun, analyzer *inspect.Analyzer) error {
		if f.perfettoPath != "" {
			return f.writeTrace(command.Context(), analyzer, run.selected)
		}
		page, err := web.NewServer(command.Context(), analyzer, runName, run.selected)
		if err != nil {
			return err
		}
		return errors.Join(serve(page, run.opened.ID), page.Close())
	})
}

func (f *viewFlags) writeTrace(ctx context.Context, analyzer *inspect.Analyzer, selected []int) error {
	start, end := analyzer.GetRunSpan()
	if duration := end.Sub(start); f.from > duration {
		return newUsageError("--from is %s, and the run lasts %s", f.from, display.FormatDuration(duration))
	}
	if f.to != 0 {
		end = start.Add(f.to)
	}
	var trace bytes.Buffer
	if err := timeline.New(analyzer).WritePerfettoTrace(ctx, &trace, selected, start.Add(f.from), end); err != nil {
		return err
	}
	return os.WriteFile(f.perfettoPath, trace.Bytes(), 0o600)
}

func (f *viewFlags) servePage(command *cobra.Command, page http.Handler, path string) error {
	const readHeaderTimeout = 10 * time.Second
	ctx, stop := newInterruptContext(command)
	defer stop()
	listener, err := net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), f.port)))
	if err != nil {
		return err
	}
	server := &http.Server{Handler: page, ReadHeaderTimeout: readHeaderTimeout, BaseContext: func(net.Listener) context.Context { return ctx }}
	if url := "http://" + listener.Addr().String() + path; f.isJSON {
		err = display.WriteJSONLines(command.OutOrStdout(), map[string]string{"url": url})
	} else {
		_, err = fmt.Fprintln(command.OutOrStdout(), url)
	}
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	fmt.Fprintln(command.ErrOrStderr(), "Open this address in a browser. Press Ctrl-C to stop.")
	served := make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	select {
	case err := <-served:
		return err
	case <-ctx.Done():
		stop()
		// The requests are canceled. They must end before the recording is closed.
		return server.Shutdown(context.WithoutCancel(ctx))
	}
}
