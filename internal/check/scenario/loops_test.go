package scenario

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/check/attempt"
)

func describeLoops(code string) string { return describePolling(code, false) }

func describePolling(code string, isBusy bool) string {
	edit := &Edit{Scenario: attempt.Scenario{Scripts: []attempt.Script{{Name: "job", Input: []byte(code)}}}}
	return edit.DescribeCountedLoop(nil, 128, isBusy)
}

func TestLoopsThatMayCountTheirTriesAreFound(t *testing.T) {
	const endlessLoop = "\nwhile not is_ready():\n    sleep(1)\n"
	for _, code := range []string{
		"for _ in range(int(TIMEOUT / INTERVAL)):\n    if lock():\n        break\n",
		"for _ in range(3000):\n    if lock():\n        return\n",
		"N = 3\nN = N * 100\nfor _ in range(N):\n    if lock():\n        break\n",
		"for delay in DELAYS:\n    if lock():\n        break\n    sleep(delay)\n",
		"for n in itertools.count():\n    if lock() or n > limit:\n        break\n",
		"return any(lock() for _ in range(count))\n",
		"while not lock() and waited < 60:\n    waited += 0.1\n",
		"while not lock():\n    left -= 1\n    if not left:\n        break\n",
		"while left:\n    left = left - 1\n",
		"def give_up(self):\n    self.tries += 1\n    return self.limit <= self.tries\n",
		"while not lock() and len(errors) < limit:\n    errors.append(1)\n",
		"while not lock() and delays:\n    sleep(delays.pop())\n",
		"for i in $(seq $((60 * RATE))); do\nlock && break\ndone\n",
		"for ((i = 0; i < count; i++)); do\n  lock && break\ndone\n",
		"until lock; do\n  n=$((n + 1))\n  [ \"$n\" -ge \"$MAX\" ] && break\ndone\n",
		"until lock; do\n  (( left-- )) || break\ndone\n",
		"for my $n (1..$max) {\n  last if lock();\n}\n",
		"until (lock()) { last if ++$n > $max; }\n",
		"for (let i = 0; i < limit * 2; i++) {\n  if (await lock()) break;\n}\n",
		"while {![lock]} {\n  incr n\n  if {$n > $max} break\n}\n",
		"def acquire(left):\n    if left and not lock():\n        sleep(1)\n        acquire(left - 1)\n",
		"acquire() {\n  lock || retry $1\n}\nretry() {\n  sleep 1\n  [ $1 != 0 ] && acquire $(($1 - 1))\n}\n",
		"def try_once():\n    return lock() or sleep(1)\nfor _ in plan:\n    if try_once():\n        break\n",
		"from tenacity import retry\n",
		"client.acquire(name, retries=count)\n",
	} {
		if describeLoops(code+endlessLoop) == "" {
			t.Errorf("no counted loop was found in:\n%s", code)
		}
	}
	if describeLoops("@retry(stop=stop_after_attempt(count))\ndef lock(): pass\n") == "" {
		t.Error("a loop outside the code of the script counts as endless")
	}
	if describeLoops("while line := input.readline():\n    print(line)\nlibrary.acquire()\n") == "" {
		t.Error("a while loop without a sleep counts as the one that polls")
	}
	if describePolling("for _ in plan:\n    if lock():\n        break\n"+endlessLoop, true) == "" {
		t.Error("a busy loop over a list counts as endless")
	}
}

func TestLoopsWithoutACounterAreEndless(t *testing.T) {
	const endlessLoop = "\nwhile not lock():\n    sleep(1)\n"
	for _, code := range []string{
		"",
		"while time.monotonic() < deadline:\n    delay = min(delay * 2, 5)\n",
		"count = int(get('count'))\ncount += 1\nput('count', count)\n",
		"for attempt in range(3):\n    if send():\n        break\n    sleep(1)\n",
		"TRIES = 5\nfor attempt in range(1, TRIES):\n    if send():\n        break\n",
		"while tries < 3:\n    tries += 1\n",
		"for vlan in range(100, 4095):\n    if str(vlan) not in used:\n        return vlan\n",
		"return [read_reply() for _ in range(int(line[1:]))]\n",
		"run('update pool set used = used + 1 where used < 10 * size')\n",
		"def read_reply():\n    return [read_reply(), read_reply()]\n",
		"if line[0] == '*': return [read_reply() for _ in range(int(line[1:]))]\n",
		"redis-cli incr count\n[ $count -gt $limit ] && exit\n",
		"for row in rows:\n    if row.get('name') == name:\n        return row\n",
		"for host in hosts:\n    send(host)\n    sleep(1)\nsys.exit()\n",
		"for name in a b; do\n  send $name && break\n  sleep 1\ndone\n",
		"# for _ in range(count): if lock(): break\n",
		"count=$(cat counter)\necho $((count + 1)) >counter\n",
	} {
		if description := describeLoops(code + endlessLoop); description != "" {
			t.Errorf("found %s in:\n%s", description, code)
		}
	}
}

func TestInstalledLibraryThatSleepsMayCountItsTries(t *testing.T) {
	const poll = "for _ in range(BUDGET):\n    if lock():\n        break\n    time.sleep(1)\n"
	script := attempt.Script{Name: "job", Input: []byte("while not is_ready():\n    sleep(1)\nmutex.acquire()\n")}
	edit := &Edit{Scenario: attempt.Scenario{Scripts: []attempt.Script{script}}}
	for _, test := range []struct {
		name, content string
		isCounted     bool
	}{
		{"lib/python3.11/site-packages/mutex/core.py", poll, true},
		{"node_modules/mutex/index.js", "setTimeout(tryAgain, 10)", true},
		{"lib/python3.11/site-packages/mutex/version.py", "VERSION = 1", false},
		{"lib/python3.11/site-packages/redis/lock.py", poll, false},
		{"lib/python3.11/subprocess.py", poll, false},
	} {
		path := filepath.Join(t.TempDir(), test.name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(test.content), 0o600); err != nil {
			t.Fatal(err)
		}
		if text := edit.DescribeCountedLoop([]string{path}, 128, false); strings.Contains(text, path) != test.isCounted {
			t.Errorf("%s: the description is %q, expected isCounted = %v", test.name, text, test.isCounted)
		}
	}
}

func FuzzDescribeCountedLoop(f *testing.F) {
	f.Add("for i in $(seq 1 $n); do\nn=$((n + 1)); [ $n -gt 3 ] && break\ndone")
	f.Fuzz(func(t *testing.T, code string) {
		if describeLoops(code+"\n") == "" && !getLoopPatterns().whileHeader.MatchString(code) &&
			!getLoopPatterns().libraryLock.MatchString(code) {
			t.Errorf("%q has no loop, and counts as endless", code)
		}
	})
}
