package message

import (
	"strings"
	"testing"

	"reprise/internal/debug/inspect"
)

// parseOutput takes a line that starts with "out|" for standard output, and one that starts with "&" for a part of the
// previous write.
func parseOutput(text string) (lines []inspect.OutputLine) {
	access := uint64(0)
	for line := range strings.Lines(text) {
		line, isContinued := strings.CutPrefix(line, "&")
		if !isContinued {
			access++
		}
		line, isStdout := strings.CutPrefix(line, "out|")
		lines = append(
			lines,
			inspect.OutputLine{
				Access:  access,
				Stream:  map[bool]string{true: "stdout", false: "stderr"}[isStdout],
				Payload: []byte(line),
			},
		)
	}
	return lines
}

var messageCases = map[string]struct{ output, text, location string }{
	"python": {`Traceback (most recent call last):
  File "/opt/push.py", line 9, in <module>
    main()
  File "/opt/push.py", line 4, in main
    client.get(key)
  File "/usr/lib/python3/dist-packages/redis/client.py", line 77, in get
    raise TimeoutError
TimeoutError: timed out
Exception ignored in: <function close>
Traceback (most recent call last):
  File "/opt/push.py", line 2, in close
OSError: closed
`, "TimeoutError: timed out", "push.py:4"},
	"exception group": {`  + Exception Group Traceback (most recent call last):
  |   File "/opt/push.py", line 9, in <module>
  |     asyncio.run(main())
  | ExceptionGroup: unhandled errors in a TaskGroup (2 sub-exceptions)
  +-+---------------- 1 ----------------
    | Traceback (most recent call last):
    |   File "/opt/push.py", line 4, in push
    |     raise error
    | ValueError: the config is empty
    +---------------- 2 ----------------
    | OSError: closed
    +------------------------------------
`, "ValueError: the config is empty", "push.py:4"},
	"handled exception": {
		"Traceback (most recent call last):\n&  File \"/opt/push.py\", line 2, in main\n&OSError: no metrics\nERROR: empty\n",
		"OSError: no metrics | ERROR: empty",
		"push.py:2",
	},
	"leading newline": {
		"Traceback (most recent call last):\n  File \"/opt/push.py\", line 2, in main\nRuntimeError: \n&it has failed\n",
		"RuntimeError: it has failed",
		"push.py:2",
	},
	"perl": {
		"out|working\nno such vlan at /opt/audit.pl line 12.\n",
		"no such vlan at /opt/audit.pl line 12.",
		"audit.pl:12",
	},
	"bash": {
		"+ frob\n./sync.sh: line 3: frob: command not found\n+ exit 127\n",
		"./sync.sh: line 3: frob: command not found",
		"sync.sh:3",
	},
	"ruby": {
		"a.rb:2:in `push': boom (RuntimeError)\n&\tfrom a.rb:5:in `<main>'\n",
		"a.rb:2:in `push': boom (RuntimeError)",
		"a.rb:2",
	},
	"node": {
		"/opt/a.js:1\n&  throw new Error('x')\n&Error: refused\n&    at connect (node:net:15:3)\n" +
			"&    at push (/opt/a.js:7:9) {\n&  code: 5\n&}\n&Node.js v20.1.0\n",
		"Error: refused",
		"a.js:7",
	},
	"java": {
		"Exception in thread \"main\" java.io.IOException: reset\n\tat java.base/java.net.Socket.read(Socket.java:9)\n" +
			"\tat Poll.main(Poll.java:21)\n",
		`Exception in thread "main" java.io.IOException: reset`,
		"Poll.java:21",
	},
	"details": {"ERROR:  duplicate key\n&DETAIL:  Key (id)=(7) already exists.\n", "ERROR:  duplicate key", ""},
	"report": {
		"[WARNING]: no inventory\nout|fatal: [edge-1]: FAILED! => {}\nout|PLAY RECAP\nout|edge-1 : ok=1 failed=1\n",
		"fatal: [edge-1]: FAILED! => {}",
		"",
	},
	"only output": {"out|checking\nout|vlan 7 is missing\n\n", "vlan 7 is missing", ""},
}

func TestFind(t *testing.T) {
	for name, test := range messageCases {
		found, isFound := Find(parseOutput(test.output))
		if !isFound || found.Text != test.text || found.Location.String() != test.location {
			t.Errorf("%s: found %q at %q, expected %q at %q", name, found.Text, found.Location, test.text, test.location)
		}
	}
	if found, isFound := Find(parseOutput("\n+ exit 1\n")); isFound {
		t.Errorf("found %q in output without a message", found.Text)
	}
}

func FuzzFind(f *testing.F) {
	for _, test := range messageCases {
		f.Add(test.output)
	}
	f.Fuzz(func(t *testing.T, output string) {
		found, _ := Find(parseOutput(output))
		// A message can join lines, so only its words keep their order.
		for word := range strings.FieldsSeq(strings.ReplaceAll(found.Text, laterMessageSeparator, " ")) {
			var isFound bool
			if _, output, isFound = strings.Cut(output, word); !isFound {
				t.Fatalf("message %q is not in the output", found.Text)
			}
		}
	})
}
