package check_test

import (
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

// This is the recipe for CI: an export file and a checkout, with no cluster and no service.
func TestExportIsCheckedAgainstACheckoutWithNoSetup(t *testing.T) {
	t.Parallel()
	f := newFixture(t, redisService)
	f.runShell(t, f.recordedPort, `printf 'rpush queue x y\nconfig set requirepass secret\n' | redis-cli -p $PORT`)
	run := f.runShell(t, f.recordedPort, `export REDISCLI_AUTH=secret; for run in audit-{1..20}; do
		{ redis-cli -p $PORT set count 3
		for name in a b; do reprise record --required --run $run --name $name -- python3 checkout_update.py & done
		wait; } >/dev/null
		reprise record --required --run $run --name audit -- sh cli_update.sh 5 2>/dev/null || break
	done; printf %s $run`)
	f.RequireSuccess("export", run, "-o", filepath.Join(f.directory, "incident.reprise"))
	f.Cluster = testcluster.New(t)
	f.runShell(t, "", `git init -q checkout; mkdir -p checkout/jobs checkout/build
		mv checkout_update.py cli_update.sh checkout/jobs
		cd checkout; echo build >.gitignore; cp jobs/* build; echo 'for _ in range(50000): pass' >jobs/unrelated.py
		sed -i 's/^update_count()$/import fleet_lock\nwith fleet_lock.hold(client):\n    update_count()/' \
			jobs/checkout_update.py
		mv ../fleet_lock.py jobs`)

	parallel := f.requireVerdict(t, fixed, "check", "incident.reprise", "--source", "checkout", "--jobs=3")
	requireContains(t, strings.Join(parallel.Notes, " "),
		"=checkout/jobs.", "private redis server", "1 key, which started empty", ": queue.")
	serial := f.requireVerdict(t, fixed, "check", "incident.reprise", "--source", "checkout", "--jobs=1")
	if serial.Scope != parallel.Scope {
		t.Errorf("one job yields %q, and three yield %q", serial.Scope, parallel.Scope)
	}
	f.runShell(t, "", `sed -i 's/nx=True/nx=True, ex=60/' checkout/jobs/fleet_lock.py`)
	result := f.requireVerdict(t, stillFails, "check", "incident.reprise", "--source", "checkout")
	requireContains(t, f.RequireSuccess("why", result.FailingRun), "audit failed: the count is 4")
}

func TestPrivatePostgresServersGetTheSchemaFromSetup(t *testing.T) {
	t.Parallel()
	tested := newSQLBug(postgresService, "postgres", postgresClient, nil)
	f := newFixture(t, tested.service)
	run := tested.recordFailure(t, f)
	if result := f.RunCommand("check", run); result.ExitStatus != 2 {
		t.Errorf("without --setup: %+v, expected the status 2", result)
	} else {
		requireContains(t, result.Stderr, "does not have the schema", "pool", "$REPRISE_POSTGRES")
	}
	for variant, verdict := range map[string]string{"for_update": fixed, "transaction": stillFails} {
		f.requireVerdict(t, verdict, "check", run, "--source", f.writeVariant(t, run, variant), "--jobs=2",
			"--setup", `psql "$REPRISE_POSTGRES" -c "`+poolSchema+`"`,
			"--assert", `psql "$REPRISE_POSTGRES" -Atc 'select used from pool' | grep -qx 2`)
	}
}

func TestPrivateServersReachNoRealServiceOrFile(t *testing.T) {
	t.Parallel()
	t.Run("redis", func(t *testing.T) {
		f := newFixture(t, redisService)
		f.runShell(t, f.recordedPort, `redis-cli -p $PORT set config monday
			reprise record --required --run job -- sh -c \
				"redis-cli -p $PORT get config; redis-cli -p $PORT migrate 127.0.0.1 `+f.scratchPort+` config 0 5000 copy replace"
			redis-cli -p `+f.scratchPort+` set config tuesday`)
		f.requireVerdict(t, inconclusive, "explore", "job")
		requireContains(t, f.runShell(t, f.scratchPort, "redis-cli -p $PORT get config"), "tuesday")
	})
	t.Run("postgres", func(t *testing.T) {
		f := newFixture(t, postgresService)
		f.runShell(t, f.recordedPort, `mkdir -m 777 exports
			reprise record --required --run job -- `+postgresClient+` "COPY (SELECT 'recorded') TO '$PWD/exports/rows'"
			echo newer >exports/rows`)
		f.requireVerdict(t, inconclusive, "explore", "job", "--setup", "true")
		requireContains(t, f.runShell(t, "", "cat exports/rows"), "newer")
	})
}

func TestAssertionFollowsAnAbsoluteLinkToTheFilesOfTheAttempt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, service{})
	f.runShell(t, "", `mkdir -p releases/1 releases/2; echo 0 >releases/1/count
		for link in current alias; do ln -s "$PWD/releases/1" $link; done; ln -s "$PWD/releases/2" next
		mkdir alternatives; ln -s "$PWD/releases/1" alternatives/app; ln -s "$PWD/alternatives/app" chain
		for name in a b; do
			reprise record --required --run job --name $name -- sh -c \
				'count=$(cat current/count); echo $((count + 1)) >current/$$; mv current/$$ current/count'
		done`)
	for _, link := range []string{"current", "alias", "chain"} {
		f.requireVerdict(t, "failure_found", "explore", "job", "--concurrent", "*", "--assert",
			`cd "$REPRISE_ROOT$PWD"; grep -qx 2 `+link+`/count && [ "$(readlink next)" = "$OLDPWD/releases/2" ]`)
	}
}
