package cli

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/startindex"
	"reprise/internal/debug/inspect"
	"reprise/internal/debug/player"
	"reprise/internal/debug/triage"
	"reprise/internal/fleet/config"
	"reprise/internal/fleet/node"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
	"reprise/internal/recording"
	"reprise/internal/storage/tempspace"
)

// triageFlag makes `reprise store` the child process that reads failed scripts. Its value is a URL query, since a name
// may have any byte. That has a parameter "run" for each run, and "cache" with a subdirectory of getTriageDirectory.
// With the parameters "script", "process" and "access" of a triage.Failure, the child writes its cause to the standard
// output instead.
const triageFlag = "triage"

func getTriageDirectory(catalog *recording.Catalog) string {
	return filepath.Join(catalog.GetOptions().CacheDirectory, "triage")
}

// convertFailureRules takes a validated configuration.
func convertFailureRules(configuration *config.Config) (rules triage.Rules) {
	for _, rule := range configuration.Store.FailureRules {
		rules = append(rules, triage.Rule{Script: rule.Script, Output: regexp.MustCompile(rule.Output)})
	}
	return rules
}

func newFailureMonitor(
	ctx context.Context, configuration *config.Config, indexer *startindex.Indexer, budget *tempspace.Budget,
	running *node.Node,
) *triage.Monitor {
	catalog := indexer.Catalog
	_ = os.RemoveAll(getTriageDirectory(catalog)) // what a crash has left
	runChild := func(ctx context.Context, parameters url.Values, output io.Writer) error {
		name := "the triage of run " + parameters.Get("run")
		parameters.Set("cache", rand.Text())
		defer os.RemoveAll(filepath.Join(getTriageDirectory(catalog), parameters.Get("cache")))
		return budget.RunTask(ctx, name, func(ctx context.Context, task *tempspace.Task) error {
			return runChildProcess(ctx, task, indexer.StoreName, triageFlag, parameters.Encode(), output)
		})
	}
	reporter := triage.NewReporter(running.Logger, running.Registerer, configuration.Store.FailureWebhook)
	reporter.FindCause = func(ctx context.Context, failure *triage.Failure) (string, error) {
		var cause bytes.Buffer
		err := runChild(ctx, url.Values{
			"run": {failure.Run}, "script": {failure.ScriptID},
			"process": {failure.Process}, "access": {strconv.FormatUint(failure.Access, 10)},
		}, &cause)
		return cause.String(), err
	}
	return triage.NewMonitor(ctx, triage.MonitorOptions{
		Catalog: catalog, Logger: running.Logger, Reporter: reporter, Rules: convertFailureRules(configuration),
		HasPassed: indexer.HasPassed,
		DescribeRuns: func(ctx context.Context, runNames []string) error {
			return runChild(ctx, url.Values{"run": runNames}, io.Discard)
		},
	})
}

// runTriageChild uses a cache of its own, since no removal would reach a pack that stayed in the store's.
func runTriageChild(ctx context.Context, catalog *recording.Catalog, query string) error {
	parameters, parseErr := url.ParseQuery(query)
	configuration, err := loadConfig()
	if err := errors.Join(parseErr, err); err != nil {
		return err
	}
	options := catalog.GetOptions()
	options.CacheDirectory = filepath.Join(getTriageDirectory(catalog), parameters.Get("cache"))
	if err := os.MkdirAll(options.CacheDirectory, 0o700); err != nil {
		return err
	}
	if catalog = recording.NewCatalog(options); parameters.Has("script") {
		failure := triage.Failure{
			Run: parameters.Get("run"), ScriptID: parameters.Get("script"), Process: parameters.Get("process"),
		}
		if failure.Access, err = strconv.ParseUint(parameters.Get("access"), 10, 64); err != nil {
			return err
		}
		return writeCause(ctx, catalog, &failure)
	}
	return triage.DescribeRuns(ctx, catalog, convertFailureRules(configuration), parameters["run"])
}

// writeCause writes the masked cause that `why --experiments=false` names, if any. A store runs no recorded code.
func writeCause(ctx context.Context, catalog *recording.Catalog, failure *triage.Failure) error {
	opening := recording.WithSharedSeal(ctx, recording.SealRequirements{EndsAtFailure: true})
	opened, err := catalog.OpenListedRun(opening, &recording.RunStatus{Name: failure.Run})
	if err != nil {
		return err
	}
	defer opened.Close()
	engine, err := inspect.NewEngine(ctx, opened, display.Formatter{PayloadLimit: defaultPayloadLimit})
	if err != nil {
		return err
	}
	index, err := openIndex(ctx, opened)
	if err != nil {
		return err
	}
	defer index.Close()
	analyzer := inspect.NewAnalyzer(engine, index)
	analyzer.OpenCausalSet = func(ctx context.Context, subject inspect.CausalSubject) (*inspect.CombinedRuns, error) {
		return openCausalSet(ctx, opened, index, display.Formatter{PayloadLimit: defaultPayloadLimit}, subject)
	}
	explainer := player.NewExplainer(analyzer)
	explainer.Tools.NewTrialRunner = nil
	failures := explainer.ListFailures()
	if line, isMatch := failure.FindMatchedLine(engine.Processes); isMatch {
		failures = []causal.AccessID{line}
	}
	failureIndex := slices.IndexFunc(failures, func(id causal.AccessID) bool {
		return getScriptID(&engine.Processes[id.Process]) == failure.ScriptID
	})
	if failureIndex < 0 {
		return nil
	}
	explanation, err := explainer.ExplainAccess(ctx, failures[failureIndex])
	if err == nil && explanation.Cause != nil {
		cause := explanation.Cause.Description + " (" + string(explanation.Cause.Confidence) + ")"
		_, err = io.WriteString(os.Stdout, engine.Formatter.MaskText(cause))
	}
	return err
}

func getScriptID(process *event.Process) string { return process.Script.ID.String() }
