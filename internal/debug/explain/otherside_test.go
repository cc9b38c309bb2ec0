package explain

import (
	"strings"
	"testing"

	"reprise/internal/model/event/eventtest"
)

// TestOtherSideOfAnUndecodedReply runs lines of the form "SCRIPT: REQUEST -> REPLY". In passing starts KEY is another port.
func TestOtherSideOfAnUndecodedReply(t *testing.T) {
	for name, test := range map[string]struct{ passing, failing, expected, forbidden string }{
		"a value of the reply": {"REPORT KEY -> = fast",
			"b: ASSIGN KEY slow -> DONE; c: LABEL KEY spare -> DONE; a: REPORT KEY -> = slow",
			`another script's write .* has "slow", which the failed start received and none of 6 .* assumes that b caused`, "c sent"},
		"the same value under another key": {"REPORT KEY -> = fast",
			"b: ASSIGN KEY slow -> DONE; c: ASSIGN port888 slow -> DONE; a: REPORT KEY -> = slow", "assumes that b caused", "c sent"},
		"a command without a key": {"REPORT KEY -> = fast",
			"b: WIPE -> DONE; c: ERASE port888 spare -> DONE; a: REPORT KEY -> MISSING", "assumes that b caused", "c sent"},
		"a holder": {"SEIZE KEY -> DONE",
			"b: SEIZE KEY -> DONE; c: SEIZE KEY -> NO; a: SEIZE KEY -> NO; b: YIELD KEY -> DONE",
			"lock wait .* assumes that b caused", "c sent"},
		"a check before the change": {"REPORT KEY -> = free; SEIZE KEY -> DONE",
			"a: REPORT KEY -> = free; b: SEIZE KEY -> DONE; a: SEIZE KEY -> NO", "check then act .* assumes that b caused", ""},
		"an unrecorded writer beside a bystander": {"ASSIGN KEY fast -> DONE; REPORT KEY -> = fast",
			"a: ASSIGN KEY fast -> DONE; b: LABEL KEY spare -> DONE; a: REPORT KEY -> = slow", "no known writer", "assumes that b"},
		"a reader": {"REPORT KEY -> = fast", "b: REPORT KEY -> = fast; a: REPORT KEY -> MISSING", "unexpected value", "b sent"},
		"two equal suspects": {"REPORT KEY -> = fast",
			"b: RESET KEY -> DONE; c: LABEL KEY spare -> DONE; a: REPORT KEY -> MISSING", "unexpected value .* c sent .* b sent", "caused"},
	} {
		t.Run(name, func(t *testing.T) {
			log := eventtest.NewLog()
			scripts := map[string]script{"a": addScript(log, "a"), "b": addScript(log, "b"), "c": addScript(log, "c")}
			for line := range strings.SplitSeq(strings.ReplaceAll(test.failing, "KEY", "port777"), "; ") {
				sender, exchange, _ := strings.Cut(line, ": ")
				scripts[sender].exchangeLines(exchange)
			}
			scripts["a"].ExitProcess(1)
			explainer := addPassingStarts(t, newTestExplainer(t, log), 6, func(a script, key string) {
				a.exchangeLines(strings.Split(strings.ReplaceAll(test.passing, "KEY", key), "; ")...)
			})
			requireStatements(t, passOnReply(explainer, acceptAnyChange), test.expected, test.forbidden)
		})
	}
}
