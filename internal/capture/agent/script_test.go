package agent_test

import (
	"bufio"
	"errors"
	"io"
	"os"
	"strconv"
	"strings"
	"testing"

	"reprise/internal/fleet/config"
	"reprise/internal/fleet/testcluster"
)

// echoScript is a real recorded shell that forks once for each line that it echoes.
type echoScript struct {
	h      *harness
	input  io.WriteCloser
	output *bufio.Reader
	wait   func() error
	echoed strings.Builder
}

func (h *harness) startEchoScript(name string) *echoScript {
	command := h.NewCommand("record", "--required", "--run", "run", "--name", name, "--", "sh", "-c", `while read line; do /bin/echo "$line"; done`)
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	h.requireNoError(errors.Join(inputError, outputError, command.Start()))
	s := &echoScript{h: h, input: input, output: bufio.NewReader(output), wait: command.Wait}
	s.echoLines(1)
	return s
}

func (s *echoScript) echoLines(count int) {
	for range count {
		line := strconv.Itoa(s.echoed.Len()) + "\n"
		_, writeError := io.WriteString(s.input, line)
		_, readError := s.output.ReadString('\n')
		s.h.requireNoError(errors.Join(writeError, readError))
		s.echoed.WriteString(line)
	}
}

func (s *echoScript) finish() { s.h.requireNoError(errors.Join(s.input.Close(), s.wait())) }

func TestRealScriptReplaysAfterAgentAndStoresWereKilled(t *testing.T) {
	h := startHarness(t)
	s := h.startEchoScript("script")
	for round := range 4 {
		s.echoLines(10)
		if round == 2 {
			h.killStores()
			testcluster.WaitUntil(t, "the agent spools", func() bool { s.echoLines(1); return len(h.listSpool("*.segments")) != 0 })
		}
		h.KillNode(config.AgentName)
		s.echoLines(10)
		h.StartNodes()
	}
	s.finish()
	directory := t.TempDir()
	h.RequireSuccess("replay", "run", "--output-directory", directory)
	if replayed, err := os.ReadFile(directory + "/script.stdout"); err != nil || string(replayed) != s.echoed.String() {
		t.Errorf("replay wrote %q with error %v, expected %q", replayed, err, s.echoed.String())
	}
}

func TestScriptLostInRebootHasLostTailWhileItsRunContinues(t *testing.T) {
	h := startHarness(t)
	lost := h.startEchoScript("lost")
	h.killStores()
	testcluster.WaitUntil(t, "the agent spools", func() bool { lost.echoLines(1); return len(h.listSpool("*.segments")) != 0 })
	h.KillNode(config.AgentName)
	lost.finish()
	h.requireNoError(os.RemoveAll(h.settings.RingDirectory))
	h.StartNodes()
	running := h.startEchoScript("running")
	defer running.finish()
	testcluster.WaitUntil(t, "the two scripts have different gaps", func() bool {
		gaps := map[string]string{}
		for _, line := range testcluster.DecodeJSONLines[struct{ Process, Gap string }](t, h.RequireSuccess("dump", "--json", "run")) {
			gaps[line.Process] = line.Gap
		}
		return gaps["lost"] == "lost_tail" && gaps["running"] == "still_running"
	})
}

func TestInvalidConfigurationLeavesRefusal(t *testing.T) {
	h := startHarness(t)
	h.AppendConfig("[misspelled]")
	if output := h.RequireSuccess("record", "--run", "run", "echo", "started"); output != "started\n" {
		t.Errorf("the command printed %q", output)
	}
	testcluster.WaitUntil(t, "the refusal is saved", func() bool {
		saved := h.readRun("run").metadata
		return len(saved) == 1 && saved[0].Refusals[0].Script.Name == "echo" && strings.Contains(saved[0].Refusals[0].Reason, `"misspelled"`)
	})
}
