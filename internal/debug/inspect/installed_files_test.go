package inspect_test

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/inspect"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func TestSearchReadsInstalledData(t *testing.T) {
	for path, expectedCount := range map[string]int{"/usr/share/fleet/inventory.json": 1, "/usr/lib/fleet/hosts": 1, "/work/vault.enc": 1,
		"/opt/venv/lib/python3.11/site-packages/fleet/hosts.yaml": 1, "/usr/lib/python3.11/os.py": 0, "/usr/share/zoneinfo/UTC": 0} {
		log := eventtest.NewLog()
		log.AddScript("a", "10.0.0.1").OpenFile(3, path, unix.O_RDONLY).ReadPayload(3, "core-17")
		options := inspect.SearchOptions{Pattern: inspecttest.RequireValue(inspect.CompilePattern("core-17")), Processes: []int{0}}
		if matches := inspecttest.RequireValue(inspecttest.NewAnalyzer(t, log).SearchPayloads(t.Context(), options)); len(matches) != expectedCount {
			t.Errorf("%s has %d matches, expected %d", path, len(matches), expectedCount)
		}
	}
}

func TestMissingFileIsAnErrorOutsideASearch(t *testing.T) {
	for path, expectedCount := range map[string]int{"./site_settings.sh": 1, "vault.enc": 1, "/usr/share/fleet/inventory.json": 1,
		"/usr/lib/locale/C.utf8/LC_TIME": 0, "/work/__pycache__/a.pyc": 0, "/work/lib/Net/SSH.pm": 0} {
		log, count := eventtest.NewLog(), 0
		log.AddScript("a", "10.0.0.1").OpenFile(3, path, unix.O_RDONLY).SetErrno(unix.ENOENT)
		err := inspecttest.NewAnalyzer(t, log).DumpRecords(t.Context(), inspect.DumpOptions{Processes: []int{0}, ErrorsOnly: true},
			func(inspect.DumpLine) error { count++; return nil })
		if err != nil || count != expectedCount {
			t.Errorf("%s gives %d errors and %v, expected %d", path, count, err, expectedCount)
		}
	}
}

func TestScriptOfAnInterpreterIsSourceWhateverItsName(t *testing.T) {
	for program, expectedCount := range map[string]int{"perl": 1, "cat": 0} {
		log := eventtest.NewLog()
		log.AddScript("a", "10.0.0.1").ExecProgram(program, "report.weekly").OpenFile(3, "/work/report.weekly", unix.O_RDONLY).ReadPayload(3, "print 1")
		if files := inspecttest.RequireValue(inspecttest.NewAnalyzer(t, log).ListCodeFiles(t.Context(), 0, false)); len(files) != expectedCount {
			t.Errorf("%s has %d code files, expected %d", program, len(files), expectedCount)
		}
	}
}

func TestFailedCheckIsAnErrorOutsideASearch(t *testing.T) {
	for path, expectedCount := range map[string]int{"firmware.bin": 1, "/opt/tools/bin/ls": 0, "/work/fleet/__init__.py": 0, "/opt/lib/glibc-hwcaps/x86-64-v3": 0} {
		log, count := eventtest.NewLog(), 0
		log.AddScript("a", "10.0.0.1").AddInput(unix.SYS_STAT, -int(unix.ENOENT), eventtest.NewBuffers(event.RolePath, path))
		err := inspecttest.NewAnalyzer(t, log).DumpRecords(t.Context(), inspect.DumpOptions{Processes: []int{0}, ErrorsOnly: true},
			func(line inspect.DumpLine) error { count += strings.Count(line.Text, "ENOENT"); return nil })
		if err != nil || count != expectedCount {
			t.Errorf("%s gives %d errors and %v, expected %d", path, count, err, expectedCount)
		}
	}
}

func TestSourcedFileIsSourceWhateverItsName(t *testing.T) {
	const content = "f() { :; }\n"
	status := inspecttest.RequireValue(binary.Append(nil, binary.LittleEndian, unix.Stat_t{Mode: unix.S_IFREG, Size: int64(len(content))}))
	for name, test := range map[string]struct {
		program                             string
		descriptor, readSize, expectedCount int
	}{
		"bash": {"/bin/bash", 3, len(content), 1}, "dash": {"/bin/sh", 11, 8192, 1},
		"read builtin": {"/bin/bash", 3, 4096, 0}, "no shell": {"/bin/python3", 3, len(content), 0},
	} {
		log := eventtest.NewLog()
		script := log.AddScript("a", "10.0.0.1").ExecProgram(test.program)
		script.EnterAccess(unix.SYS_OPEN, eventtest.NewBuffers(event.RolePath, "/work/functions")).
			ExitAccess(test.descriptor, eventtest.NewBuffers(event.RoleFileStatus, string(status)))
		script.EnterAccess(unix.SYS_READ, nil, test.descriptor, 1, test.readSize).ExitAccess(len(content), eventtest.NewBuffers(event.RolePayload, content))
		if files := inspecttest.RequireValue(inspecttest.NewAnalyzer(t, log).ListCodeFiles(t.Context(), 0, false)); len(files) != test.expectedCount {
			t.Errorf("%s has %d code files, expected %d", name, len(files), test.expectedCount)
		}
	}
}

func TestOnlyTheStartOfALongProcessIsSearchedForItsCode(t *testing.T) {
	for writeCount, expectedCount := range map[int]int{40_000: 2, 110_000: 1} {
		log := eventtest.NewLog()
		script := log.AddScript("a", "10.0.0.1").ExecProgram("python3", "main.py")
		script.OpenFile(3, "/srv/main.py", unix.O_RDONLY).ReadPayload(3, "import late")
		for range writeCount {
			script.WritePayload(1, "x")
		}
		script.OpenFile(4, "/work/late.py", unix.O_RDONLY).ReadPayload(4, "pass")
		files := inspecttest.RequireValue(inspecttest.NewAnalyzer(t, log).LoadScriptFiles(t.Context(), 0))
		if len(files) != expectedCount {
			t.Errorf("after %d writes the process has %d code files, expected %d", writeCount, len(files), expectedCount)
		}
	}
}

func encodeMessage(messageType, body string) string {
	return messageType + string(binary.BigEndian.AppendUint32(nil, uint32(4+len(body)))) + body
}

func TestSecretIsLearnedApartFromItsName(t *testing.T) {
	const secret = "SECRET-7"
	readFile := func(path, content string) func(*eventtest.Process) {
		return func(script *eventtest.Process) { script.OpenFile(4, path, unix.O_RDONLY).ReadPayload(4, content) }
	}
	exchangePayloads := func(payloads ...string) func(*eventtest.Process) {
		return func(script *eventtest.Process) {
			for pair := range slices.Chunk(payloads, 2) {
				script.SendPayload(3, pair[0]).ReceivePayload(3, pair[1])
			}
		}
	}
	formatPart := func(name, value string) string {
		return "--b\r\nContent-Disposition: form-data; name=\"" + name + "\"\r\n\r\n" + value + "\r\n"
	}
	ready := encodeMessage("Z", "I")
	startup, login := encodeMessage("", "\x00\x03\x00\x00user\x00fleet\x00\x00"), encodeMessage("R", "\x00\x00\x00\x00")+ready
	for name, addEvents := range map[string]func(*eventtest.Process){
		"installed script": readFile("/usr/local/bin/backup", "#!/bin/sh\nPASSWORD=\""+secret+"\"\n"),
		"installed data":   readFile("/usr/share/fleet/login.json", `{"password": "`+secret+`"}`),
		"YAML anchor":      readFile("/work/a.yml", "password: &shared "+secret+"\n"),
		"YAML tag":         readFile("/work/a.yml", "secret: !unsafe '"+secret+"'\n"),
		"query":            exchangePayloads("GET /set?key=DB_PASSWORD&value="+secret+" HTTP/1.1\r\n\r\n", ""),
		"reversed query":   exchangePayloads("GET /set?value="+secret+"&name=api_token HTTP/1.1\r\n\r\n", ""),
		"multipart form":   exchangePayloads(formatPart("key", "DB_PASSWORD")+formatPart("value", secret)+"--b--\r\n", ""),
		"Redis pipeline": exchangePayloads(inspecttest.EncodeCommand("GET", "sw1:password")+inspecttest.EncodeCommand("GET", "sw1:name"),
			"$8\r\n"+secret+"\r\n$3\r\nsw1\r\n"),
		"rejected SQL parameter": exchangePayloads(startup, login,
			encodeMessage("P", "\x00INSERT INTO logins (password) VALUES ($1)\x00\x00\x00")+
				encodeMessage("B", "\x00\x00\x00\x00\x00\x01\x00\x00\x00\x08"+secret+"\x00\x00")+encodeMessage("E", "\x00\x00\x00\x00\x00")+encodeMessage("S", ""),
			encodeMessage("1", "")+encodeMessage("2", "")+encodeMessage("E", "SERROR\x00C23505\x00Mduplicate\x00\x00")+ready),
		"SQL parameter of an invalid statement": exchangePayloads(startup, login,
			encodeMessage("P", "\x00UPDATE logins SET password = $1\x00\x00\x00")+
				encodeMessage("B", "\x00\x00\x00\x00\x00\x01\x00\x00\x00\x08"+secret+"\x00\x00")+encodeMessage("E", "\x00\x00\x00\x00\x00")+encodeMessage("S", ""),
			encodeMessage("E", "SERROR\x00C42P01\x00Mno such table\x00\x00")+ready),
		"large SQL result": exchangePayloads(startup, login, encodeMessage("Q", "SELECT * FROM logins\x00"),
			encodeMessage("T", "\x00\x01password\x00\x00\x00\x40\x00\x00\x01\x00\x00\x00\x19\xff\xff\xff\xff\xff\xff\x00\x00")+
				strings.Repeat(encodeMessage("D", "\x00\x01\x00\x00\x00\x00"), 5000)+
				encodeMessage("D", "\x00\x01\x00\x00\x00\x08"+secret)+encodeMessage("C", "SELECT 5001\x00")+ready),
		"SQL result": exchangePayloads(startup, login, encodeMessage("Q", "SELECT * FROM logins\x00"),
			encodeMessage("T", "\x00\x01password\x00\x00\x00\x40\x00\x00\x01\x00\x00\x00\x19\xff\xff\xff\xff\xff\xff\x00\x00")+
				encodeMessage("D", "\x00\x01\x00\x00\x00\x08"+secret)+encodeMessage("C", "SELECT 1\x00")+ready),
	} {
		log := eventtest.NewLog()
		addEvents(log.AddScript("a", "10.0.0.1").ConnectSocket(3, "10.0.0.1:5000", "10.0.0.9:80"))
		if formatter := inspecttest.NewAnalyzer(t, log).Formatter; formatter.FormatText("got "+secret) != "got ***" {
			t.Errorf("%s: the secret is not known", name)
		}
	}
}

func TestWholePassphraseIsMasked(t *testing.T) {
	formatter := inspecttest.NewAnalyzer(t, eventtest.NewLog()).Formatter
	for _, passphrase := range []string{"one two three", `abc"def ghi`} {
		inspecttest.RequireLines(t, []string{formatter.FormatText("wpa-passphrase " + passphrase)}, "wpa-passphrase ***")
	}
}
