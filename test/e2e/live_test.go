package e2e

import (
	"encoding/json"
	"flag"
	"slices"
	"strings"
	"testing"

	"reprise/testbed/driver"
	"reprise/testbed/services"
)

var liveReplayCount = flag.Int("live-replays", 3, "number of live replays in each part of TestLiveReplayRepeatsLostUpdate")

func (f fixture) runRedisCommand(address string, arguments ...string) string {
	f.Helper()
	command := driver.Command{Arguments: append([]string{"redis-cli", "-u", "redis://" + address}, arguments...)}
	return strings.TrimSpace(f.requireSuccess(command).Stdout)
}

// A run that lost an update, and one that did not, are replayed against an empty scratch Redis.
// Its final table is compared with that of the Redis that served the recorded run.
func TestLiveReplayRepeatsLostUpdate(t *testing.T) {
	t.Parallel()
	f := newFixture(t, services.Redis)
	scratchServers, err := services.Start(t.Context(), services.Redis)
	f.requireNoError(err)
	defer func() { f.requireNoError(scratchServers.Stop()) }()
	recorded, scratch := f.servers.GetVariable("REDIS"), scratchServers.GetVariable("REDIS")

	runs := f.recordBothOutcomes(examples[slices.IndexFunc(examples, func(candidate example) bool { return candidate.name == "lost_update_redis" })], 1)
	tables := map[string]string{}
	for name, run := range runs {
		if tables[name] = f.runRedisCommand(recorded, "GET", "vlans:"+name); run.HasFailed != (countTenants(tables[name]) == 1) {
			t.Fatalf("run %s (failed: %t) left the table %s", name, run.HasFailed, tables[name])
		}
	}
	f.stopServers()

	route := "--live=" + recorded + "=" + scratch
	for name, table := range tables {
		f.checkRedisPeer(name, recorded)
		f.checkLiveReplays(name, table, scratch, route)
		f.checkLiveReplays(name, table, scratch, route, "-p", "allocator-a")
		f.checkLiveReplays(name, table, scratch, route, "--no-inferred")

		f.runRedisCommand(scratch, "SET", "vlans:"+name, "{}")
		if replay := f.replayRun(name, route); replay.ExitStatus != 1 || !strings.Contains(replay.Describe(), "from the scratch service") {
			t.Errorf("against a scratch Redis that is not empty: %s", replay.Describe())
		}
		if replay := f.replayRun(name, "--live="+recorded+"="+recorded); replay.ExitStatus != 2 || !strings.Contains(replay.Stderr, "appears in the recording") {
			t.Errorf("with the recorded address as the scratch address: %s", replay.Describe())
		}
	}
}

// checkLiveReplays allows a divergence only with --no-inferred, and logs the rates.
func (f fixture) checkLiveReplays(run, expectedTable, scratch string, flags ...string) {
	f.Helper()
	var reproducedCount, lostCount int
	for range *liveReplayCount {
		f.runRedisCommand(scratch, "FLUSHALL")
		f.runRedisCommand(scratch, "CONFIG", "RESETSTAT")
		replay := f.replayRun(run, flags...)
		table := f.runRedisCommand(scratch, "GET", "vlans:"+run)
		if replay.Report.Status == "reproduced" && table == expectedTable {
			reproducedCount++
		} else if replay.Report.Status != "diverged" || !slices.Contains(flags, "--no-inferred") {
			f.Fatalf("with %v the table is %s, expected %s: %s", flags, table, expectedTable, replay.Describe())
		}
		// The rollout registers itself with one SET, and each allocator writes the table with one.
		if strings.Contains(f.runRedisCommand(scratch, "INFO", "commandstats"), "cmdstat_set:calls=3,") && countTenants(table) == 1 {
			lostCount++
		}
	}
	f.Logf("recorded table %s, flags %v: of %d replays, %d reproduced and %d lost an update", expectedTable, flags[1:], *liveReplayCount, reproducedCount, lostCount)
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
