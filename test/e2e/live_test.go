package e2e

import (
	"encoding/json"
	"flag"
	"maps"
	"slices"
	"strings"
	"testing"

	"reprise/testbed/driver"
	"reprise/testbed/services"
)

var liveReplayCount = flag.Int("live-replays", 5, "number of live replays in each part of TestLiveReplayRepeatsLostUpdate")

func (f fixture) runRedisCommand(address string, arguments ...string) string {
	f.Helper()
	command := driver.Command{Arguments: append([]string{"redis-cli", "-u", "redis://" + address}, arguments...)}
	return strings.TrimSpace(f.requireSuccess(command).Stdout)
}

// A run that lost an update is replayed against an empty scratch Redis, whose final table
// is then compared with that of the Redis that served the recorded run.
func TestLiveReplayRepeatsLostUpdate(t *testing.T) {
	t.Parallel()
	f := newFixture(t, services.Redis)
	scratchServers, err := services.Start(t.Context(), services.Redis)
	f.requireNoError(err)
	defer func() { f.requireNoError(scratchServers.Stop()) }()
	recorded, scratch := f.servers.GetVariable("REDIS"), scratchServers.GetVariable("REDIS")

	runs := f.recordBothOutcomes(examples[slices.IndexFunc(examples, func(candidate example) bool { return candidate.name == "lost_update_redis" })], 1)
	names := slices.Sorted(maps.Keys(runs))
	name := names[slices.IndexFunc(names, func(name string) bool { return runs[name].HasFailed })]
	key, route := "vlans:"+name, "--live="+recorded+"="+scratch
	expectedTable := f.runRedisCommand(recorded, "GET", key)
	if countTenants(expectedTable) != 1 {
		t.Fatalf("the failed run left the table %s, expected one tenant", expectedTable)
	}
	f.stopServers()
	f.checkRedisPeer(name, recorded)

	for _, flags := range [][]string{{}, {"-p", "allocator-a"}, {"--no-inferred"}} {
		var reproducedCount, lostCount int
		for range *liveReplayCount {
			f.runRedisCommand(scratch, "FLUSHALL")
			f.runRedisCommand(scratch, "CONFIG", "RESETSTAT")
			replay := f.replayRun(name, append(flags, route)...)
			table := f.runRedisCommand(scratch, "GET", key)
			if replay.Report.Status == "reproduced" {
				reproducedCount++
			} else if replay.Report.Status != "diverged" || !slices.Contains(flags, "--no-inferred") {
				t.Fatalf("with %v: %s", flags, replay.Describe())
			}
			if replay.Report.Status == "reproduced" && table != expectedTable {
				t.Fatalf("with %v the table is %s, expected %s", flags, table, expectedTable)
			}
			// The rollout registers itself with one SET, and each allocator writes the table with one.
			if strings.Contains(f.runRedisCommand(scratch, "INFO", "commandstats"), "cmdstat_set:calls=3,") && countTenants(table) == 1 {
				lostCount++
			}
		}
		if lostCount < reproducedCount {
			t.Errorf("with %v only %d of %d reproduced replays lost an update", flags, lostCount, reproducedCount)
		}
		t.Logf("with %v, of %d replays: %d reproduced, %d lost an update", flags, *liveReplayCount, reproducedCount, lostCount)
	}

	f.runRedisCommand(scratch, "SET", key, "{}")
	if replay := f.replayRun(name, route); replay.ExitStatus != 1 || !strings.Contains(replay.Describe(), "from the scratch service") {
		t.Errorf("against a scratch Redis that is not empty: %s", replay.Describe())
	}
	if replay := f.replayRun(name, "--live="+recorded+"="+recorded); replay.ExitStatus != 2 || !strings.Contains(replay.Stderr, "appears in the recording") {
		t.Errorf("with the recorded address as the scratch address: %s", replay.Describe())
	}
}

func countTenants(table string) int {
	var vlans map[string]int
	_ = json.Unmarshal([]byte(table), &vlans) // an absent table has no tenants
	return len(vlans)
}

func (f fixture) checkRedisPeer(run, address string) {
	f.Helper()
	type peer struct {
		Peer           string  `json:"peer"`
		Decoder        string  `json:"decoder"`
		ProcessCount   int     `json:"process_count"`
		UndecodedShare float64 `json:"undecoded_share"`
	}
	if actual, expected := queryRows[peer](f, "peers", run), []peer{{address, "redis", 3, 0}}; !slices.Equal(actual, expected) {
		f.Errorf("peers are %+v, expected %+v", actual, expected)
	}
}
