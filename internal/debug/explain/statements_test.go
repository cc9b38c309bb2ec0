package explain

import (
	"regexp"
	"strings"
	"testing"

	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event/eventtest"
)

// statementTest lists what the text of why must and must not contain for a history of the clients a, b and c.
type statementTest struct {
	addEvents           func(a, b, c inspecttest.Client)
	expected, forbidden string
}

// runStatementTests matches the regular expressions of each test against the text of why, joined into one line.
func runStatementTests(t *testing.T, tests map[string]statementTest) {
	t.Helper()
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			log := eventtest.NewLog()
			test.addEvents(inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b"), inspecttest.AddClient(log, "c"))
			requireStatements(t, newTestExplainer(t, log), test.expected, test.forbidden)
		})
	}
}

func requireStatements(t *testing.T, explainer *Explainer, expected, forbidden string) {
	t.Helper()
	var output strings.Builder
	inspecttest.RequireValue(explainer.ExplainFailure(t.Context())).WriteText(&output, "run")
	text := strings.Join(strings.Fields(output.String()), " ")
	if !regexp.MustCompile(expected).MatchString(text) || forbidden != "" && regexp.MustCompile(forbidden).MatchString(text) {
		t.Errorf("expected a match of %q and none of %q in:\n%s", expected, forbidden, &output)
	}
}

func TestLostUpdateSurvivesAnUnusedReread(t *testing.T) {
	addUpdates := func(initial, first, second string) func(a, b, c inspecttest.Client) {
		return func(a, b, c inspecttest.Client) {
			a.ReadKey("k", initial)
			b.WriteKey("k", first)
			a.ReadKey("k", first)
			a.WriteKey("k", second)
			c.ReadKey("k", second)
			c.ExitProcess(1)
		}
	}
	runStatementTests(t, map[string]statementTest{
		"the write extends the first read":  {addUpdates("1", "1,10", "1,20"), "cause: lost update .* a overwrote b's k", ""},
		"the write extends the second read": {addUpdates("1", "1,10", "1,10,20"), "", "lost update"},
		"the write replaces a field":        {addUpdates(`{"count":1}`, `{"count":2}`, `{"count":3}`), "", "lost update"},
	})
}
