package check_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"reprise/internal/check/isolation"
)

func TestWorkerThatASignalStoppedDoesNotHang(t *testing.T) {
	t.Parallel()
	const idle = `exec perl -e '$SIG{TERM} = sub { exit 0 }; system "redis-cli -p $ENV{PORT} rpush done 1";
		select undef, undef, undef, undef'`
	const wait = "redis-cli -p $PORT blpop done 0\n"
	for name, hasAudit := range map[string]bool{"with_audit": true, "with_assertion": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, script, assertion := newFixture(t, redisService), atomicIncrement+wait, countIsTwo
			if hasAudit { // the recorded audit fails for the initial count, and that of an attempt for the race
				script, assertion = script+"redis-cli -p $PORT get count | grep -qx 2\n", "true"
			}
			f.writeFiles(t, map[string]string{"worker.sh": racingIncrement + idle, "submit.sh": script})
			f.runShell(t, f.recordedPort, `redis-cli -p $PORT set count 7; export REPRISE_RUN=job
				reprise record --required --name worker -- sh worker.sh &
				reprise record --required --name submit -- sh submit.sh || true
				kill $!; wait`)
			f.requireEditVerdict(t, fixed, "worker.sh", atomicIncrement+idle,
				"check", "job", "--setup=true", "--assert", assertion)
		})
	}
}

func TestFalseFixOfWorkersThatStartBeforeTheirJobsStillFails(t *testing.T) {
	t.Parallel()
	const worker = `import os, signal, sys, time, redis
client = redis.Redis(port=int(os.environ["PORT"]))
signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
print("ready", flush=True)
while not client.lpop("jobs"):
    time.sleep(0.1)
client.set("count", int(client.get("count") or 0) + 1)
print("done", flush=True)
signal.pause()
`
	f := newFixture(t, redisService)
	f.writeFiles(t, map[string]string{"worker.py": worker})
	f.runShell(t, f.recordedPort, `export REPRISE_RUN=job; : >output
		wait_for_lines() { until [ $(wc -l <output) = $1 ]; do sleep 0.05; done; }
		for name in a b; do reprise record --required --name $name -- python3 worker.py >>output & done
		wait_for_lines 2; reprise record --required --name submit -- redis-cli -p $PORT rpush jobs a b
		wait_for_lines 4; kill $(jobs -p); wait`)
	f.requireEditVerdict(t, stillFails, "worker.py", worker+"# a comment\n", "check", "job", "--assert", countIsTwo)
}

func TestBoundAddressIsALock(t *testing.T) {
	t.Parallel()
	const update = `import os, socket, time, redis
client, lock = redis.Redis(port=int(os.environ["PORT"])), socket.socket(socket.AF_UNIX)
%s
count = int(client.get("count") or 0)
%s
client.set("count", count + 1)
`
	const acquisition = `while True:
    try:
        lock.bind("\0count")
        break
    except OSError:
        time.sleep(0.1)`
	f := newFixture(t, redisService)
	f.writeFiles(t, map[string]string{"job.py": fmt.Sprintf(update, "", "")})
	arguments := f.recordSerially(t, "python3 job.py", countIsTwo)
	f.requireEditVerdict(t, fixed, "job.py", fmt.Sprintf(update, acquisition, ""), arguments...)
	result := f.requireEditVerdict(t, stillFails, "job.py", fmt.Sprintf(update, acquisition, "lock.close()"), arguments...)
	requireContains(t, result.Scope, "--assert")
}

func TestRenameWithinOneMountOfTheMachineIsAtomic(t *testing.T) {
	t.Parallel()
	f, stagingDirectory := newFixture(t, service{}), "/var/tmp"
	if strings.HasPrefix(f.directory, "/var/") {
		stagingDirectory = "/tmp"
	}
	requireNoError(t, os.Mkdir(f.directory+"/incoming", 0o755))
	f.writeFiles(t, map[string]string{"hosts": "end\n", "incoming/job": "1\n",
		"a.sh": "cat hosts; echo end >hosts\n", "b.sh": "grep -qx end hosts\n"})
	arguments := f.recordSerially(t, "sh $name.sh", "true")
	const replacement = "set -e; staged=$(mktemp -p %s); echo end >$staged; mv $staged hosts\n"
	f.requireEditVerdict(t, fixed, "a.sh", fmt.Sprintf(replacement, ".")+
		`python3 -c 'import os; os.rename("incoming", "processed")'; grep 1 processed/job; [ ! -e incoming ]`, arguments...)
	f.requireEditVerdict(t, stillFails, "a.sh", fmt.Sprintf(replacement, "/dev/shm"), arguments...)
	verdict := map[bool]string{true: fixed, false: stillFails}[isolation.HaveSameMount(stagingDirectory+"/a", f.directory)]
	f.requireEditVerdict(t, verdict, "a.sh", fmt.Sprintf(replacement, stagingDirectory), arguments...)
}

func TestFailingAttemptIsNoEvidenceAboutProduction(t *testing.T) {
	t.Parallel()
	f := newFixture(t, redisService)
	f.writeFiles(t, map[string]string{"job.sh": racingIncrement})
	arguments := f.recordSerially(t, "sh job.sh", "true")
	run := f.requireVerdict(t, "failure_found", "explore", "job", arguments[2], "--assert", countIsTwo).FailingRun
	requireContains(t, f.RequireSuccess("history", run, "--key", "count"), "SET count")
	f.RequireSuccess("mark", "--failed", run)
	for _, query := range [][]string{{"history", "--key=count", "--since=1h"}, {"races", "--since=1h"}, {"failures"}} {
		if output := f.RunCommand(append(query, "--json")...).Stdout; strings.Contains(output, run) {
			t.Errorf("%q lists the attempt %s: %s", query, run, output)
		}
	}
}
