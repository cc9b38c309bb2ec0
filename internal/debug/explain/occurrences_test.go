package explain

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/replay/counterfactual"
)

// listHistory adds scripts that each append their own name to one list, or remove an element.
type listHistory struct {
	log      *eventtest.Log
	elements []string
	encode   func([]string) string
}

func (h *listHistory) readList(name string) (inspecttest.Client, []string) {
	client := inspecttest.AddClient(h.log, name)
	client.ReadKey("list", h.encode(h.elements))
	return client, slices.Clone(h.elements)
}

func (h *listHistory) writeList(client inspecttest.Client, elements []string) {
	h.elements = elements
	client.WriteKey("list", h.encode(elements))
	client.ExitProcess(0)
}

// runJobs takes words of the forms NAME, -ELEMENT, and STALE(WORD+WORD) for jobs between the read and the write of
// STALE. =ELEMENT replaces the list without a read, and !ELEMENT does so unrecorded.
func (h *listHistory) runJobs(words ...string) {
	for _, word := range words {
		if word[0] == '=' {
			h.writeList(inspecttest.AddClient(h.log, "job-replace"), []string{word[1:]})
			continue
		} else if word[0] == '!' {
			h.elements = []string{word[1:]}
			continue
		}
		name, inner, isStale := strings.Cut(strings.TrimSuffix(word, ")"), "(")
		removed, isRemoval := strings.CutPrefix(name, "-")
		client, elements := h.readList(strings.Replace(name, "-", "job-remove_", 1))
		if isStale {
			h.runJobs(strings.Split(inner, "+")...)
		}
		if isRemoval {
			h.writeList(client, slices.DeleteFunc(elements, func(element string) bool { return element == removed }))
		} else {
			h.writeList(client, append(elements, name))
		}
	}
}

func TestOccurrenceAccountsForTheValue(t *testing.T) {
	type occurrenceTest struct {
		jobs, message string
		// required are the elements with which the audit passes, and those with a minus the ones without which it does.
		required            string
		expected, forbidden string
	}
	const twoRaces = "first s1(lost1) middle s2(lost2) last"
	var manyJobs []string
	for index := range 220 {
		manyJobs = append(manyJobs, fmt.Sprint("j", index))
	}
	tests := map[string]occurrenceTest{
		"earlier race is named": {twoRaces, "lost1 is missing", "lost1", `lost update \(confirmed\) s1 overwrote lost1`,
			"s2 overwrote"},
		"later race is named": {twoRaces, "lost2 is missing", "lost2", `lost update \(confirmed\) s2 overwrote lost2`,
			"s1 overwrote"},
		"only a trial shows it": {twoRaces, "audit failed", "lost1", `lost update \(confirmed\) s1 overwrote lost1`, ""},
		"both races are needed": {twoRaces, "lost1 is missing", "lost1 lost2",
			`lost update \(confirmed\) s1 overwrote lost1`, ""},
		"no race matters": {twoRaces, "other is missing", "other", "", "Probable cause: lost"},
		"one write loses two": {"first s1(lost1+lost2) last", "lost1 is missing", "lost1",
			`\(confirmed\) s1 overwrote lost1`, ""},
		"lost removal": {"first gone s1(-gone) s2(lost2)", "gone is still there", "-gone",
			`\(confirmed\) s1 overwrote job-remove_gone`, ""},
		"removal without a race": {"first gone -gone s2(lost2) last", "gone is missing", "gone",
			`\(confirmed\) job-remove_gone wrote list .* without gone`, "cause: lost"},
		"repaired race, then a removal": {"first s1(lost1) lost1 -lost1 last", "lost1 is missing", "lost1",
			`\(confirmed\) job-remove_lost1 wrote list .* without lost1`, "cause: lost"},
		"repaired race, unnamed":  {"first s1(lost1) lost1 -lost1 last", "audit failed", "lost1", "", "cause: lost"},
		"blind overwrite":         {"first s1(lost1) =other", "lost1 is missing", "lost1", "", "cause: lost"},
		"unrecorded overwrite":    {"first s1(lost1) !other last", "lost1 is missing", "lost1", "", "cause: lost"},
		"later writes are steps":  {"first s1(lost1) last", "lost1 is missing", "lost1", `last:.* changes it later`, ""},
		"later write is at fault": {"first s1(lost1) bad last", "audit failed", "-bad", "", "Probable cause: lost"},
		"many later writes": {"first s1(lost1) " + strings.Join(manyJobs, " "), "lost1 is missing", "lost1",
			`\(confirmed\) s1 overwrote lost1`, ""},
	}
	encodings := map[string]func([]string) string{
		"JSON": func(elements []string) string { return `["` + strings.Join(elements, `","`) + `"]` },
		"text": func(elements []string) string { return strings.Join(elements, ",") },
	}
	for name, test := range tests {
		for encoding, encode := range encodings {
			if name == "both races are needed" && encoding == "text" {
				test.expected = "lost update .* s1 overwrote lost1"
			}
			t.Run(name+" in "+encoding, func(t *testing.T) {
				history := &listHistory{eventtest.NewLog(), []string{"initial"}, encode}
				history.runJobs(strings.Fields(test.jobs)...)
				audit, _ := history.readList("audit")
				audit.WritePayload(2, test.message+"\n").ExitProcess(1)
				explainer := passOnReply(newTestExplainer(t, history.log), func(change counterfactual.StreamChange) bool {
					return !slices.ContainsFunc(strings.Fields(test.required), func(word string) bool {
						element, isForbidden := strings.CutPrefix(word, "-")
						return bytes.Contains(change.New, []byte(element)) == isForbidden
					})
				})
				requireStatements(t, explainer, test.expected, test.forbidden)
			})
		}
	}
}

func TestTrialThatRestoresSeveralUpdatesSaysSo(t *testing.T) {
	for raceCount, expected := range map[int]string{1: "other order would have given", 2: "other overwritten changes"} {
		log := eventtest.NewLog()
		for index := range raceCount {
			a, b := inspecttest.AddClient(log, fmt.Sprint("a", index)), inspecttest.AddClient(log, fmt.Sprint("b", index))
			a.ReadKey("used", fmt.Sprint(10+index))
			b.ReadKey("used", fmt.Sprint(10+index))
			b.WriteKey("used", fmt.Sprint(11+index))
			a.WriteKey("used", fmt.Sprint(11+index))
		}
		audit := inspecttest.AddClient(log, "audit")
		audit.ReadKey("used", fmt.Sprint(10+raceCount))
		audit.WritePayload(2, "the total is wrong\n").ExitProcess(1)
		explainer := passOnReply(newTestExplainer(t, log), func(change counterfactual.StreamChange) bool {
			return bytes.Contains(change.New, fmt.Append(nil, 10+2*raceCount))
		})
		requireStatements(t, explainer, "cause: lost update .* Replayed with [a-z ]*"+expected, "")
	}
}

func TestRecurringRaceWithoutEvidenceIsOnlyPossible(t *testing.T) {
	history := &listHistory{eventtest.NewLog(), []string{"initial"}, func(elements []string) string {
		return strings.Join(elements, ",")
	}}
	history.runJobs("s1(lost1)", "s2(lost2)")
	audit, _ := history.readList("audit")
	audit.WritePayload(2, "audit failed\n").ExitProcess(1)
	requireStatements(t, newTestExplainer(t, history.log), "Possible cause: lost update .* This race recurred", "")
}

func TestCopiedValueIsFollowedToItsFirstWriter(t *testing.T) {
	addCopy := func(copied string) func(a, b, c inspecttest.Client) {
		return func(a, b, c inspecttest.Client) {
			c.WriteKey("source", "drained")
			b.ReadKey("source", "drained")
			b.WriteKey("cache", copied)
			a.ReadKey("cache", copied)
			a.WritePayload(2, "the state is "+copied+"\n").ExitProcess(1)
		}
	}
	runStatementTests(t, map[string]statementTest{
		"same value": {addCopy("drained"), "The write of b has the value that it had read from source .*, which c wrote",
			""},
		"other value": {addCopy("unknown"), "b wrote cache", "which c wrote"},
	})
}

func TestLockExpiresWithoutAContender(t *testing.T) {
	addRelease := func(second float64) func(a, b, c script) {
		return func(a, _, _ script) {
			client := a.setSecond(0.1).asRedisClient()
			client.SendCommand("+OK\r\n", "SET", "lock", "token", "NX", "PX", "1000")
			a.setSecond(second)
			client.SendCommand(":0\r\n", "DEL", "lock")
			client.ReadKey("lock", "")
			a.WritePayload(2, "the lock is no longer owned\n").ExitProcess(1)
		}
	}
	runTimedTests(t, map[string]timedTest{
		"after its time to live":  {addRelease(2.1), "a's lock lock .* expired: it had a time to live of 1s", ""},
		"within its time to live": {addRelease(0.5), "", "expired"},
	})
}

func TestAuditOfManyKeysIsExplainedByTheEndOfAKey(t *testing.T) {
	runStatementTests(t, map[string]statementTest{"first of 2,000 keys": {func(a, b, c inspecttest.Client) {
		a.ReadKey("prefixes:acme", "first")
		b.WriteKey("prefixes:acme", "first,second")
		a.WriteKey("prefixes:acme", "first,third")
		c.ReadKey("prefixes:acme", "first,third")
		for index := range 2000 {
			c.ReadKey(fmt.Sprint("prefixes:", index), "first")
		}
		c.WritePayload(2, "second is missing for acme\n").ExitProcess(1)
	}, "cause: lost update .* a overwrote b's prefixes:acme", ""}})
}

func TestCountThatPassesTheLostValueRepairsNothing(t *testing.T) {
	log, formatCount := eventtest.NewLog(), func(count int) string { return fmt.Sprintf(`{"count": %d}`, count) }
	attach, detach := inspecttest.AddClient(log, "attach"), inspecttest.AddClient(log, "detach")
	detach.ReadKey("k", formatCount(110))
	attach.ReadKey("k", formatCount(110))
	attach.WriteKey("k", formatCount(111))
	detach.WriteKey("k", formatCount(109))
	for count := 109; count < 112; count++ {
		later := inspecttest.AddClient(log, fmt.Sprint("later", count))
		later.ReadKey("k", formatCount(count))
		later.WriteKey("k", formatCount(count+1))
	}
	audit := inspecttest.AddClient(log, "audit")
	audit.ReadKey("k", formatCount(112))
	audit.WritePayload(2, "the count is 112, expected 113\n").ExitProcess(1)
	explainer := passOnReply(newTestExplainer(t, log), func(change counterfactual.StreamChange) bool {
		return strings.Contains(string(change.New), "113")
	})
	requireStatements(t, explainer, `cause: lost update \(confirmed\)\s+detach overwrote attach`, "")
}
