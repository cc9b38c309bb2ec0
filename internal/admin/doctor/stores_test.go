package doctor

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise/internal/fleet/config"
	"reprise/internal/storage/quorum"
)

func TestFindingsNameTheNodeThatDiffers(t *testing.T) {
	newGroup := func(name string) config.Group {
		return config.Group{Name: name, Stores: []config.Member{{Name: name + "1"}, {Name: name + "2"}, {Name: name + "3"}}}
	}
	const days = 24 * time.Hour
	for expected, change := range map[string]func(*config.Config, []storeProbe) []storeProbe{
		"": func(_ *config.Config, answers []storeProbe) []storeProbe { return answers },
		"failed the clock of a2 is 120h0m0s ahead": func(_ *config.Config, answers []storeProbe) []storeProbe {
			answers[1].clockOffset = 5 * days
			return answers
		},
		"failed the clock of a1 is 1h0m0s behind": func(_ *config.Config, answers []storeProbe) []storeProbe {
			answers[0].clockOffset = -time.Hour
			return answers[:2]
		},
		"failed the clock of this host is 24h0m0s ahead": func(_ *config.Config, answers []storeProbe) []storeProbe {
			answers[0].clockOffset, answers[1].clockOffset, answers[2].clockOffset = -days, -days, -days
			return answers
		},
		"failed a3 has store.retention 1s": func(_ *config.Config, answers []storeProbe) []storeProbe {
			answers[2].status.Retention = time.Second
			return answers
		},
		"warning reprise.toml has store.retention 1h0m0s": func(configuration *config.Config, answers []storeProbe) []storeProbe {
			configuration.Store.Retention.Duration = time.Hour
			return answers
		},
		"warning reprise.toml is stale: it lacks group b": func(configuration *config.Config, answers []storeProbe) []storeProbe {
			configuration.Groups = configuration.Groups[:1]
			return answers
		},
		"warning a1 started with a stale file: it lacks group b": func(_ *config.Config, answers []storeProbe) []storeProbe {
			answers[0].status.ConfiguredGroups = answers[0].status.ConfiguredGroups[:1]
			return answers
		},
		"failed the file of a2 lists group c": func(_ *config.Config, answers []storeProbe) []storeProbe {
			answers[1].status.ConfiguredGroups = quorum.ConvertGroups([]config.Group{newGroup("c"), newGroup("b"), newGroup("a")})
			return answers
		},
	} {
		configuration := &config.Config{Groups: []config.Group{newGroup("a"), newGroup("b")}}
		configuration.Store.Retention.Duration = 3 * days
		groups := quorum.ConvertGroups(configuration.Groups)
		var answers []storeProbe
		for _, endpoint := range groups[0].Stores {
			answer := storeProbe{Endpoint: endpoint, status: quorum.Status{Retention: 3 * days}}
			answer.status.SavedGroups.Groups, answer.status.ConfiguredGroups = groups, groups
			answers = append(answers, answer)
		}
		answers = change(configuration, answers)
		var actual []string
		for _, finding := range slices.Concat(checkGroupLists(configuration, groups, answers), checkClocks(answers), checkRetention(configuration, answers)) {
			if finding.Status != StatusOK {
				actual = append(actual, finding.Status+" "+finding.Detail)
			}
		}
		if len(actual) != min(len(expected), 1) || !strings.HasPrefix(strings.Join(actual, ""), expected) {
			t.Errorf("findings are %q, expected %q", actual, expected)
		}
	}
}

func TestStoresThatHaveNotReachedEachOtherAreNoQuorum(t *testing.T) {
	probes := make([]storeProbe, config.GroupSize)
	for index := range probes {
		probes[index].status.IsWritable, probes[index].status.View.Own = true, uint64(index+1)
	}
	// The first store has moved, and the others know its previous incarnation 9.
	probes[0].status.View.Peers, probes[1].status.View.Peers, probes[2].status.View.Peers = [2]uint64{2, 3}, [2]uint64{9, 3}, [2]uint64{9, 2}
	for _, expected := range []string{StatusWarning, StatusFailed} {
		if findings := checkGroup("group", probes); findings[len(findings)-1].Status != expected {
			t.Errorf("findings are %+v, expected the status %s for the quorum", findings, expected)
		}
		probes[1].err = errors.New("connection refused")
	}
}

func TestLostRunsAreNamed(t *testing.T) {
	findings := checkRestoredDisks([]storeProbe{{}, {status: quorum.Status{LostRunCount: 12, LostRunNames: []string{"nightly"}}}})
	if len(findings) != 1 || !strings.Contains(findings[0].Detail, "12 runs") || !strings.Contains(findings[0].Detail, "nightly") {
		t.Errorf("the findings are %+v, expected one with the count and the name", findings)
	}
}

func TestStoresWithDifferentFailureRulesAreNamed(t *testing.T) {
	withRule := config.Store{FailureRules: []config.FailureRule{{Output: "^FATAL"}}}
	probes := make([]storeProbe, 4)
	for index, hash := range []string{withRule.HashFailureRules(), "", withRule.HashFailureRules()} {
		probes[index].Name, probes[index].status.FailureRulesHash = "abc"[index:][:1], hash
	}
	if findings := checkFailureRules(probes); len(findings) != 0 {
		t.Errorf("findings are %+v, expected none for equal rules and an earlier release", findings)
	}
	probes[3].Name, probes[3].status.FailureRulesHash = "d", new(config.Store).HashFailureRules()
	if findings := checkFailureRules(probes); len(findings) != 1 || !strings.Contains(findings[0].Detail, "a, c and d") {
		t.Errorf("findings are %+v, expected one that names a, c and d", findings)
	}
}
