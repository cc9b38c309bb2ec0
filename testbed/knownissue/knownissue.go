// Package knownissue marks the test of an open bug as expected to fail.
//
// Such a test does its setup like any other, so that a failed setup fails it. It then passes the result of
// its check to ExpectFailure. docs/known-issues.md lists the name of each open bug.
package knownissue

import (
	"strings"
	"testing"
)

// ExpectFailure ends the test of the open bug with the given name. It skips the test if checkError contains
// expectedMessage. Any other error fails the test, and so does nil, which means that the bug is fixed.
func ExpectFailure(t testing.TB, name, expectedMessage string, checkError error) {
	t.Helper()
	if checkError == nil {
		t.Fatalf("known issue %s did not occur: make this a regular test, and remove the issue from docs/known-issues.md", name)
		return
	}
	ExpectIntermittentFailure(t, name, expectedMessage, checkError)
}

// ExpectIntermittentFailure is ExpectFailure for a bug that depends on timing: the test passes if checkError is nil.
func ExpectIntermittentFailure(t testing.TB, name, expectedMessage string, checkError error) {
	t.Helper()
	switch {
	case checkError == nil:
		t.Logf("known issue %s did not occur in this run", name)
	case expectedMessage != "" && strings.Contains(checkError.Error(), expectedMessage):
		t.Skipf("known issue %s: %v", name, checkError)
	default:
		t.Fatalf("known issue %s: expected an error that contains %q, got: %v", name, expectedMessage, checkError)
	}
}
