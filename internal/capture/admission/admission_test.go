package admission

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/recording"
	"reprise/testbed/knownissue"
)

// readRefusals omits a file that is incomplete.
func readRefusals(t *testing.T, client Client) (refusals []*Refusal) {
	t.Helper()
	for _, directory := range ListRefusalDirectories(client.SpoolDirectory, client.SocketPath) {
		paths, _ := filepath.Glob(filepath.Join(directory, "*"))
		for _, path := range paths {
			if refusal, err := ReadRefusal(path); err == nil {
				refusals = append(refusals, refusal)
			}
		}
	}
	return refusals
}

func TestRefusalFileHasAbridgedScriptAndRealOwner(t *testing.T) {
	client := newTestClient(t, time.Minute)
	script := event.Script{Run: "run", UID: uint32(os.Getuid()) + 1, Argv: []string{"command", strings.Repeat("<", 1<<20), "last"}}
	if _, err := client.Admit(&script); !errors.Is(err, ErrNoAgent) {
		t.Fatalf("Admit returned %v, expected ErrNoAgent", err)
	}
	refusals := readRefusals(t, client)
	if len(refusals) == 0 {
		t.Fatal("there is no refusal file")
	}
	refusal := refusals[0]
	if saved := refusal.Script; saved.Run != "run" || int(saved.UID) != os.Getuid() || len(saved.Argv) != 2 || len(script.Argv) != 3 {
		t.Errorf("the refusal has run %q, user %d and %d arguments, expected run, %d and 2", saved.Run, saved.UID, len(saved.Argv), os.Getuid())
	}
}

func TestClientWaitsForAnAgentThatRestarts(t *testing.T) {
	client := newTestClient(t, time.Minute)
	client.RingDirectory = t.TempDir()
	listener, err := net.Listen("unix", client.SocketPath)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		// The first agent is killed, the second is stopping, and the third admits the script.
		for _, result := range []error{io.EOF, ErrStopping, nil} {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			if _, err := ReadRequest(connection); err == nil && !errors.Is(result, io.EOF) {
				_ = WriteResponse(connection, "ring", result) // the client reports a failure
			}
			connection.Close()
		}
	}()
	if ringPath, err := client.Admit(&event.Script{Run: "run"}); ringPath != "ring" || len(readRefusals(t, client)) > 0 {
		t.Errorf("Admit returned %q and the error %v, expected the ring and no refusal", ringPath, err)
	}
}

func TestOnlyAnAgentThatRanRecentlyIsRestarting(t *testing.T) {
	client := Client{RingDirectory: t.TempDir()}
	err := fmt.Errorf("%w: %w", ErrNoAgent, syscall.ECONNREFUSED)
	for age, expected := range map[time.Duration]bool{-maxDowntime / 2: true, 2 * maxDowntime: false} {
		if err := os.Chtimes(client.RingDirectory, time.Time{}, time.Now().Add(-age)); err != nil {
			t.Fatal(err)
		}
		if client.isRestarting(err) != expected || client.isRestarting(AgentError("the spool is full")) {
			t.Errorf("after %v without an agent, isRestarting is not %v, or holds for a refusal", age, expected)
		}
	}
}

func TestRefusalIsNotReadThroughSymbolicLink(t *testing.T) {
	target := filepath.Join(t.TempDir(), "target")
	content, err := (&Refusal{Version: Version}).Encode()
	if err := errors.Join(err, os.WriteFile(target, content, 0o600), os.Symlink(target, target+".json")); err != nil {
		t.Fatal(err)
	}
	if _, err := ReadRefusal(target + ".json"); err == nil {
		t.Error("ReadRefusal followed a symbolic link")
	}
}

func TestOversizedRequestIsRejected(t *testing.T) {
	if _, err := ReadRequest(strings.NewReader(`{"version":1,"flush_run":"` + strings.Repeat("x", MaxMessageSize) + `"}`)); err == nil {
		t.Errorf("ReadRequest accepted more than %d bytes", MaxMessageSize)
	}
}

func FuzzReadRequest(f *testing.F) {
	f.Add([]byte(`{"version":1,"script":{"run":"run","argv":["a"]}}`))
	f.Add([]byte(`{"version":1,"flush_run":"*"}`))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if request, err := ReadRequest(bytes.NewReader(encoded)); err == nil && (request.Version != Version || (request.Script == nil) == (request.FlushRun == "")) {
			t.Fatalf("ReadRequest accepted %+v", request)
		}
	})
}

func TestDamagedOrIncompleteRefusalIsRejected(t *testing.T) {
	content, err := (&Refusal{Version: Version, Script: event.Script{Run: "run"}, Reason: "two\nlines"}).Encode()
	if _, decodeError := decodeRefusal(bytes.NewReader(content)); errors.Join(err, decodeError) != nil {
		t.Fatal(err, decodeError)
	}
	for index := range content {
		damaged := bytes.Clone(content)
		damaged[index] ^= 0xff
		for _, invalid := range [][]byte{damaged, content[:index]} {
			if _, err := decodeRefusal(bytes.NewReader(invalid)); err == nil {
				t.Errorf("decodeRefusal accepted %q", invalid)
			}
		}
	}
}

func FuzzDecodeRefusal(f *testing.F) {
	f.Add([]byte(`{"version":1,"time":1,"record_arguments":["true"]}`))
	f.Fuzz(func(t *testing.T, document []byte) {
		if refusal, err := decodeRefusal(bytes.NewReader(fmt.Appendf(document, "\n%d", computeChecksum(document)))); err == nil && refusal.Version != Version {
			t.Fatalf("decodeRefusal accepted %+v", refusal)
		}
	})
}

func TestAbridgedCommandLinesDifferIfTheirOmittedPartsDo(t *testing.T) {
	abridgeCommand := func(arguments ...string) string {
		return strings.Join(abridgeScript(event.Script{Argv: arguments}).Argv, " ")
	}
	devices := strings.Repeat("switch ", maxArgvSize)
	drain, repetition := abridgeCommand("netctl", devices, "--drain"), abridgeCommand("netctl", devices, "--drain")
	if drain != repetition {
		t.Error("two equal command lines differ after abridgeScript")
	}
	if drain == abridgeCommand("netctl", devices, "--verify") || drain == abridgeCommand("netctl", devices+"router", "--drain") {
		t.Error("two different command lines are equal after abridgeScript")
	}
}

func TestArgumentsThatAreNotUTF8DifferInJSON(t *testing.T) {
	encodeArgument := func(argument string) string {
		argv := []string{"deploy", argument}
		encoded, err := json.Marshal(abridgeScript(event.Script{Argv: argv}).Argv)
		if err != nil || argv[1] != argument {
			t.Fatalf("for %q, the error is %v and the caller's argument is %q", argument, err, argv[1])
		}
		return string(encoded)
	}
	if first, second := encodeArgument("site-\xe4"), encodeArgument("site-\xf6"); first == second {
		t.Errorf("two different arguments are both encoded as %s", first)
	}
	if actual, expected := encodeArgument("site-\u00e4\ufffd"), "[\"deploy\",\"site-\u00e4\ufffd\"]"; actual != expected {
		t.Errorf("a valid argument is encoded as %s, expected %s", actual, expected)
	}
}

func TestAbridgedCommandLinesThatDifferInADateHaveOnePattern(t *testing.T) {
	getPattern := func(date string) recording.ScriptKey {
		argv := abridgeScript(event.Script{Argv: []string{"report", strings.Repeat("switch ", maxArgvSize), date}}).Argv
		return recording.ScriptKey{Command: strings.Join(argv, "\x00")}.GetPattern()
	}
	var err error
	if getPattern("2027-01-30") != getPattern("2027-01-31") {
		err = errors.New("the patterns differ")
	}
	knownissue.ExpectFailure(t, "long-dated-command-line-expires-late", "the patterns differ", err)
}
