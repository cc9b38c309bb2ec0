package inspect_test

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/inspect"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

// addLogins makes the script learn each of five secrets in another way. The server echoes them all.
func addLogins(script *eventtest.Process) {
	script.OpenFile(4, "/etc/push.yaml", unix.O_RDONLY).ReadPayload(4, "user: ops\npassword: SECRET-file\n").
		OpenFile(5, "/opt/push/settings.py", unix.O_RDONLY).ReadPayload(5, "PASSWORD = 'SECRET-code'\nlogin(password=value)\n").
		ConnectSocket(3, "10.0.0.1:5000", "10.0.0.9:23").
		ReceivePayload(3, "Password: ").SendPayload(3, "SECRET-prompt\r\n").
		SendPayload(3, "GET sw1/password\r\n").ReceivePayload(3, "$12\r\nSECRET-query\r\n").
		SendPayload(3, "tacacs-server key 0 SECRET-device\n").
		ReceivePayload(3, "% rejected value SECRET-file SECRET-code SECRET-prompt SECRET-query SECRET-device\n")
}

func requireMaskedEcho(t *testing.T, log event.Log, processIndex int, expected string) {
	t.Helper()
	engine := inspecttest.RequireValue(inspect.NewEngine(t.Context(), log, display.Formatter{}))
	var dump strings.Builder
	if err := engine.DumpRecords(t.Context(), inspect.DumpOptions{Processes: []int{processIndex}}, func(line inspect.DumpLine) error {
		dump.WriteString(line.Text + "\n")
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	if strings.Contains(dump.String(), "SECRET") || !strings.Contains(dump.String(), expected) {
		t.Errorf("expected %q and no secret in:\n%s", expected, dump.String())
	}
}

func TestSecretIsMaskedWhereverItRecurs(t *testing.T) {
	log := eventtest.NewLog()
	addLogins(log.AddScript("push", "10.0.0.1", "push"))
	log.AddScript("audit", "10.0.0.2", "audit").WritePayload(1, "ops tried SECRET-prompt\n")
	requireMaskedEcho(t, log, 0, "% rejected value *** *** *** *** ***")
	requireMaskedEcho(t, log, 1, "ops tried ***")
}

// largeLog claims more events than a command could read each time.
type largeLog struct{ *eventtest.Log }

func (l largeLog) ListProcesses() []event.Process {
	processes := slices.Clone(l.Log.ListProcesses())
	processes[0].EventCount = 1 << 30
	return processes
}

func TestLateSecretOfALargeRecordingIsMaskedInEveryScript(t *testing.T) {
	log := eventtest.NewLog()
	script := log.AddScript("push", "10.0.0.1", "push")
	script.ForkChild().WritePayload(1, "child uses SECRET-file\n")
	for range 3000 {
		script.AddInput(unix.SYS_GETPID, 7, nil)
		log.AddScript("other", "10.0.0.2", "other")
	}
	addLogins(script)
	log.AddScript("audit", "10.0.0.3", "audit").WritePayload(1, "ops tried SECRET-prompt\n")
	requireMaskedEcho(t, largeLog{log}, len(log.ListProcesses())-1, "ops tried ***")
	requireMaskedEcho(t, largeLog{log}, slices.IndexFunc(log.ListProcesses(), func(process event.Process) bool { return process.Parent == 0 }), "child uses ***")
}

// publishedLog has a published list of secrets, and fails the test if its first process is read.
type publishedLog struct {
	event.Log
	t       *testing.T
	content []byte
}

func (l publishedLog) OpenPublishedFile(_ context.Context, name string) (*io.SectionReader, error) {
	if name != inspect.GetSecretsFileName() {
		return nil, fs.ErrNotExist
	}
	return io.NewSectionReader(bytes.NewReader(l.content), 0, int64(len(l.content))), nil
}

func (l publishedLog) OpenEvents(ctx context.Context, processIndex int) (event.Reader, error) {
	if processIndex == 0 && l.t != nil {
		l.t.Error("process 0 was read although the secrets are published")
	}
	return l.Log.OpenEvents(ctx, processIndex)
}

func TestPublishedSecretsReplaceReadingUnlessDamaged(t *testing.T) {
	log := eventtest.NewLog()
	addLogins(log.AddScript("push", "10.0.0.1", "push"))
	log.AddScript("audit", "10.0.0.2", "audit").WritePayload(1, "ops tried SECRET-prompt\n")
	var published bytes.Buffer
	if err := inspect.WriteSecrets(t.Context(), log, &published); err != nil {
		t.Fatal(err)
	}
	requireMaskedEcho(t, publishedLog{log, t, published.Bytes()}, 1, "ops tried ***")
	requireMaskedEcho(t, publishedLog{log, nil, published.Bytes()[:published.Len()-1]}, 1, "ops tried ***")
}

func TestListSecretsNamesTheirSources(t *testing.T) {
	log := eventtest.NewLog()
	addLogins(log.AddScript("push", "10.0.0.1", "push", "--token", "SECRET-option"))
	var lines []string
	for _, secret := range inspecttest.RequireValue(inspect.NewEngine(t.Context(), log, display.Formatter{})).Secrets {
		lines = append(lines, secret.Value+" "+secret.Source)
	}
	inspecttest.RequireLines(t, lines, "SECRET-option command line", "SECRET-file read from /etc/push.yaml", "SECRET-code read from /opt/push/settings.py",
		"SECRET-prompt sent to 10.0.0.9:23", "SECRET-query read from 10.0.0.9:23", "SECRET-device sent to 10.0.0.9:23")
}

func TestSecretOfMappedFileIsListed(t *testing.T) {
	log := eventtest.NewLog()
	hash := log.AddBlob([]byte("password: SECRET-file\n"))
	log.AddScript("push", "10.0.0.1", "push").
		AddInput(unix.SYS_MMAP, 4096, eventtest.NewBuffers(event.RoleFileContent|event.RoleReference, hash[:]).Append(event.RoleFilePath, []byte("/etc/push.yaml")))
	secrets := inspecttest.RequireValue(inspect.NewEngine(t.Context(), log, display.Formatter{})).Secrets
	if len(secrets) != 1 || secrets[0].Value != "SECRET-file" || secrets[0].Source != "mapped from /etc/push.yaml" {
		t.Errorf("the secrets are %+v, expected that of /etc/push.yaml", secrets)
	}
}

func TestLargeTLSWriteIsShownAndSearchedForSecrets(t *testing.T) {
	log := eventtest.NewLog()
	hash := log.AddBlob([]byte("PUT /config\r\n\r\npassword: SECRET-upload\n"))
	log.AddScript("push", "10.0.0.1", "push").
		AddInput(event.CallTLSWrite, 0, eventtest.NewBuffers(event.RolePayload|event.RoleReference, hash[:])).WritePayload(1, "sent SECRET-upload\n")
	requireMaskedEcho(t, log, 0, "PUT /config")
}

func TestContextOfASecretMayBeInTheEarlierPayload(t *testing.T) {
	log := eventtest.NewLog()
	log.AddScript("a", "10.0.0.1").ConnectSocket(3, "10.0.0.1:5000", "10.0.0.9:80").
		SendPayload(3, "--x\r\nContent-Disposition: form-data; name=\"password\"\r\n\r\n").SendPayload(3, "Zx9qv7first").SendPayload(3, "\r\n--x--").
		ReceivePayload(3, `{"name": "API_TOKEN", "val`).ReceivePayload(3, `ue": "Zx9qv7second"} {"passw`).ReceivePayload(3, `ord": "Zx9qv7third"}`).
		ReceivePayload(3, "Password: ").SendPayload(3, "\n").ReceivePayload(3, "router-17").ExitProcess(0)
	formatter := inspecttest.NewAnalyzer(t, log).Formatter
	if actual, expected := formatter.FormatText("Zx9qv7first Zx9qv7second Zx9qv7third router-17"), "*** *** *** router-17"; actual != expected {
		t.Errorf("the masked text is %q, expected %q", actual, expected)
	}
}

func TestJSONMasksAnAnswerAndThePartsOfASecret(t *testing.T) {
	log := eventtest.NewLog()
	log.AddScript("a", "10.0.0.1", "push", "--token", "SECRET-option").ConnectSocket(3, "10.0.0.1:5000", "10.0.0.9:23").
		ReceivePayload(3, "Password: ").SendPayload(3, "x7z\n").ReceivePayload(3, "\nsw1#\ngot SECRET-").ReceivePayload(3, "option>")
	var payloads []string
	err := inspecttest.NewAnalyzer(t, log).DumpJSON(t.Context(), inspect.DumpOptions{Processes: []int{0}}, func(line any) error {
		if access, _ := line.(inspect.AccessJSON); access.IsMasked {
			payloads = append(payloads, string(access.Payload))
		}
		return nil
	})
	if expected := []string{"***", "\nsw1#\ngot ***", "***>"}; err != nil || !slices.Equal(payloads, expected) {
		t.Errorf("the masked payloads are %q with the error %v, expected %q", payloads, err, expected)
	}
}
