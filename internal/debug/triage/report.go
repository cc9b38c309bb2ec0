package triage

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"reprise/internal/recording"
	"reprise/internal/storage/quorum"
)

const (
	webhookTimeout = 10 * time.Second
	// causeTimeout bounds the time for which a report waits for its cause, and maxCauseCount the concurrent searches.
	causeTimeout, maxCauseCount = 4 * time.Second, 2
)

// Report is the body of a webhook request.
type Report struct {
	// ID is the same in a repeated delivery.
	ID string `json:"id"`
	// State is StateNew or StateReopened.
	State State `json:"state"`
	// Text is one line for a chat service, in whose markup it has no mention or link.
	Text string `json:"text"`
	// Cause is empty if none was found within causeTimeout.
	Cause string `json:"cause"`
	Failure
}

// Reporter announces each new or reopened group at least once.
type Reporter struct {
	// FindCause, if not nil, returns the masked cause of a failure, or "".
	FindCause func(ctx context.Context, failure *Failure) (string, error)

	searches   *semaphore.Weighted
	logger     *slog.Logger
	webhookURL string
	groups     *prometheus.CounterVec
	errors     prometheus.Counter
	// undelivered has the IDs of the reports that have been logged and counted.
	undelivered sync.Map
}

// NewReporter returns a reporter. webhookURL may be empty.
func NewReporter(logger *slog.Logger, registerer prometheus.Registerer, webhookURL string) *Reporter {
	factory := promauto.With(registerer)
	reporter := &Reporter{
		logger: logger, webhookURL: webhookURL, searches: semaphore.NewWeighted(maxCauseCount),
		groups: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "reprise_store_failure_groups_total",
			Help: "New and reopened groups of failures that this store has reported.",
		}, []string{"state"}),
		errors: factory.NewCounter(prometheus.CounterOpts{
			Name: "reprise_store_webhook_errors_total", Help: "Failed requests to store.failure_webhook.",
		}),
	}
	// A series that appears with the value 1 has no increase.
	reporter.groups.WithLabelValues(string(StateNew))
	reporter.groups.WithLabelValues(string(StateReopened))
	return reporter
}

func (r *Reporter) reportGroup(ctx context.Context, client *quorum.Client, groupRunName string) error {
	run, err := client.GetRun(ctx, groupRunName)
	if err != nil {
		return err
	}
	known := parseHistory(run)
	if !known.needsReport(time.Now()) {
		return nil
	}
	failure, isFound, err := fetchOpeningFailure(ctx, client, groupRunName, known.openings)
	if err == nil && isFound {
		err = r.deliverReport(ctx, newReport(&known, failure))
	}
	if err != nil {
		return err
	}
	return client.PutRecord(ctx, groupRunName, getRecordName(reportedKind, known.resolvedTime), nil)
}

// fetchOpeningFailure finds none if someone has removed the runs.
func fetchOpeningFailure(
	ctx context.Context,
	client *quorum.Client,
	groupRunName string,
	openings []opening,
) (_ Failure, isFound bool, pendingErr error) {
	for _, opened := range openings {
		run, err := client.GetRun(ctx, opened.run)
		if err != nil {
			return Failure{}, false, err
		}
		failures := listSavedFailures(run)
		index := slices.IndexFunc(failures, func(failure Failure) bool {
			return failure.ScriptID == opened.scriptID && recording.FailureGroupPrefix+failure.Group == groupRunName
		})
		if index >= 0 {
			return failures[index], true, nil
		}
		if len(run.Streams) > 0 || !run.IsVerified {
			pendingErr = fmt.Errorf("the failure of run %q is not saved yet", opened.run)
		}
	}
	return Failure{}, false, pendingErr
}

func newReport(known *history, failure Failure) *Report {
	report := &Report{
		ID:      fmt.Sprintf("%s-%d", failure.Group, known.resolvedTime.UnixNano()),
		State:   StateNew,
		Failure: failure,
	}
	if known.wasResolved() {
		report.State = StateReopened
	}
	text := fmt.Sprintf(
		"%s %s on %s in run %s: %s",
		failure.Script,
		failure.Status,
		failure.Host,
		failure.Run,
		failure.Message,
	)
	report.Text = fmt.Sprintf("Reprise: %s failure group %s: %s", report.State, failure.Group,
		quoteText(strings.TrimSuffix(text, ": ")))
	return report
}

// quoteText returns text as one code span of a chat message.
func quoteText(text string) string {
	return "`" + strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;", "`", "'", "\n", " ").Replace(text) + "`"
}

// addCause leaves report as it is after an error, since a report without its cause is better than a late one.
func (r *Reporter) addCause(ctx context.Context, report *Report) {
	ctx, cancel := context.WithTimeout(ctx, causeTimeout)
	defer cancel()
	if r.FindCause == nil || r.searches.Acquire(ctx, 1) != nil {
		return
	}
	defer r.searches.Release(1)
	if cause, err := r.FindCause(ctx, &report.Failure); err != nil {
		r.logger.Info("a failure group is reported without its cause", "group", report.Group, "error", err)
	} else if cause != "" {
		report.Cause, report.Text = cause, report.Text+" Cause: "+quoteText(cause)
	}
}

func (r *Reporter) deliverReport(ctx context.Context, report *Report) error {
	if _, isRetry := r.undelivered.LoadOrStore(report.ID, true); !isRetry {
		r.groups.WithLabelValues(string(report.State)).Inc()
		r.logger.Info(
			string(report.State)+" failure group",
			"group",
			report.Group,
			"script",
			report.Script,
			"host",
			report.Host,
			"run",
			report.Run,
			"status",
			report.Status,
			"message",
			report.Message,
			"location",
			report.Location,
		)
	}
	if r.webhookURL != "" {
		r.addCause(ctx, report)
		if err := r.postReport(ctx, report); err != nil {
			r.errors.Inc()
			return fmt.Errorf("store.failure_webhook: %w", err)
		}
	}
	r.undelivered.Delete(report.ID)
	return nil
}

func (r *Reporter) postReport(ctx context.Context, report *Report) error {
	body, err := json.Marshal(report)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, r.webhookURL, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	// A redirect would send the message to an address that nobody has configured.
	client := http.Client{
		Timeout:       webhookTimeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	response, err := client.Do(request)
	if cause, hasURL := errors.AsType[*url.Error](err); hasURL { // the URL of a webhook is usually a secret
		return cause.Err
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the server answered with status %d", response.StatusCode)
	}
	return nil
}
