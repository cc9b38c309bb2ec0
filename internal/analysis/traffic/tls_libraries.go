package traffic

import (
	"bytes"
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/analysis/protocol/tlsrecord"
	"reprise/internal/model/event"
)

// unhookedLibraries are the shared TLS libraries whose plaintext is not recorded, by a part of their path.
var unhookedLibraries = []struct{ pathPart, name string }{
	{"/libjvm.so", "Java's JSSE"}, {"/libgnutls.so", "GnuTLS"}, {"/libssl3.so", "NSS"},
	{"/libmbedtls.so", "Mbed TLS"}, {"/libwolfssl.so", "wolfSSL"}, {"/libs2n.so", "s2n-tls"},
}

// tlsLibraries tracks which code of a process may have run a TLS session.
type tlsLibraries struct {
	programPath string
	names       []string
}

func (l *tlsLibraries) addInput(input *event.Event) {
	if input.Call == event.CallImage {
		*l = tlsLibraries{programPath: string(input.Buffers.Find(event.RolePath))}
	}
	if input.Call != unix.SYS_MMAP {
		return
	}
	mappedPath := input.Buffers.Find(event.RoleFilePath)
	for _, library := range unhookedLibraries {
		if bytes.Contains(mappedPath, []byte(library.pathPart)) && !slices.Contains(l.names, library.name) {
			l.names = append(l.names, library.name)
		}
	}
}

func (l *tlsLibraries) formatNames() string {
	if len(l.names) > 0 {
		return strings.Join(l.names, " or ")
	}
	if l.programPath == "" {
		return "a library of the parent process"
	}
	return fmt.Sprintf("the library in %q", path.Base(l.programPath))
}

// addEncryption adds to the statistics of a connection whether it uses TLS, and why that is not readable.
func (d *Decoder) addEncryption(connection *Connection, statistics decode.Statistics) decode.Statistics {
	statistics.IsEncrypted = statistics.IsEncrypted || connection.IsTLS
	state := connection.tls
	connection.HasOnlyHandshake = state != nil && state.decryption != nil && !connection.IsTLS && !state.hasSentData && !state.hasInterruptedWrite
	switch {
	case !statistics.IsEncrypted || connection.ssh != nil:
	case state != nil && state.hasInterruptedWrite:
		statistics.UnreadableReason = errInterruptedWrite.Error()
	case state == nil || state.decryption == nil:
		if !connection.IsTLS {
			statistics.UnreadableReason = "the handshake was not recognized"
		}
	case state.decryption.HasKey() && state.decryption.GetError() == nil && !state.decryption.AwaitsKey():
	case !connection.IsTLS && !state.hasSentData:
		statistics.UnreadableReason = "a TLS session has only a handshake"
	case !connection.IsTLS || state.isDecrypted:
		cause := cmp.Or(state.decryption.GetError(), tlsrecord.ErrNoKey)
		statistics.UnreadableReason = fmt.Sprintf("TLS of %s: %v", state.libraryNames, cause)
	}
	return statistics
}
