package cli

import (
	"bufio"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

func TestExportListsSecretThatOnlyAnOmittedScriptIdentifies(t *testing.T) {
	t.Parallel()
	cluster, path := testcluster.Start(t), filepath.Join(t.TempDir(), "switch")
	testcluster.RequireOutput(t, cluster.NewProgramCommand("sh", "-ec", `
		DEVICE_PASSWORD=Zq7vK2pXw9 "$0" record --required --run run --name rotate -- sh -c 'echo "$DEVICE_PASSWORD" >"$0"' "$1"
		"$0" record --required --run run --name push -- sh -c 'read value <"$0"' "$1"`, cluster.Binary, path))
	record := testcluster.DecodeJSONLines[exportRecord](t, cluster.RequireSuccess("export", "run", "-p", "push", "--json", "-o", path+".reprise"))[0]
	if !slices.ContainsFunc(record.Secrets, func(secret secretSource) bool { return secret.Source == "read from "+path }) {
		t.Errorf("the secrets are %+v, expected one that was read from %s", record.Secrets, path)
	}
}

func TestDumpMasksSecretThatIsSplitBetweenAccesses(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	cluster.RequireSuccess("record", "--required", "--run", "run", "--", "env", "DEVICE_PASSWORD=Zq7vK2pXw9RtLm4s", "/usr/bin/perl", "-e",
		`pipe(my $reader, my $writer); syswrite($writer, "<$ENV{DEVICE_PASSWORD}>"); sysread($reader, my $part, $_) for 6, 5, 99`)
	output := cluster.RequireSuccess("dump", "run")
	if slices.ContainsFunc([]string{"Zq7vK", "2pXw9", "RtLm4s"}, func(part string) bool { return strings.Contains(output, part) }) || !strings.Contains(output, `"***>"`) {
		t.Errorf("dump does not mask exactly the parts of the password:\n%s", output)
	}
}

func TestHistoryMasksAnswerToPromptOfDevice(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		if connection, err := listener.Accept(); err == nil {
			defer connection.Close()
			const prompt = "sudo -i\r\n[sudo] password for admin: "
			lines := bufio.NewScanner(connection)
			for _, reply := range []string{"\r\nUsername: ", "admin\r\nPassword: ", "\r\nsw1>", "terminal length 0\r\nsw1>", prompt, "\r\nsw1#", prompt, "\r\nsw1#", "show clock\r\n12:00\r\nsw1#"} {
				_, _ = io.WriteString(connection, reply)
				lines.Scan()
			}
		}
	}()
	cluster := testcluster.Start(t)
	cluster.RequireSuccess("record", "--required", "--run", "run", "--", "/usr/bin/perl", "-MIO::Socket::INET", "-e",
		`$device = IO::Socket::INET->new(shift); sysread($device, $reply, 999); syswrite($device, "$_\n"), sysread($device, $reply, 999) for @ARGV`,
		listener.Addr().String(), "admin", "Zq7vK2pXw9", "terminal length 0", "sudo -i", "correct horse battery", "sudo -i", "x7z", "show clock")
	output := cluster.RequireSuccess("history", "run", "--peer", listener.Addr().String())
	if strings.Contains(output, "battery") || strings.Contains(output, "x7z") || !strings.Contains(output, "show clock") {
		t.Errorf("history does not mask exactly the answers:\n%s", output)
	}
}

func TestSecretsOfMappedFilesAreListedAndMasked(t *testing.T) {
	t.Parallel()
	cluster, path := testcluster.Start(t), filepath.Join(t.TempDir(), "switch")
	const printLastWord = `import mmap, os, sys; print(mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ).read().split()[-1])`
	testcluster.RequireOutput(t, cluster.NewProgramCommand("sh", "-ec", `
		DEVICE_PASSWORD=Zq7vK2pXw9 "$0" record --required --run run --name rotate -- sh -c 'echo "$DEVICE_PASSWORD sw1" >"$0"' "$1"
		"$0" record --required --run run --name push -- /usr/bin/python3 -c "$2" "$1"
		echo "password = RtLm4sHb83" >"$1.conf"
		"$0" record --required --run run --name audit -- /usr/bin/python3 -c "$2" "$1.conf"`, cluster.Binary, path, printLastWord))
	const expected = "read from a mapped file or shared memory"
	for _, script := range []string{"push", "audit"} {
		record := testcluster.DecodeJSONLines[exportRecord](t, cluster.RequireSuccess("export", "run", "-p", script, "--json", "-o", path+".reprise"))[0]
		if !slices.ContainsFunc(record.Secrets, func(secret secretSource) bool { return secret.Source == expected }) {
			t.Errorf("the secrets of %s are %+v, expected one that was %s", script, record.Secrets, expected)
		}
	}
	if output := cluster.RequireSuccess("logs", "run", "-p", "audit"); !strings.Contains(output, "b'***'") {
		t.Errorf("logs does not mask the password of the mapped file:\n%s", output)
	}
}

func TestJSONIsMaskedAndFlaggedUnlessRevealed(t *testing.T) {
	t.Parallel()
	const secret = "Zq7vK2pXw9"
	cluster := testcluster.Start(t)
	cluster.RequireSuccess("record", "--required", "--run", "run", "--", "env", "DEVICE_PASSWORD="+secret, "/usr/bin/perl", "-e",
		`syswrite(STDOUT, "ordinary\n"); syswrite(STDOUT, "got $ENV{DEVICE_PASSWORD}\n"); open(my $file, "/absent/$ENV{DEVICE_PASSWORD}")`)
	type row struct {
		Payload []byte
		Path    string
		Masked  bool
	}
	for command, maskedTexts := range map[string][]string{"dump": {"got ***\n", "/absent/***"}, "logs": {"got ***\n"}} {
		var changedTexts []string
		exactRows := testcluster.DecodeJSONLines[row](t, cluster.RequireSuccess(command, "run", "--json", "--reveal"))
		for index, masked := range testcluster.DecodeJSONLines[row](t, cluster.RequireSuccess(command, "run", "--json")) {
			text, exact := string(masked.Payload)+masked.Path, string(exactRows[index].Payload)+exactRows[index].Path
			if masked.Masked != (text != exact) || exactRows[index].Masked || strings.Contains(text, secret) {
				t.Errorf("%s has %+v, and with --reveal %+v", command, masked, exactRows[index])
			} else if strings.Contains(exact, secret) {
				changedTexts = append(changedTexts, text)
			}
		}
		if !slices.Equal(changedTexts, maskedTexts) {
			t.Errorf("%s masks %q, expected %q", command, changedTexts, maskedTexts)
		}
	}
}

func TestConfiguredPatternAppliesToCommandsAndStores(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	cluster.RequireSuccess("record", "--required", "--run", "run", "--", "sh", "-c", `echo UNLOCK door "$0"; echo got "$0"`, "swordfish")
	if output := cluster.RequireSuccess("logs", "run"); !strings.Contains(output, "got swordfish") {
		t.Fatalf("logs masks the value without a pattern:\n%s", output)
	}
	cluster.AppendConfig("[secrets]\npatterns = ['UNLOCK \\w+ (\\S+)']")
	if output := cluster.RequireSuccess("logs", "run"); strings.Contains(output, "swordfish") || !strings.Contains(output, "got ***") {
		t.Errorf("logs does not mask each occurrence of the value:\n%s", output)
	}
	sealed := testcluster.DecodeJSONLines[struct{ Recording string }](t, cluster.RequireSuccess("seal", "run", "--json"))[0]
	cluster.RequireSuccess("store", "--name", "store1", "--"+buildIndexFlag, sealed.Recording)
	testcluster.RequireOutput(t, cluster.NewProgramCommand("grep", "-r", "--include", "secrets-*", "swordfish",
		cluster.GetNode("store1").DataDirectory))
	cluster.AppendConfig("[secrets]\npatterns = ['(']")
	if result := cluster.RunCommand("logs", "run"); result.Stdout != "" || !strings.Contains(result.Stderr, "missing closing )") {
		t.Errorf("the result with an invalid pattern is %+v, expected only its error", result)
	}
	cluster.AppendConfig("[secrets]\npatterns = []")
}

func TestKeysInJSONAreMasked(t *testing.T) {
	t.Parallel()
	const secret = "Zq7vK2pXw9"
	cluster, path := testcluster.Start(t), filepath.Join(t.TempDir(), "state-"+secret)
	for _, script := range [][2]string{{"writer", `echo new >"$0"`}, {"reader", `read state <"$0"; [ "$state" = old ]`}} {
		cluster.RunCommand("record", "--required", "--run", "run", "--name", script[0], "--",
			"env", "DEVICE_PASSWORD="+secret, "sh", "-c", script[1], path)
	}
	for _, command := range []string{"edges", "races", "why"} {
		exact, masked := cluster.RunCommand(command, "run", "--json", "--reveal"), cluster.RunCommand(command, "run", "--json")
		if !strings.Contains(exact.Stdout, `"key":"`+path) || strings.Contains(masked.Stdout, secret) || !strings.Contains(masked.Stdout, "state-***") {
			t.Errorf("%s printed %+v, and with --reveal %+v", command, masked, exact)
		}
	}
}

func TestPayloadsOfADivergenceInJSONAreMasked(t *testing.T) {
	t.Parallel()
	const secret = "Zq7vK2pXw9"
	cluster, path := testcluster.Start(t), filepath.Join(t.TempDir(), "push.sh")
	writeScript := func(word string) {
		if err := os.WriteFile(path, []byte("echo "+word+` "$DEVICE_PASSWORD" >"$0.out"`+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	writeScript("old")
	cluster.RequireSuccess("record", "--required", "--run", "run", "--", "env", "DEVICE_PASSWORD="+secret, "sh", path)
	writeScript("new")
	type summary struct {
		Divergence struct {
			ExpectedPayload []byte `json:"expected_payload"`
			ActualPayload   []byte `json:"actual_payload"`
			Masked          bool
		}
	}
	for flag, shown := range map[string]string{"--reveal=false": "***", "--reveal": secret} {
		result := cluster.RunCommand("replay", "run", "--json", "--source", path+"="+path, flag)
		actual := testcluster.DecodeJSONLines[summary](t, result.Stdout)[0].Divergence
		if string(actual.ExpectedPayload) != "old "+shown+"\n" || string(actual.ActualPayload) != "new "+shown+"\n" || actual.Masked != (shown != secret) {
			t.Errorf("the result with %s is %+v, expected payloads with %s", flag, result, shown)
		}
	}
}
