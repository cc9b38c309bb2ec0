package check_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func (f *fixture) writeFiles(t *testing.T, contents map[string]string) {
	t.Helper()
	for name, content := range contents {
		path := filepath.Join(f.directory, name)
		requireNoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	}
}

// recordSerially records command as the scripts a and b of the run job, and returns the arguments with which check
// lets them overlap.
func (f *fixture) recordSerially(t *testing.T, command, assertion string) []string {
	t.Helper()
	f.runShell(t, f.recordedPort,
		"for name in a b; do reprise record --required --run job --name $name -- "+command+"; done")
	return []string{"check", "job", "--concurrent=[ab]", "--assert", assertion}
}

// requireEditVerdict checks content as the new text of the recorded file name.
func (f *fixture) requireEditVerdict(t *testing.T, expected, name, content string, arguments ...string) report {
	t.Helper()
	f.writeFiles(t, map[string]string{"edited": content})
	source := "--source=" + filepath.Join(f.directory, name) + "=edited"
	return f.requireVerdict(t, expected, append(slices.Clone(arguments), source)...)
}

const (
	racingIncrement = "redis-cli -p $PORT set count $(($(redis-cli -p $PORT get count) + 1))\n"
	atomicIncrement = "redis-cli -p $PORT incr count\n"
	countIsTwo      = `redis-cli -s "$REPRISE_REDIS" get count | grep -qx 2`
)

func TestStateOfTheScriptsIsNoEdit(t *testing.T) {
	t.Parallel()
	const notification = "grep -q sent jobs/state || { " + atomicIncrement + "echo sent >jobs/state; }\n"
	f := newFixture(t, redisService)
	f.writeFiles(t, map[string]string{"jobs/notify.sh": "grep -q . jobs/queue || exit 0\n" + notification,
		"jobs/state": "", "jobs/queue": "link down"})
	arguments := append(f.recordSerially(t, "sh jobs/notify.sh", "! "+countIsTwo), "--source=jobs")
	f.runShell(t, "", "echo '# a comment' >>jobs/notify.sh")
	result := f.requireVerdict(t, stillFails, arguments...)
	requireContains(t, strings.Join(result.Notes, " "), "did not replace", "jobs/state")
	if expected := []string{filepath.Join(f.directory, "jobs/notify.sh")}; !slices.Equal(result.EditedFiles, expected) {
		t.Errorf("the edited files are %q, expected %q", result.EditedFiles, expected)
	}
	f.runShell(t, "", "sed -i '1i exec 9>jobs/lock; flock 9' jobs/notify.sh")
	f.requireVerdict(t, fixed, arguments...)
	f.runShell(t, "", ": >jobs/queue") // as by another program
	requireContains(t, f.requireVerdict(t, inconclusive, arguments...).Scope, "did not reach", "jobs/queue")
}

func TestFilesThatTheRecordedRunLeftDoNotPassAnEdit(t *testing.T) {
	t.Parallel()
	const report = "echo sent >created; echo sent >>appended; echo sent >new; mv new replaced\n"
	f := newFixture(t, redisService)
	f.writeFiles(t, map[string]string{"notify.sh": racingIncrement + report, "appended": "start\n"})
	arguments := f.recordSerially(t, "sh notify.sh", `! redis-cli -s "$REPRISE_REDIS" get count | grep -qx 1`)
	for name, verdict := range map[string]string{"created": stillFails, "appended": stillFails, "replaced": inconclusive} {
		edit := "grep -qs sent " + name + " && exit\n" + racingIncrement + report
		f.requireEditVerdict(t, verdict, "notify.sh", edit, arguments...)
	}
}

func TestModuleThatTheCheckoutLacksIsADoubt(t *testing.T) {
	t.Parallel()
	const job = ". ./jobs/library.sh\n"
	f := newFixture(t, redisService)
	f.writeFiles(t, map[string]string{"jobs/job.sh": job + racingIncrement, "jobs/library.sh": "set -e\n",
		"kept/job.sh": job + atomicIncrement, "dropped/job.sh": atomicIncrement})
	arguments := f.recordSerially(t, "sh jobs/job.sh", countIsTwo)
	requireContains(t, f.requireVerdict(t, inconclusive, append(arguments, "--source=kept")...).Scope, "library.sh")
	f.requireVerdict(t, fixed, append(arguments, "--source=dropped")...)
}

func TestWaiterIsExcusedOnlyIfItLeavesNoDamage(t *testing.T) {
	t.Parallel()
	const start = "redis-cli -p $PORT incr started\n"
	const locked = `for try in 1 2 3 4; do [ $try = 4 ] && redis-cli -p $PORT get owner && exit 1
		[ "$(redis-cli -p $PORT set lock 1 nx)" ] && break; sleep 2; done
		` + racingIncrement + "redis-cli -p $PORT del lock\n"
	const assertion = `[ "$(redis-cli -s "$REPRISE_REDIS" mget started count | uniq | wc -l)" = 1 ]`
	f := newFixture(t, redisService)
	f.writeFiles(t, map[string]string{"job.sh": start + racingIncrement})
	arguments := f.recordSerially(t, "sh job.sh", assertion)
	requireContains(t, f.requireEditVerdict(t, stillFails, "job.sh", start+locked, arguments...).Scope, "--assert")
	requireContains(t, f.requireEditVerdict(t, fixed, "job.sh", locked+start, arguments...).Scope, "Not counted: ")
}

func TestRepeatedReadIsNoWaitForALock(t *testing.T) {
	t.Parallel()
	const comparison = `[ "$(redis-cli -p $PORT mget near far | uniq | wc -l)" = 1 ]`
	f := newFixture(t, redisService)
	f.writeFiles(t, map[string]string{
		"a.sh": "redis-cli -p $PORT set near 1; redis-cli -p $PORT set far 1\n", "b.sh": comparison + "\n",
	})
	arguments := append(f.recordSerially(t, "sh $name.sh", "true"), "--setup=true")
	f.requireEditVerdict(t, stillFails, "b.sh", comparison+" || { sleep 2; "+comparison+"; }\n", arguments...)
	f.writeFiles(t, map[string]string{"locked.sh": "exec 9>lock; flock 9\nredis-cli -p $PORT set near 1\n" +
		"redis-cli -p $PORT set far 1\n"})
	f.requireEditVerdict(t, stillFails, "b.sh", "exec 9>lock; flock -w 5 9\n"+comparison+"\n",
		append(arguments, "--source="+filepath.Join(f.directory, "a.sh")+"=locked.sh")...)
}

const faultingServer = `import http.server, sys
tickets, faults = [], {}
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        path, _, query = self.path.partition("?")
        fault = faults.pop(path, "")
        if path == "/reset":
            tickets[:] = ["old"]
            faults.update(word.split("=") for word in query.split())
        elif (self.command, path) == ("POST", "/tickets"):
            tickets.append("new")
        if fault == "timeout":
            return self.rfile.read()
        body = " ".join(tickets).encode()
        self.send_response(int(fault or 200))
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)
    do_POST = do_GET
http.server.ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), Handler).serve_forever()
`

// recordFaults records script with faults, each as PATH=STATUS or PATH=timeout. It returns the arguments of check.
func recordFaults(t *testing.T, script, assertion string, faults ...string) (*fixture, []string) {
	t.Helper()
	f := newFixture(t, service{serve: "exec /usr/bin/python3 -c '" + faultingServer + "' $0", probe: connectProbe})
	f.writeFiles(t, map[string]string{"job.sh": script})
	for _, fault := range faults {
		f.runShell(t, f.recordedPort, "curl -s 127.0.0.1:$PORT/reset?"+fault)
	}
	f.runShell(t, f.recordedPort, "reprise record --required --run job -- sh job.sh")
	return f, append(f.listRoutes(t, "job"), "--assume=atomic-requests", "--setup=curl -s 127.0.0.1:$PORT/reset",
		"--assert=curl -s 127.0.0.1:$PORT/tickets | "+assertion)
}

func TestEachRecordedFaultKeepsItsSymptom(t *testing.T) {
	t.Parallel()
	const post = "curl -fsm 5 -X POST 127.0.0.1:$PORT"
	const job = post + "/metrics; " + post + "/tickets"
	f, flags := recordFaults(t, job+" || "+post+"/tickets\n", "grep -qv 'new new'", "/metrics=503", "/tickets=timeout")
	f.requireEditVerdict(t, stillFails, "job.sh", job+"; [ $? != 28 ] || "+post+"/tickets\n",
		append([]string{"check", "job"}, flags...)...)
}

func TestFaultFollowsAWriteThatTheEditHasMoved(t *testing.T) {
	t.Parallel()
	const job = `import os, socket
def send(*commands, timeout=60):
    with socket.create_connection(("127.0.0.1", int(os.environ["PORT"])), timeout) as connection:
        for words in map(str.split, commands):
            text = "".join(f"${len(word)}\r\n{word}\r\n" for word in words)
            connection.sendall(f"*{len(words)}\r\n{text}".encode())
            connection.recv(99)
def retry(*commands):
    try:
        send(*commands, timeout=1)
    except TimeoutError:
        send("client unpause")
        send(*commands)
`
	const assertion = `[ "$(redis-cli -s "$REPRISE_REDIS" mget count total | grep . | sort -n | tail -1)" = 1 ]`
	f := newFixture(t, redisService)
	f.writeFiles(t, map[string]string{"job.py": job + `retry("incr count")`})
	f.runShell(t, f.recordedPort, `redis-cli -p $PORT client pause 600000 write
		reprise record --required --run job -- python3 job.py`)
	arguments := []string{"check", "job", "--setup=true", "--assert", assertion}
	f.requireEditVerdict(t, stillFails, "job.py", job+`retry("set count 1", "incrby total 1")`, arguments...)
	f.requireEditVerdict(t, stillFails, "job.py", job+`retry("multi", "incr count", "exec")`, arguments...)
	f.requireEditVerdict(t, fixed, "job.py", job+`retry("set count 1"); send("set status done")`, arguments...)
}

func TestTimeoutOfAnEditedReadStaysAtThatRead(t *testing.T) {
	t.Parallel()
	const read, edited = "curl -sm 5 127.0.0.1:$PORT/tickets", "curl -sm 5 -H 'Pragma: no-cache' 127.0.0.1:$PORT/tickets"
	const write = " | grep -q old || curl -sm 5 -X POST 127.0.0.1:$PORT/tickets\n"
	const report = "curl -sm 5 -X POST 127.0.0.1:$PORT/report"
	f, flags := recordFaults(t, read+write+report+"\n", "grep -qx old", "/tickets=timeout")
	arguments := append([]string{"check", "job"}, flags...)
	f.requireEditVerdict(t, stillFails, "job.sh", edited+write+report+" || true\n", arguments...)
	f.requireEditVerdict(t, fixed, "job.sh", "{ "+edited+" || "+edited+"; }"+write+report+"\n", arguments...)
	requireContains(t, f.requireEditVerdict(t, inconclusive, "job.sh", "exit 0\n", arguments...).Scope, "never met")
}
