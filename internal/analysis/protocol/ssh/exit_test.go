package ssh_test

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"reprise/internal/analysis/traffic"
	"reprise/internal/debug/explain"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/access"
)

// startShellServer serves each loopback connection with an sshd that admits only a new key. In a script
// that starts with prelude, the command $remote blocks after its EOF until descriptor 9 is written or closed.
func startShellServer(t *testing.T) (port, prelude string) {
	t.Helper()
	directory := t.TempDir()
	keyPath := filepath.Join(directory, "key")
	if output, err := exec.Command("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", keyPath).CombinedOutput(); err != nil {
		t.Fatalf("ssh-keygen failed: %v: %s", err, output)
	}
	if os.Geteuid() == 0 { // As root, sshd needs its privilege separation directory.
		if err := os.MkdirAll("/run/sshd", 0o755); err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for connection, err := listener.AcceptTCP(); err == nil; connection, err = listener.AcceptTCP() {
			socket, _ := connection.File() // after a failure, the client reports the closed connection
			_ = connection.Close()
			server := exec.CommandContext(t.Context(), "/usr/sbin/sshd", "-i", "-f", "/dev/null", "-h", keyPath, "-o", "AuthorizedKeysFile "+keyPath+".pub",
				"-o", "StrictModes no", "-o", "AuthenticationMethods publickey", "-o", "DisableForwarding yes", "-o", "PermitUserRC no", "-o", "SetEnv HOME="+directory)
			server.Stdin, server.Stdout = socket, socket
			go func() { _, _ = server.Run(), socket.Close() }()
		}
	}()
	_, port, _ = net.SplitHostPort(listener.Addr().String())
	return port, "key=" + keyPath + `; mkfifo $2/resume $2/output; exec 9<>$2/resume
		remote="exec 8<$2/resume >/dev/null 2>&1; read line <&8"
		start_ssh() {
			/usr/bin/ssh -n -F none -o StrictHostKeyChecking=no -o UserKnownHostsFile=/dev/null -o IdentityAgent=none -i $key -p $port 127.0.0.1 "$remote" >$1/output 9>&- &
			cat $1/output
		}
		`
}

func TestRedirectedCommandOverlapsALaterCommand(t *testing.T) {
	t.Parallel()
	port, prelude := startShellServer(t)
	log := recordScript(t, prelude+"start_ssh $2; ssh -n -i $key 127.0.0.1 true; echo >&9; wait $!", port, isNotRandom)
	var replyTimes []int64
	resolver := traffic.NewResolver(access.NewSource(log), nil)
	for index := range log.ListProcesses() {
		err := resolver.ReadRequests(t.Context(), index, traffic.Handler{OnRequest: func(request *traffic.Request) {
			if request.Connection.IsSSH {
				replyTimes = append(replyTimes, request.Reply.Last.Time)
			}
		}})
		if err != nil {
			t.Fatal(err)
		}
	}
	if len(replyTimes) != 2 || replyTimes[0] <= replyTimes[1] {
		t.Errorf("the replies ended at %d, expected the first of two commands to end last", replyTimes)
	}
}

// sshd sends its EOF when a command closes its output, and the exit status only when it exits.
func TestCommandEndsWithItsExitStatus(t *testing.T) {
	t.Parallel()
	port, prelude := startShellServer(t)
	for name, test := range map[string]struct {
		script   string
		expected []string
	}{
		"OpenSSH gets status 0":     {"start_ssh $2; echo >&9; wait $!", []string{"acknowledged"}},
		"OpenSSH gets status 1":     {"start_ssh $2; exec 9>&-; wait $! || true", []string{"acknowledged", "failed"}},
		"OpenSSH is terminated":     {"start_ssh $2; kill $!; wait $! || true", []string{"unknown"}},
		"OpenSSH is killed":         {"start_ssh $2; kill -KILL $!; wait $! || true", []string{"unknown"}},
		"sshd is killed":            {`remote="exec 7>$2/pid; echo \$PPID >&7; $remote"; start_ssh $2; kill -KILL $(<$2/pid); wait $! || true`, []string{"unknown"}},
		"asyncssh times out":        {`client asyncssh_exec $key "$remote" 3`, []string{"unknown"}},
		"asyncssh gets status 0":    {`client asyncssh_exec $key "exec >/dev/null 2>&1; sleep 1.2" 600`, []string{"acknowledged"}},
		"paramiko times out":        {`client paramiko_exec $key "$remote" 3`, []string{"unknown"}},
		"paramiko skips the status": {`client paramiko_exec $key "exec true" 0`, []string{"acknowledged"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lines, _ := decodeRequests(t, recordScript(t, prelude+test.script, port, isNotRandom), port)
			var outcomes []string
			for _, line := range lines {
				if outcome, _, isCommand := strings.Cut(line, " exec "); isCommand {
					outcomes = append(outcomes, outcome)
				}
			}
			if !slices.Equal(outcomes, test.expected) {
				t.Errorf("decoded %q, expected the outcomes %q", lines, test.expected)
			}
		})
	}
}

func TestDisconnectAfterTheOutputLeavesTheOutcomeUnknown(t *testing.T) {
	t.Parallel()
	port, prelude := startShellServer(t)
	for script, expected := range map[string]string{
		`client paramiko_exec $key "$remote" 0`:     "unknown",
		`client asyncssh_exec $key "exec true" 600`: "acknowledged",
	} {
		explainer := explain.New(inspecttest.NewAnalyzer(t, recordScript(t, prelude+script, port, isNotRandom)))
		options := explain.HistoryOptions{Peers: []string{"127.0.0.1:" + port}, Processes: explainer.ListProcessIndexes()}
		var outcomes []string
		for _, entry := range inspecttest.RequireValue(explainer.ListHistory(t.Context(), options)) {
			if strings.HasPrefix(entry.Request, "exec ") {
				outcomes = append(outcomes, entry.Outcome)
			}
		}
		inspecttest.RequireLines(t, outcomes, expected)
	}
}
