package replay_test

import (
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/replay"
	"reprise/internal/replay/edit"
)

func TestEditOfCallWithEffectDiverges(t *testing.T) {
	const block, unblock = "signal.pthread_sigmask(signal.SIG_BLOCK, [10])", "signal.pthread_sigmask(signal.SIG_UNBLOCK, [10])"
	const handler, send = "signal.signal(10, lambda *_: None)\n", "os.kill(os.getpid(), 10)"
	const restore = "signal.pthread_sigmask(signal.SIG_SETMASK, signal.pthread_sigmask(signal.SIG_BLOCK, [12]))\n"
	const cache = "os.chdir(os.path.dirname(__file__)); os.mkdir('__pycache__'); "
	for name, texts := range map[string][3]string{
		"blocked signal":       {handler + "pass\n" + restore + send, "pass", block},
		"blocked fatal signal": {"pass\n" + send, "pass", block},
		"unblocked signal":     {handler + block + "\n" + send + "\n" + unblock, block, "pass"},
		"link to time zone":    {`if 1: os.symlink("/usr/share/zoneinfo/UTC", __file__ + ".zone")`, "if 1", "if 0"},
		"removal of cache":     {cache + "os.rmdir('__pycache__')", "os.rmdir", "str"},
		"redirection":          {"os.dup2(2, os.pipe()[1])", "os.dup2", "max"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			replayEdit(t, texts[0], texts[1], texts[2]).requireStatus(t, replay.StatusDiverged)
			session := replayEdit(t, texts[0], texts[0], restore+"print('added', flush=True)\n"+texts[0])
			if output := session.getOutcome(session.requireStatus(t, replay.StatusReproduced)).Stdout; output != "added\n" {
				t.Errorf("the output is %q, expected the added line", output)
			}
		})
	}
}

func TestKernelTransferOfEditedFileDiverges(t *testing.T) {
	for name, statement := range map[string]string{
		"socket": `pair = socket.socketpair(); pair[0].sendfile(open("request", "rb"))`,
		"copy":   `shutil.copy2("request", "../backup")`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path := writeFile(t, filepath.Join(t.TempDir(), "scripts/request"), "vlan 100")
			log, _ := shimtest.Record(t, python, "-c", "import os, shutil, socket, sys; os.chdir(sys.argv[1]); "+statement, filepath.Dir(path))
			for content, expected := range map[string]replay.Status{
				"vlan 100": replay.StatusReproduced, "vlan 200": replay.StatusDiverged, "vlan 1000": replay.StatusDiverged, "vlan 10": replay.StatusDiverged,
			} {
				sources, err := edit.ParseSources([]string{path + "=" + writeFile(t, filepath.Join(t.TempDir(), "edited"), content)}, nil)
				requireNoError(t, err)
				divergence := startReplay(t, log, replay.Options{Sources: sources}).requireStatus(t, expected).Divergence
				if content == "vlan 200" && !strings.Contains(divergence.Reason, "moves other bytes") {
					t.Errorf("diverged because %q, expected the transfer", divergence.Reason)
				}
			}
		})
	}
}
