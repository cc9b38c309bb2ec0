package ssh_test

import (
	"bytes"
	"net"
	"os"
	"slices"
	"strings"
	"testing"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/ssh"
	"reprise/internal/analysis/traffic"
	"reprise/internal/capture/ring"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/access"
	"reprise/internal/model/event"
	"reprise/testbed/router"
	"reprise/testbed/services"
	"reprise/testbed/stub"
)

func TestMain(m *testing.M) { shimtest.RunMain(m) }

func startRouter(t *testing.T) (port string) {
	server, err := router.StartSSH(stub.Config{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Close() })
	_, port, _ = net.SplitHostPort(server.GetAddress())
	return port
}

// recordScript runs a bash script, in which $1 is port. The recording keeps only the inputs that isKept accepts.
func recordScript(t *testing.T, script, port string, isKept func(*event.Event) bool) *shimtest.Log {
	const prelude = `ssh() { command ssh -F none -o StrictHostKeyChecking=no -o UserKnownHostsFile=/dev/null -o IdentityAgent=none -o IdentityFile=none -p $port "$@"; }
		client() { /usr/bin/python3 -W ignore testdata/clients.py $1 $port "${@:2}"; }; port=$1; `
	log, outcome := shimtest.RecordWith(t, shimtest.Options{Ring: ring.DefaultParameters}, "/bin/bash", "-ec", prelude+script, "bash", port, t.TempDir())
	if outcome.WaitStatus != 0 {
		t.Fatalf("the script ended with %+v", outcome)
	}
	for _, events := range log.Events {
		for index := range events {
			if input := &events[index]; input.Kind == event.KindInput && !isKept(input) {
				input.Buffers = nil
			}
		}
	}
	return log
}

func isCipherKey(input *event.Event) bool { return input.Call == event.CallCipherKey }

// isSharedSecret keeps what is recorded of a client that has libcrypto linked in, except for hashlib.
func isSharedSecret(input *event.Event) bool {
	key, _ := event.SplitCipherKey(input)
	return isCipherKey(input) && ssh.IsSharedSecret(key)
}

func isNotCipherKey(input *event.Event) bool { return !isCipherKey(input) }
func isNotRandom(input *event.Event) bool {
	return input.Call != event.CallRandomBytes && input.Call.String() != "getrandom" && !isSharedSecret(input)
}

// decodeRequests returns a line for each request to port and for each of its operations, and the reasons of fallbacks.
func decodeRequests(t *testing.T, log *shimtest.Log, port string) (lines, reasons []string) {
	requireResumable(t, log)
	resolver := traffic.NewResolver(access.NewSource(log), nil)
	for index := range log.ListProcesses() {
		err := resolver.ReadRequests(t.Context(), index, traffic.Handler{OnRequest: func(request *traffic.Request) {
			if !strings.HasSuffix(request.Connection.Channel.Name, ":"+port) {
				return
			}
			if request.Outcome.String() == "failed" && len(request.Operations)+len(request.PossibleOperations) == 0 && strings.HasPrefix(request.GetSummary(), "login") {
				t.Errorf("the request %s has no operation that orders it", request.GetSummary())
			}
			if bytes.Contains(request.Send.Bytes, []byte("login-password")) {
				t.Errorf("the request %s has the password of the login", request.GetSummary())
			}
			lines = append(lines, request.Outcome.String()+" "+request.GetSummary())
			for _, operation := range request.Operations {
				if operation.Kind.IsMutation() || operation.Value.State == protocol.StateKnown {
					lines = append(lines, operation.String())
				}
			}
		}, OnClose: func(connection *traffic.Connection) {
			if reason := connection.Statistics.FallbackReason; reason != "" {
				reasons = append(reasons, reason)
			}
		}})
		if err != nil {
			t.Fatal(err)
		}
	}
	return lines, reasons
}

const showBoth = ` 127.0.0.1 show running-config interface Gi0/`

func TestRealClientsAreDecrypted(t *testing.T) {
	t.Parallel()
	port := startRouter(t)
	runOpenSSH := func(options string) string { return "for i in 1 2; do ssh " + options + showBoth + "$i; done" }
	for name, test := range map[string]struct {
		script string
		isKept func(*event.Event) bool
	}{
		"OpenSSH ChaCha20": {runOpenSSH("-c chacha20-poly1305@openssh.com"), isNotRandom},
		"OpenSSH GCM":      {runOpenSSH("-c aes256-gcm@openssh.com"), isNotRandom},
		"OpenSSH CTR":      {runOpenSSH("-c aes192-ctr -m hmac-sha2-512"), isNotRandom},
		"OpenSSH CTR ETM":  {runOpenSSH("-c aes128-ctr -m hmac-sha2-256-etm@openssh.com"), isNotRandom},
		"OpenSSH 3DES":     {runOpenSSH("-c 3des-cbc -m hmac-sha1"), isNotRandom},
		"ControlPersist":   {runOpenSSH("-o ControlMaster=auto -o ControlPersist=60 -S $2/socket") + "; ssh -S $2/socket -O exit 127.0.0.1", isNotRandom},
		"paramiko CTR":     {"client paramiko aes256-ctr curve25519-sha256@libssh.org", isNotRandom},
		"paramiko CBC":     {"client paramiko aes128-cbc diffie-hellman-group14-sha1", isNotRandom},
		"asyncssh GCM":     {"client asyncssh aes128-gcm@openssh.com", isNotRandom},
		"asyncssh ChaCha":  {"client asyncssh chacha20-poly1305@openssh.com", isNotRandom},

		"secret paramiko X25519":   {"client paramiko aes128-ctr curve25519-sha256@libssh.org", isSharedSecret},
		"secret paramiko P-384":    {"client paramiko aes256-ctr ecdh-sha2-nistp384", isSharedSecret},
		"secret paramiko group 14": {"client paramiko aes128-cbc diffie-hellman-group14-sha1", isSharedSecret},
		"secret asyncssh":          {"client asyncssh chacha20-poly1305@openssh.com", isSharedSecret},

		"random X25519":   {runOpenSSH("-o KexAlgorithms=curve25519-sha256 -c aes128-gcm@openssh.com"), isNotCipherKey},
		"random P-256":    {"client paramiko aes128-ctr ecdh-sha2-nistp256", isNotCipherKey},
		"random group 14": {"client paramiko aes128-ctr diffie-hellman-group14-sha1", isNotCipherKey},
		"random group 16": {"client paramiko aes128-ctr diffie-hellman-group16-sha512", isNotCipherKey},
		"random exchange": {"client paramiko aes128-ctr diffie-hellman-group-exchange-sha256", isNotCipherKey},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lines, reasons := decodeRequests(t, recordScript(t, test.script, port, test.isKept), port)
			slices.Sort(lines)
			expected := []string{
				"acknowledged show running-config interface Gi0/1 -> interface GigabitEthernet0/1",
				"acknowledged show running-config interface Gi0/2 -> interface GigabitEthernet0/2",
			}
			if !slices.Equal(lines, expected) || reasons != nil {
				t.Errorf("decoded %q with the fallbacks %q, expected %q", lines, reasons, expected)
			}
		})
	}
}

// Only OpenSSH's own server has compression and NTRU Prime.
func TestCompressedSessionIsDecryptedAcrossKeyExchanges(t *testing.T) {
	t.Parallel()
	servers, err := services.Start(t.Context(), services.SSH)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = servers.Stop() })
	port := servers.GetVariable("SSH_PORT")
	script := `for i in {1..40}; do echo show $i $(head -c 300 /dev/urandom | base64 -w0); done | (cat; echo exit) |
		ssh -T -C -c aes128-ctr -m umac-64-etm@openssh.com -o RekeyLimit=4K -o KexAlgorithms=sntrup761x25519-sha512@openssh.com -i ` + servers.GetVariable("SSH_KEY") + " 127.0.0.1"
	for name, isKept := range map[string]func(*event.Event) bool{"keys": isNotRandom, "random bytes": isNotCipherKey} {
		lines, reasons := decodeRequests(t, recordScript(t, script, port, isKept), port)
		if count := strings.Count(strings.Join(lines, "\n"), "acknowledged show "); count != 40 || reasons != nil {
			t.Errorf("with %s decoded %d commands with the fallbacks %q, expected 40: %q", name, count, reasons, lines)
		}
	}
}

func TestRefusedLoginIsAFailedRequest(t *testing.T) {
	t.Parallel()
	servers, err := services.Start(t.Context(), services.SSH)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = servers.Stop() })
	port := servers.GetVariable("SSH_PORT")
	script := `ssh-keygen -q -N "" -t ed25519 -f $2/key; ssh -o BatchMode=yes -i $2/key nobody@127.0.0.1 true || true
		ssh -i $2/key -i ` + servers.GetVariable("SSH_KEY") + " 127.0.0.1 true"
	lines, _ := decodeRequests(t, recordScript(t, script, port, isNotRandom), port)
	failed := slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return !strings.HasPrefix(line, "failed ") })
	if len(failed) != 1 || !strings.HasPrefix(failed[0], `failed login nobody -> authentication failed with "publickey"`) {
		t.Errorf("decoded %q, expected only the first login to fail", lines)
	}
}

func TestNETCONFOfNcclientIsDecoded(t *testing.T) {
	t.Parallel()
	port := startRouter(t)
	lines, _ := decodeRequests(t, recordScript(t, "client ncclient", port, isNotRandom), port)
	expected, err := os.ReadFile("testdata/ncclient.golden")
	actual := strings.Join(slices.DeleteFunc(lines, func(line string) bool { return strings.HasSuffix(line, "<- hello") }), "\n") + "\n"
	if actual != string(expected) || err != nil {
		t.Errorf("testdata/ncclient.golden differs (%v); actual:\n%s", err, actual)
	}
}

func TestConnectionWithoutKeysStaysOpaque(t *testing.T) {
	t.Parallel()
	port := startRouter(t)
	log := recordScript(t, "ssh"+showBoth+"1", port, func(input *event.Event) bool { return isNotRandom(input) && isNotCipherKey(input) })
	lines, reasons := decodeRequests(t, log, port)
	if len(lines) < 3 || !strings.Contains(lines[0], "SSH-2.0-") || !slices.Equal(reasons, []string{ssh.ErrNoKey.Error()}) {
		t.Errorf("decoded %q with the fallbacks %q, expected the ciphertext and ErrNoKey", lines, reasons)
	}
}
