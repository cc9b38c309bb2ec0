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
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"reprise/internal/base/retry"
	"reprise/internal/recording"
	"reprise/internal/storage/quorum"
)

const (
	webhookTimeout = 10 * time.Second
	// causeTimeout bounds the time for which a report waits for its cause, and maxCauseCount the concurrent searches.
	causeTimeout, maxCauseCount = 4 * time.Second, 2
	// maxPostCount bounds the concurrent requests, and maxRetryAfter the pause that the webhook can ask for.
	maxPostCount, maxRetryAfter = 8, time.Hour
	// After the first attempt any store may deliver a report. They take turns of turnDuration by their clocks, and post
	// only in the first half, so that two rarely post the same one.
	turnDuration = 2 * time.Second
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
	// FindCause, if not nil, returns the masked cause of a failure, or "". It also masks the failure with the secrets
	// of the runs that it has read, by Failure.MaskTexts or Failure.SetMaskedTexts.
	FindCause func(ctx context.Context, failure *Failure) (string, error)
	// StoreName decides the turns of this reporter.
	StoreName string

	searches, posts *semaphore.Weighted
	logger          *slog.Logger
	webhookURL      string
	groups          *prometheus.CounterVec
	errors          prometheus.Counter
	// resumeTime is the end of the latest Retry-After, in Unix nanoseconds.
	resumeTime atomic.Int64
	clock      storeClock
}

// delivery is what one store keeps between its attempts at a report.
type delivery struct {
	report *Report
	// loggedID is that of the last report that it has logged and counted.
	loggedID string
}

// NewReporter returns a reporter. webhookURL may be empty.
func NewReporter(logger *slog.Logger, registerer prometheus.Registerer, webhookURL string) *Reporter {
	factory := promauto.With(registerer)
	reporter := &Reporter{
		logger: logger, webhookURL: webhookURL,
		searches: semaphore.NewWeighted(maxCauseCount), posts: semaphore.NewWeighted(maxPostCount),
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

// needsAttempt reports whether this store can do anything for the report of a group.
func (r *Reporter) needsAttempt(known *history, now time.Time) bool {
	return known.needsReport(now) && (r.webhookURL != "" || !known.isLogged)
}

// reportGroup logs and counts a group unless another store has, and delivers its report. It returns nil also if all
// failures of the group are gone, and then saves nothing, so that the next one is reported.
func (r *Reporter) reportGroup(
	ctx context.Context, client *quorum.Client, group string, isResponsible bool, state *delivery,
) error {
	now := r.clock.fetchCurrentTime(ctx, client)
	known, err := fetchHistory(ctx, client, group)
	if err != nil || !r.needsAttempt(&known, now) {
		return err
	}
	failure, err := fetchOpeningFailure(ctx, client, group, known.openings, now)
	if failure == nil {
		return err
	}
	report := newReport(&known, *failure)
	if last := state.report; last == nil || last.ID != report.ID || last.ScriptID != report.ScriptID || last.IsUnread {
		r.addCause(ctx, report)
		state.report = report
	}
	if err := r.acquirePost(ctx, client.GetStoreNames(), known.isLogged || !isResponsible); err != nil {
		return err
	}
	defer r.posts.Release(1)
	resolvedTime := known.resolvedTime
	if known, err = fetchHistory(ctx, client, group); err != nil || !r.needsAttempt(&known, now) ||
		!known.resolvedTime.Equal(resolvedTime) {
		return err
	}
	if !known.isLogged && state.loggedID != report.ID {
		r.logReport(state.report)
		state.loggedID = report.ID
	}
	kind := loggedKind
	if r.webhookURL != "" {
		if err = r.postReport(ctx, state.report); err == nil {
			kind = reportedKind
		} else if err = fmt.Errorf("store.failure_webhook: %w", err); known.isLogged {
			return err
		}
	}
	name := getRecordName(kind, resolvedTime)
	return errors.Join(err, client.PutRecord(ctx, recording.FailureGroupPrefix+group, name, nil))
}

// acquirePost takes one of posts. With needsTurn it does so in the turn of this store among storeNames.
func (r *Reporter) acquirePost(ctx context.Context, storeNames []string, needsTurn bool) error {
	period := time.Duration(len(storeNames)) * turnDuration
	offset := time.Duration(max(slices.Index(storeNames, r.StoreName), 0)) * turnDuration
	for {
		if err := r.posts.Acquire(ctx, 1); err != nil {
			return err
		}
		elapsed := (time.Duration(time.Now().UnixNano()) - offset) % period
		if !needsTurn || elapsed < turnDuration/2 {
			return nil
		}
		r.posts.Release(1)
		if err := retry.SleepFor(ctx, period-elapsed); err != nil {
			return err
		}
	}
}

// fetchOpeningFailure returns the failure of the first opening that still has one, or nil if the group has none left.
// If it may have one that cannot be read, the result has only the group, the run and the time.
func fetchOpeningFailure(
	ctx context.Context, client *quorum.Client, group string, openings []opening, now time.Time,
) (*Failure, error) {
	var awaited *opening
	for index, opened := range openings {
		run, err := client.GetRun(ctx, opened.run)
		if err != nil {
			return nil, err
		} else if failure := findFailure(run, opened.scriptID, group); failure != nil {
			return failure, nil
		}
		// The script has been read since, and belongs to another group.
		isSuperseded := collectScriptIDs(run, "")[opened.scriptID]
		if (len(run.Streams) > 0 || !run.IsVerified) && !isSuperseded {
			awaited = &openings[index]
		}
	}
	switch {
	case awaited != nil && now.Sub(awaited.time).Abs() < 2*maxReportDelay:
		return nil, fmt.Errorf("the failure of run %q is not saved yet", awaited.run)
	case awaited != nil:
		return &Failure{Group: group, Run: awaited.run, ScriptID: awaited.scriptID, Time: awaited.time, IsUnread: true}, nil
	case len(openings) >= maxOpeningCount: // it may have had later failures
		return &Failure{Group: group, Time: openings[0].time, IsUnread: true}, nil
	default:
		return nil, nil
	}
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
	return report
}

func (r *Report) formatText() string {
	details := fmt.Sprintf("%s %s on %s in run %s: %s", r.Script, r.Status, r.Host, r.Run, r.Message)
	text := fmt.Sprintf("Reprise: %s failure group %s", r.State, r.Group)
	if r.Script != "" {
		text += ": " + quoteText(strings.TrimSuffix(details, ": "))
	}
	if r.IsUnread {
		text += " (its message could not be read in time)"
	}
	if r.Cause != "" {
		text += " Cause: " + quoteText(r.Cause)
	}
	return text
}

// quoteText returns text as one code span of a chat message.
func quoteText(text string) string {
	return "`" + strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;", "`", "'", "\n", " ").Replace(text) + "`"
}

// addCause completes report also after an error, since a report without its cause is better than a late one.
func (r *Reporter) addCause(ctx context.Context, report *Report) {
	ctx, cancel := context.WithTimeout(ctx, causeTimeout)
	defer cancel()
	isNeeded := !report.IsUnread && (r.webhookURL != "" || report.needsMasking())
	if isNeeded && r.FindCause != nil && r.searches.Acquire(ctx, 1) == nil {
		defer r.searches.Release(1)
		var err error
		if report.Cause, err = r.FindCause(ctx, &report.Failure); err != nil {
			r.logger.Info("a failure group is reported without its cause", "group", report.Group, "error", err)
		}
	}
	if report.needsMasking() {
		report.withholdTexts()
	}
	report.Text = report.formatText()
}

func (r *Reporter) logReport(report *Report) {
	r.groups.WithLabelValues(string(report.State)).Inc()
	r.logger.Info(string(report.State)+" failure group", "group", report.Group, "script", report.Script,
		"host", report.Host, "run", report.Run, "status", report.Status, "message", report.Message,
		"location", report.Location, "unread", report.IsUnread)
}

// parseRetryAfter returns the pause that the value of a Retry-After header asks for, or 0.
func parseRetryAfter(value string) time.Duration {
	if date, err := http.ParseTime(value); err == nil {
		return min(time.Until(date), maxRetryAfter)
	}
	seconds, _ := strconv.ParseUint(value, 10, 31) // an invalid value is 0
	return min(time.Duration(seconds)*time.Second, maxRetryAfter)
}

func (r *Reporter) postReport(ctx context.Context, report *Report) (err error) {
	if pause := time.Until(time.Unix(0, r.resumeTime.Load())); pause > 0 {
		return fmt.Errorf("the server has asked for a pause of another %v", pause.Round(time.Second))
	}
	defer func() {
		if err != nil {
			r.errors.Inc()
		}
	}()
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
		r.resumeTime.Store(time.Now().Add(parseRetryAfter(response.Header.Get("Retry-After"))).UnixNano())
		return fmt.Errorf("the server answered with status %d", response.StatusCode)
	}
	return nil
}
