package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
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
// may have any byte. That has the fields of a triage.Request, and "cache" with a subdirectory of getTriageDirectory.
// The child writes a JSON array with the error of each run. With the parameter "group" it finds the cause of the
// failure of "script" instead, and writes a causeResult whenever it has learned more.
const triageFlag = "triage"

// causeResult has masked texts.
type causeResult struct{ Message, Location, Cause string }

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
	catalog := allowAbsentGroups(indexer.Catalog, indexer.Catalog.GetOptions().CacheDirectory)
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
	reporter.StoreName = indexer.StoreName
	reporter.FindCause = func(ctx context.Context, failure *triage.Failure) (string, error) {
		var output bytes.Buffer
		parameters := url.Values{"run": {failure.Run}, "script": {failure.ScriptID}, "group": {failure.Group}}
		err := runChild(ctx, parameters, &output)
		var result causeResult
		for decoder := json.NewDecoder(&output); decoder.Decode(&result) == nil; {
			failure.SetMaskedTexts(result.Message, result.Location)
		}
		return result.Cause, err
	}
	return triage.NewMonitor(ctx, triage.MonitorOptions{
		Catalog: catalog, Logger: running.Logger, Reporter: reporter, Rules: convertFailureRules(configuration),
		HasPassed: indexer.HasPassed,
		DescribeRuns: func(ctx context.Context, request triage.Request) ([]error, error) {
			var output bytes.Buffer
			if err := runChild(ctx, url.Values{
				"run": request.RunNames, "script": request.ScriptIDs,
				"search": {strconv.FormatBool(request.IsSearch)}, "batch": {strconv.FormatBool(request.IsBatch)},
			}, &output); err != nil {
				return nil, err
			}
			return decodeRunErrors(output.Bytes(), len(request.RunNames))
		},
	})
}

// allowAbsentGroups returns a catalog with cacheDirectory that goes on without a group that is down.
func allowAbsentGroups(catalog *recording.Catalog, cacheDirectory string) *recording.Catalog {
	options := catalog.GetOptions()
	options.Client, options.CacheDirectory = options.Client.AllowAbsentGroups(), cacheDirectory
	return recording.NewCatalog(options)
}

func decodeRunErrors(encoded []byte, runCount int) ([]error, error) {
	var texts []string
	if err := json.Unmarshal(encoded, &texts); err != nil || len(texts) != runCount {
		return nil, fmt.Errorf("the triage process has written %.100q, expected %d results", encoded, runCount)
	}
	errs := make([]error, runCount)
	for index, text := range texts {
		if text != "" {
			errs[index] = errors.New(text)
		}
	}
	return errs, nil
}

// runTriageChild uses a cache of its own, since no removal would reach a pack that stayed in the store's.
func runTriageChild(ctx context.Context, catalog *recording.Catalog, query string) error {
	parameters, parseErr := url.ParseQuery(query)
	configuration, err := loadConfig()
	if err := errors.Join(parseErr, err); err != nil {
		return err
	}
	cacheDirectory := filepath.Join(getTriageDirectory(catalog), parameters.Get("cache"))
	if err := os.MkdirAll(cacheDirectory, 0o700); err != nil {
		return err
	}
	if catalog = allowAbsentGroups(catalog, cacheDirectory); parameters.Has("group") {
		failure, err := triage.FetchFailure(
			ctx, catalog.GetOptions().Client, parameters.Get("run"), parameters.Get("script"), parameters.Get("group"),
		)
		if failure == nil {
			return err
		}
		return writeCause(ctx, catalog, failure)
	}
	errs, err := triage.DescribeRuns(ctx, catalog, convertFailureRules(configuration), triage.Request{
		RunNames: parameters["run"], ScriptIDs: parameters["script"],
		IsSearch: parameters.Get("search") == "true", IsBatch: parameters.Get("batch") == "true",
	})
	texts := make([]string, len(errs))
	for index, runErr := range errs {
		if runErr != nil {
			texts[index] = runErr.Error()
		}
	}
	return cmp.Or(err, json.NewEncoder(os.Stdout).Encode(texts))
}

// writeCause writes the masked cause that `why --experiments=false` names, if any. A store runs no recorded code.
func writeCause(ctx context.Context, catalog *recording.Catalog, failure *triage.Failure) error {
	writeResult := func(formatter *display.Formatter, cause string) error {
		failure.MaskTexts(formatter)
		return json.NewEncoder(os.Stdout).Encode(causeResult{failure.Message, failure.Location, formatter.MaskText(cause)})
	}
	opening := recording.WithSharedSeal(ctx, recording.SealRequirements{EndsAtFailure: true})
	opened, err := catalog.OpenListedRun(opening, &recording.RunStatus{Name: failure.Run})
	if err != nil {
		return err
	}
	defer opened.Close()
	engine, err := inspect.NewEngine(ctx, opened, display.Formatter{PayloadLimit: defaultPayloadLimit})
	if err == nil {
		err = writeResult(&engine.Formatter, "")
	}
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
		combined, err := openCausalSet(ctx, opened, index, engine.Formatter, subject)
		if err == nil && combined.Analyzer != nil {
			_ = writeResult(&combined.Analyzer.Formatter, "") // the last write returns the error
		}
		return combined, err
	}
	explainer := player.NewExplainer(analyzer)
	explainer.Tools.NewTrialRunner = nil
	failures := explainer.ListFailures()
	if line, isMatch := failure.FindMatchedLine(engine.Processes); isMatch {
		failures = []causal.AccessID{line}
	}
	tree := event.NewProcessTree(engine.Processes)
	failureIndex := slices.IndexFunc(failures, func(id causal.AccessID) bool {
		return tree.GetScript(id.Process).ID.String() == failure.ScriptID
	})
	if failureIndex < 0 {
		return nil
	}
	explanation, err := explainer.ExplainAccess(ctx, failures[failureIndex])
	if err == nil && explanation.Cause != nil {
		cause := explanation.Cause.Description + " (" + string(explanation.Cause.Confidence) + ")"
		err = writeResult(&engine.Formatter, cause)
	}
	return err
}
