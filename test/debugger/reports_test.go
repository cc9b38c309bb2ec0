package debugger_test

import (
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

func TestPostmortemFindsTheReportedException(t *testing.T) {
	t.Parallel()
	const handler = "import os, traceback\ntry: {}['sw3']\nexcept KeyError: print(traceback.format_exc())\n"
	cluster := testcluster.Start(t)
	for name, script := range map[string]string{
		"buffered":      handler,
		"later-handler": handler + "try: {}['tolerated']\nexcept KeyError: print(flush=True)\n",
		"future": "import concurrent.futures as futures, logging\n" +
			"future = futures.ThreadPoolExecutor().submit(lambda: {}['sw3'])\n" +
			"logging.error('failed', exc_info=future.exception())\n",
		"unittest": "import unittest\nclass Check(unittest.TestCase): test_switch = lambda self: {}['sw3']\n" +
			"unittest.main()\n",
		"hook": "import sys; sys.excepthook = lambda *_: sys.stderr.write('error\\n')\n" +
			"report = open('/dev/null', 'w'); report.write('started'); {}['sw3']\n",
		"child-with-gap": "import subprocess, sys\nsubprocess.run([sys.executable, '-c', " +
			"'import os; os.urandom(10 << 20); print(1); exit(1)']); {}['sw3']\n",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster.RunCommand("record", "--run", name, "--", systemPython, "-E", writeFile(t, t.TempDir(), "job.py", script))
			requireContains(t, runPrompt(t, cluster, name, "postmortem")[0], "raises KeyError: 'sw3'", "at job.py:2")
			if name == "hook" || name == "child-with-gap" {
				requireContains(t, runPrompt(t, cluster, name, "break exception", "continue")[1], "at job.py:2")
			}
		})
	}
}

func TestPrintShowsTheSpecialParametersOfTheScript(t *testing.T) {
	t.Parallel()
	const word = "<$? ${PIPESTATUS[*]} $* $IFS $- $PIPESTATUS_SAVED>"
	const script = "IFS=, PIPESTATUS_SAVED=7; set -u -- a b\nfalse | (exit 2)\necho \"marker" + word + "\"\n"
	cluster := testcluster.Start(t)
	path := writeFile(t, t.TempDir(), "job.sh", script)
	recorded := cluster.RequireSuccess("record", "--run", "shell", "--", "bash", path)
	requireContains(t, recorded, "<2 1,2 a,b , ")
	outputs := runPrompt(t, cluster, "shell", "break payload ^marker", "continue", "print "+word)
	requireContains(t, outputs[2], strings.TrimPrefix(recorded, "marker"))
}

func TestBreakpointMovesByTheVersionOfEachProcess(t *testing.T) {
	t.Parallel()
	cluster, directory := testcluster.Start(t), t.TempDir()
	for _, script := range []string{"vlan = 10\n\n\nprint(vlan)\n", "vlan = 20\nvlan += 1\nvlan *= 2\nprint(vlan)\n"} {
		cluster.RequireSuccess("record", "--run", "versions", "--", systemPython, writeFile(t, directory, "job.py", script))
	}
	outputs := runPrompt(t, cluster, "versions", "break job.py:2", "continue", "continue")
	requireContains(t, outputs[1], "at job.py:4: print(vlan)")
	requireContains(t, outputs[2], "at job.py:2: vlan += 1")
}
