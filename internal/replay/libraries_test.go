package replay_test

import (
	"os/exec"
	"slices"
	"testing"

	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
	"reprise/internal/model/masking"
)

// bundleScript renames the libraries as auditwheel does. The padding stands for debug information,
// after which patchelf appends a segment whose file offset exceeds its address.
const bundleScript = `
libraries=/usr/lib/x86_64-linux-gnu
for name in ssl crypto; do
    cp $libraries/lib$name.so.3 lib$name-0123abcd.so.3
    truncate -s +1M lib$name-0123abcd.so.3
    patchelf --set-soname lib$name-0123abcd.so.3 lib$name-0123abcd.so.3
done
cp /usr/lib/python3*/lib-dynload/_ssl.*.so _ssl.so
for file in _ssl.so libssl-*; do
    patchelf --replace-needed libssl.so.3 libssl-0123abcd.so.3 --replace-needed libcrypto.so.3 libcrypto-0123abcd.so.3 $file
    patchelf --set-rpath '$ORIGIN' $file
done`

const bundledProgram = `
import ctypes, sys
ctypes.CDLL('libssl.so.3')
sys.path.insert(0, sys.argv[1])
import ssl
assert 'libssl-0123abcd' in open('/proc/self/maps').read()
first, second, sessions = ssl.MemoryBIO(), ssl.MemoryBIO(), []
for side, incoming, outgoing in (ssl.PROTOCOL_TLS_CLIENT, first, second), (ssl.PROTOCOL_TLS_SERVER, second, first):
    context = ssl.SSLContext(side)
    context.check_hostname, context.verify_mode, context.maximum_version = False, ssl.CERT_NONE, ssl.TLSVersion.TLSv1_2
    context.set_ciphers('AECDH:@SECLEVEL=0')
    sessions.append(context.wrap_bio(incoming, outgoing, server_side=side == ssl.PROTOCOL_TLS_SERVER))
for session in sessions * 3:
    try:
        session.do_handshake()
    except ssl.SSLWantReadError:
        pass
sessions[0].write(b'plaintext')
print(sessions[1].read(), ssl.RAND_bytes(8))`

func listInputs(log *shimtest.Log, call event.Call) []event.Event {
	return slices.DeleteFunc(slices.Concat(log.Events...), func(input event.Event) bool { return input.Call != call })
}

func TestBundledLibraryIsHookedBesideTheSystemLibrary(t *testing.T) {
	t.Parallel()
	bundle := exec.Command("bash", "-ec", bundleScript)
	bundle.Dir = t.TempDir()
	if output, err := bundle.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	log, outcome := shimtest.Record(t, python, "-c", bundledProgram, bundle.Dir)
	for _, call := range []event.Call{event.CallTLSWrite, event.CallTLSRead} {
		if inputs := listInputs(log, call); len(inputs) != 1 || string(inputs[0].Buffers.Find(event.RolePayload)) != "plaintext" {
			t.Fatalf("recorded %d inputs of %s with outcome %+v, expected one with the plaintext", len(inputs), call, outcome)
		}
	}
	if inputs := listInputs(log, event.CallCipherKey); len(inputs) > 4 {
		t.Errorf("recorded %d keys, expected none for the random generator", len(inputs))
	}
	requireReproduced(t, log, outcome)
}

func TestRepeatedKeyIsRecordedOnceAndNeverDisplayed(t *testing.T) {
	t.Parallel()
	log, outcome := shimtest.Record(t, python, "-c", `
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
for index in range(100):
    print(AESGCM(b'k' * 16).encrypt(bytes([index] * 12), b'text', None))`)
	inputs := slices.DeleteFunc(listInputs(log, event.CallCipherKey), func(input event.Event) bool {
		return string(input.Buffers.Find(event.RoleStruct)) != "kkkkkkkkkkkkkkkk"
	})
	if len(inputs) != 1 {
		t.Fatalf("recorded the key %d times with outcome %+v, expected once", len(inputs), outcome)
	}
	formatter := display.Formatter{Reveal: true}
	expected := "cipher_key(" + masking.Mask + ", 16, " + masking.Mask + ", 12) = 12"
	if text := formatter.FormatEvent(&inputs[0]); text != expected {
		t.Errorf("the key is displayed as %s, expected %s", text, expected)
	}
	requireReproduced(t, log, outcome)
}
