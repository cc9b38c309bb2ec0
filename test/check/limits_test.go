package check_test

import (
	"strings"
	"testing"
	"time"

	"reprise/internal/check"
)

func TestVerdictsAtTheLimitsOfTheSearch(t *testing.T) {
	t.Parallel()
	for name, tested := range map[string]bug{
		"loop_bound": newRedisBug(map[string]string{stillFails: "lock_with_300_tries", inconclusive: "lock_with_50000_tries"}),
		"postgres_setting": newSQLBug(postgresService, "postgres", postgresClient, map[string]string{
			fixed: "minute_lock_timeout", stillFails: "ignored_lock_timeout", inconclusive: "ignored_computed_timeout",
		}),
		"mysql_setting": newSQLBug(mariadbService, "mysql", mariadbClient, map[string]string{stillFails: "ignored_innodb_timeout"}),
		"thread_variable": {
			commands: []string{"python3 variable_update.py"}, assertion: `grep -qx 7 "$REPRISE_ROOT$PWD/counter"`,
			variants: map[string]string{inconclusive: "no_sleep"},
		},
		"slow_service": {
			service:  service{serve: `exec /usr/bin/python3 "$1/slow_server.py" $0`, probe: connectProbe},
			commands: []string{"python3 slow_update.py", "python3 slow_update.py"},
			setup:    "echo store 0 | nc -N 127.0.0.1 $PORT", assertion: "echo fetch | nc -N 127.0.0.1 $PORT | grep -qx 2",
			variants: map[string]string{fixed: "echoed_commit", stillFails: "verified_commit"},
		},
	} {
		t.Run(name, tested.checkVariants)
	}
}

func TestScopeExcludesWhatNoAttemptCanShow(t *testing.T) {
	t.Parallel()
	for expected, tested := range map[string]bug{
		"races inside":                       newClaimBug("http"),
		"races between threads on variables": newPoolBug("threads"),
		"loops that end after more than":     newRedisBug(map[string]string{fixed: "lock"}),
	} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, tested.service)
			run := tested.recordFailure(t, f)
			result := f.requireVerdict(t, fixed, tested.listArguments(t, f, run, tested.variants[fixed])...)
			requireContains(t, result.Scope, "Not covered: "+expected)
		})
	}
}

func newDeviceBug(variants map[string]string) bug {
	return bug{
		service: newInventoryService("line"), commands: []string{"perl device_update.pl", "perl device_update.pl"},
		setup: `printf 'give\nstore 0\n' | nc -N 127.0.0.1 $PORT`, assertion: "echo fetch | nc -N 127.0.0.1 $PORT | grep -qx 2",
		variants: variants,
	}
}

func newDeploymentBug(variants map[string]string) bug {
	return bug{
		service:  service{serve: `exec /usr/bin/python3 "$1/deployment_server.py" $0`, probe: connectProbe},
		commands: []string{"python3 deployment_client.py a", "python3 deployment_client.py b"},
		setup:    "curl -s 127.0.0.1:$PORT/reset", assertion: "curl -s 127.0.0.1:$PORT/health | grep -qx True", variants: variants,
	}
}

// No attempt fails with these edits, although the first two are false fixes.
func TestEditBeyondTheSearchIsInconclusive(t *testing.T) {
	t.Parallel()
	threads := newPoolBug("threads")
	threads.variants, threads.assumption = map[string]string{inconclusive: "lazy_lock"}, ""
	for assumption, tested := range map[string]bug{
		"thread-safety":      threads,
		"no-lock-expiry":     newDeviceBug(map[string]string{inconclusive: "polled_long_lease"}),
		"independent-writes": newDeploymentBug(map[string]string{inconclusive: "compare"}),
	} {
		t.Run(assumption, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, tested.service)
			arguments := tested.listArguments(t, f, tested.recordFailure(t, f), tested.variants[inconclusive])
			requireContains(t, f.requireVerdict(t, inconclusive, arguments...).Scope, "--assume "+assumption)
		})
	}
}

// The times that this test logs are those of the table in docs/check.md.
func TestScriptsOfTenRequests(t *testing.T) {
	t.Parallel()
	compared := newDeploymentBug(map[string]string{fixed: "compare", stillFails: "reread"})
	locked := newDeploymentBug(map[string]string{fixed: "lock", stillFails: "late_lock"})
	compared.assumption, locked.assumption = "independent-writes", "no-lock-expiry"
	bugs := map[string]bug{"http": compared, "http_lock": locked}
	if *runsAllVariants {
		statements := newSQLBug(postgresService, "postgres ten", postgresClient, map[string]string{fixed: "for_update", stillFails: "transaction"})
		locked.maxPause = check.DefaultMaxPause
		bugs["postgres"], bugs["http_lock"] = statements, locked
	}
	for name, tested := range bugs {
		t.Run(name, tested.checkVariants)
	}
}

// The audit prints no value, and the protocol is not decoded, so `why` cannot tell which of the earlier runs matter.
func TestRacingScriptsAreSelectedAmongEarlierRuns(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newInventoryService("line"))
	const setup = `printf 'try\ndrop\nstore 0\n' | nc -N 127.0.0.1 $PORT`
	run := strings.TrimSpace(f.runShell(t, f.recordedPort, `
		record_update() { reprise record --required --run $1 --name update -- perl device_update.pl; }
		for run in audit-{1..20}; do
			{ `+setup+`; record_update $run-earlier; `+setup+`; record_update $run-a & record_update $run-b; wait; } >/dev/null
			reprise record --required --run $run --name audit -- sh -c 'echo fetch | nc -N 127.0.0.1 $PORT | grep -qx 2' || break
		done; echo $run`))
	arguments := []string{"check", run, f.listRoutes(t, run)[0], "--source", f.writeVariant(t, run+"-a", "blocking_lock")}
	arguments = append(arguments, "--assume=no-lock-expiry", "--setup")
	if result := f.requireVerdict(t, fixed, append(arguments, setup)...); len(result.Scripts) != 3 {
		t.Errorf("the scripts are %q, expected the two updates that overlapped and the audit", result.Scripts)
	}
	f.requireVerdict(t, inconclusive, append(arguments, strings.Replace(setup, "store 0", "store 7", 1))...)
}

func TestFailuresThatNoRequestShows(t *testing.T) {
	t.Parallel()
	newPausedBug := func(variants string) bug {
		paused := newDeviceBug(map[string]string{stillFails: variants})
		paused.maxPause = 4500 * time.Millisecond
		return paused
	}
	configured := newSQLBug(postgresService, "postgres", postgresClient, map[string]string{stillFails: "ignored_default_timeout"})
	configured.service.serve += " -c lock_timeout=1h"
	bugs := map[string]bug{
		"handler": newPausedBug("racing_handler"), "postgres_timeout": configured,
	}
	if *runsAllVariants {
		bugs["lease"] = newPausedBug("polled_lease blocking_lease")
		bugs["mysql_timeout"] = newSQLBug(mariadbService, "mysql", mariadbClient, configured.variants)
	}
	for name, tested := range bugs {
		t.Run(name, tested.checkVariants)
	}
}
