// Package debugger_test tests the inspection commands, the prompt and the page on real recordings.
package debugger_test

import (
	"flag"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/testcluster"
)

var screenshotDirectory = flag.String("screenshots", "", "save screenshots of the page in this `directory`")

func requireContains(t *testing.T, text string, expectedTexts ...string) {
	t.Helper()
	for _, expected := range expectedTexts {
		if !strings.Contains(text, expected) {
			t.Fatalf("expected %q in:\n%s", expected, text)
		}
	}
}

// TestIncidents records the tutorial's runs once, for all of its subtests.
func TestIncidents(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	record := cluster.NewProgramCommand(filepath.Join(testcluster.GetRepositoryRoot(t), "examples", "record_incidents.sh"))
	record.Env = append(record.Env, "PYTHON=/usr/bin/python3") // python3 on the PATH may be a wrapper that forks
	testcluster.RequireOutput(t, record)
	for name, test := range map[string]func(*testing.T, *testcluster.Cluster){
		"Tutorial":                         testTutorial,
		"Page":                             testPage,
		"GoingBackRestoresTheCut":          testGoingBackRestoresTheCut,
		"Breakpoints":                      testBreakpoints,
		"EdgeHoldsASteppedProcess":         testEdgeHoldsASteppedProcess,
		"PythonLeavesTheReplayUndisturbed": testPythonLeavesTheReplayUndisturbed,
		"CommandFileErrorsNameTheLine":     testCommandFileErrorsNameTheLine,
		"JSONFields":                       testJSONFields,
		"BadArguments":                     testBadArguments,
		"NextStopsAtAGap":                  testNextStopsAtAGap,
		"GoingBackFromACheckpoint":         testGoingBackFromACheckpoint,
		"Terminal":                         testTerminal,
		"RecordedBytesStayTextAndSecretsStayMasked": testRecordedBytesStayTextAndSecretsStayMasked,
	} {
		t.Run(name, func(t *testing.T) { test(t, cluster) })
	}
}
