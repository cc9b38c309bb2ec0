package triage

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"reprise/testbed/knownissue"
	"reprise/testbed/require"
)

func TestStatusAfterAHostNameSeparatesGroups(t *testing.T) {
	var err error
	if group := getGroupID("sw1: 401"); group == getGroupID("sw1: 503") {
		err = fmt.Errorf("401 and 503 share the group %s", group)
	}
	knownissue.ExpectFailure(t, "status-after-host-name", "share the group", err)
}

// FindCause stands for the store's child process, which reads the current secrets.patterns at each start.
func TestRetriedReportIsMaskedWithALaterPattern(t *testing.T) {
	t.Parallel()
	const secret = "refused"
	f := startFixture(t)
	reporter, group, state := newTestReporter(f.webhookURL), f.saveFailedRun("run", time.Now()), &delivery{}
	hasPattern := false
	reporter.FindCause = func(_ context.Context, failure *Failure) (string, error) {
		if hasPattern {
			failure.SetMaskedTexts(strings.ReplaceAll(failure.Message, secret, "***"), failure.Location)
		}
		return "", nil
	}
	f.refuseRequest = func(writer http.ResponseWriter) { writer.WriteHeader(http.StatusServiceUnavailable) }
	if reporter.reportGroup(t.Context(), f.Client, group, true, state) == nil {
		t.Fatal("a refused report counts as delivered")
	}
	f.mutex.Lock()
	f.refuseRequest, hasPattern = nil, true
	f.mutex.Unlock()
	require.NoError(t, reporter.reportGroup(t.Context(), f.Client, group, true, state))
	f.requireReportedRuns("run")
	var err error
	if message := f.listReports()[0].Message; strings.Contains(message, secret) {
		err = fmt.Errorf("the webhook has received the secret: %s", message)
	}
	knownissue.ExpectFailure(t, "retried-alert-ignores-pattern", "has received the secret", err)
}
