package knownissue

import (
	"errors"
	"testing"
)

// verdictRecorder records the verdict of a test instead of applying it.
type verdictRecorder struct {
	testing.TB
	verdict string
}

func (r *verdictRecorder) Fatalf(string, ...any) { r.verdict = "fail" }
func (r *verdictRecorder) Skipf(string, ...any)  { r.verdict = "skip" }

func TestOnlyTheStatedFailureIsExpected(t *testing.T) {
	for _, testCase := range []struct {
		message                               string
		checkError                            error
		expectedVerdict, expectedIntermittent string
	}{
		{"stale row", errors.New("read a stale row"), "skip", "skip"},
		{"stale row", errors.New("connection refused"), "fail", "fail"},
		{"", errors.New("connection refused"), "fail", "fail"},
		{"stale row", nil, "fail", "pass"},
	} {
		always, intermittent := &verdictRecorder{t, "pass"}, &verdictRecorder{t, "pass"}
		ExpectFailure(always, "example", testCase.message, testCase.checkError)
		ExpectIntermittentFailure(intermittent, "example", testCase.message, testCase.checkError)
		if always.verdict != testCase.expectedVerdict || intermittent.verdict != testCase.expectedIntermittent {
			t.Errorf("%+v: the verdicts are %s and %s", testCase, always.verdict, intermittent.verdict)
		}
	}
}
