package e2e

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"reprise/testbed/driver"
)

// startTLSServer serves one document at every path. It returns a function that makes a shell script with URL, PORT and CA.
func (f fixture) startTLSServer(config *tls.Config) func(script string) driver.Command {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	f.requireNoError(err)
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour)}
	template.Subject.CommonName = "server"
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	f.requireNoError(err)
	certificatePath := filepath.Join(f.TempDir(), "ca.pem")
	f.requireNoError(os.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600))

	var document atomic.Value
	document.Store([]byte("initial-document" + strings.Repeat(" ", 100_000)))
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if body, _ := io.ReadAll(request.Body); len(body) > 0 {
			document.Store(body)
			return
		}
		_, _ = response.Write(document.Load().([]byte))
	}))
	server.TLS, server.Config.ErrorLog = config, log.New(io.Discard, "", 0)
	config.Certificates = []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}
	server.StartTLS()
	f.Cleanup(server.Close)
	_, port, _ := net.SplitHostPort(server.Listener.Addr().String())
	return func(script string) driver.Command {
		command := f.newScript("bash", "-c", script)
		command.Environment = append(command.Environment, "URL="+server.URL+"/vlans", "PORT="+port, "CA="+certificatePath,
			"NODE_EXTRA_CA_CERTS="+certificatePath, "no_proxy=127.0.0.1", "HOME="+command.Directory, "PATH="+os.Getenv("PATH"))
		return command
	}
}

func (f fixture) requireOutputText(expected string, arguments ...string) string {
	f.Helper()
	output := f.cluster.RequireSuccess(arguments...)
	if !strings.Contains(output, expected) {
		f.Errorf("%v prints %.2000s, expected %q", arguments, output, expected)
	}
	return output
}

const (
	wgetCommand = `wget --no-hsts -qO- --ca-certificate "$CA" "$URL"`
	fetchCode   = `'fetch(process.env.URL).then(response => response.text()).then(text => console.log(text.length))'`
)

func TestTLSOfLibrariesWithoutHooksIsDecrypted(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		newClient := f.startTLSServer(&tls.Config{MinVersion: tls.VersionTLS12, MaxVersion: version})
		for program, script := range map[string]string{
			"wget": wgetCommand + " | wc -c",
			"git":  `! GIT_SSL_CAINFO=$CA git ls-remote --exit-code "$URL"`,
			"node": "node -e " + fetchCode,
			"bun":  "bun -e " + fetchCode,
			"uv":   `! uv pip install --no-cache --python /usr/bin/python3 --target . --allow-insecure-host 127.0.0.1 --index-url "$URL" name`,
		} {
			run := fmt.Sprintf("%s-%x", program, version)
			f.runSubtest(run, func(f fixture) {
				if _, err := exec.LookPath(program); err != nil {
					f.Skipf("%v; scripts/install-corpus-programs.sh installs it", err)
				}
				recorded := f.recordScript(run, newClient(script))
				f.requireOutputText("acknowledged  GET /vlans", "history", run, "--peer", "127.0.0.1")
				f.requireOutputText("GET /vlans", "dump", run)
				f.requireOutputText("tls_read", "grep", "initial-document", run)
				f.requireOutputText("encrypted, readable", "peers", run)
				f.requireReproduction(run, recorded)
			})
		}
	}
}

func TestDecryptedTLSIsOrderedAndMasked(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	newClient := f.startTLSServer(&tls.Config{MinVersion: tls.VersionTLS13})
	const writer = `node -e 'fetch(process.env.URL, {method: "PUT", body: "vlan-4711", headers: {["Author" + "ization"]: "Bearer " + "k7Qz".repeat(5)}})'`
	f.requireSuccess(f.client.NewRecordCommand("order", "writer", newClient(writer)))
	f.requireSuccess(f.client.NewRecordCommand("order", "reader", newClient(wgetCommand)))
	f.requireOutputText("/vlans", "edges", "order", "--inferred")
	const token = "k7Qzk7Qz" // grep truncates the rest
	f.requireOutputText(token, "grep", "Bearer", "order", "--reveal")
	if output := f.requireOutputText("tls_write", "grep", "Authorization", "order"); strings.Contains(output, token) {
		t.Errorf("grep prints the token: %s", output)
	}
}

func TestDecryptionFollowsKeyUpdate(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	newClient := f.startTLSServer(&tls.Config{MinVersion: tls.VersionTLS13})
	f.recordScript("update", newClient(`printf 'GET /vlans HTTP/1.0\n^rekey^\n\n' | gnutls-cli --inline-commands --insecure -p "$PORT" 127.0.0.1`))
	f.requireOutputText("GET /vlans -> 200", "history", "update", "--peer", "127.0.0.1")
}

func TestLDAPOverGnuTLSIsSearchable(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	newClient := f.startTLSServer(&tls.Config{MinVersion: tls.VersionTLS13})
	// The server rejects the request at the newline.
	f.recordScript("ldap", newClient(`! LDAPTLS_REQCERT=never ldapsearch -x -H "ldaps://127.0.0.1:$PORT" -D cn=operator -w $'a\nb'`))
	f.requireOutputText("tls_write", "grep", "cn=operator", "ldap")
}

func TestPeersNamesUnreadableLibrary(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	suites := []uint16{tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256}
	newClient := f.startTLSServer(&tls.Config{MinVersion: tls.VersionTLS12, MaxVersion: tls.VersionTLS12, CipherSuites: suites})
	f.recordScript("chacha", newClient(wgetCommand))
	f.requireOutputText("not readable: TLS of GnuTLS: the cipher suite TLS_ECDHE_ECDSA_WITH_CHACHA20", "peers", "chacha")
}

func TestJavaTLSIsDecrypted(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		for _, curve := range []tls.CurveID{tls.X25519, tls.CurveP384} { // the second needs a HelloRetryRequest
			run := fmt.Sprintf("java-%x-%d", version, curve)
			f.runSubtest(run, func(f fixture) {
				newClient := f.startTLSServer(&tls.Config{MinVersion: tls.VersionTLS12, MaxVersion: version, CurvePreferences: []tls.CurveID{curve}})
				f.requireSuccess(newClient(`keytool -importcert -noprompt -file "$CA" -keystore "$CA.jks" -storetype jks -storepass unused`))
				f.recordScript(run, newClient(`java -Djavax.net.ssl.trustStore="$CA.jks" -Dhttp.keepAlive=false `+
					`-XX:TieredStopAtLevel=1 `+f.getTestdataPath("TLSClient.java")+` "$URL" 6`))
				if history := f.cluster.RequireSuccess("history", run, "--peer", "127.0.0.1"); strings.Count(history, "-> 200") != 6 {
					f.Errorf("history prints %s, expected 6 replies", history)
				}
			})
		}
	}
}
