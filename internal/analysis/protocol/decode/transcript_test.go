package decode

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/device"
	"reprise/internal/analysis/protocol/netconf"
)

// A file of testdata/transcripts is written by hand after the vendors' manuals. "= PROTOCOL" starts a connection, where
// "detect" and "exec" are also protocols. A line that starts with ">" is sent and one with "<" is received, as a Go string without its quotes.
func readTranscripts(t testing.TB, pattern string) map[string][]capture {
	paths, _ := filepath.Glob(filepath.Join("testdata", "transcripts", pattern+".txt"))
	files := map[string][]capture{}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		var captures []capture
		for line := range strings.Lines(string(text)) {
			switch marker, rest, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " "); marker {
			case "=":
				selected, _ := FindProtocol(rest) // nil detects it
				if rest == "exec" {
					selected = &device.ExecProtocol
				}
				captures = append(captures, capture{options: Options{Protocol: selected}})
			case "<", ">":
				content, err := strconv.Unquote(`"` + strings.ReplaceAll(rest, `"`, `\"`) + `"`)
				if err != nil {
					t.Fatalf("%s: %q: %v", path, line, err)
				}
				last := &captures[len(captures)-1]
				last.transfers = append(last.transfers, transfer{marker == ">", []byte(content)})
			}
		}
		files[strings.TrimSuffix(path, ".txt")] = captures
	}
	return files
}

func TestTranscriptsMatchGoldenFiles(t *testing.T) {
	for path, captures := range readTranscripts(t, "*") {
		var actual string
		for _, input := range captures {
			actual += decodeCapture(input, keepWhole) + "\n"
			for size := range len(input.transfers) {
				checkInvariants(t, capture{input.options, input.transfers[:size+1]})
			}
		}
		if *shouldUpdate {
			if err := os.WriteFile(path+".golden", []byte(actual), 0o644); err != nil {
				t.Fatal(err)
			}
		}
		if expected, err := os.ReadFile(path + ".golden"); err != nil || string(expected) != actual {
			t.Errorf("%s.golden differs (%v); actual:\n%s", path, err, actual)
		}
	}
}

// listOperations returns the operations of a capture whose transfers are cut into chunks of chunkSize bytes.
func listOperations(input capture, chunkSize int) (operations []protocol.Operation) {
	connection := NewConnection(input.options, func(request *protocol.Request) {
		for _, operation := range request.Operations {
			operations = append(operations, operation.Clone())
		}
	})
	for index, next := range input.transfers {
		for chunk := range slices.Chunk(next.content, chunkSize) {
			addTransfer(connection, transfer{next.isSent, chunk}, index+1)
		}
	}
	connection.MarkEndOfStream()
	connection.Close()
	return operations
}

func TestTranscriptOperationsAreEqualAtEverySplitPoint(t *testing.T) {
	const maxChunkSize = 64
	for path, captures := range readTranscripts(t, "*") {
		for index, input := range captures {
			expected := listOperations(input, protocol.MaxBufferedSize)
			for size := 1; size < maxChunkSize && input.options.Protocol != &device.ExecProtocol; size++ {
				if actual := listOperations(input, size); !slices.EqualFunc(actual, expected, func(first, second protocol.Operation) bool { return first.String() == second.String() }) {
					t.Errorf("connection %d of %s has %d operations with chunks of %d bytes, expected the same %d", index, path, len(actual), size, len(expected))
					break
				}
			}
		}
	}
}

func TestDeviceCommandsConflictOnlyOnSharedSettings(t *testing.T) {
	const ios, junos = "configure terminal; ", "configure private; "
	for _, test := range []struct {
		first, second string
		isConflict    bool
	}{
		{junos + "set interfaces ge-0/0/1 description a; commit", junos + "set interfaces ge-0/0/2 description b; commit", false},
		{junos + "delete interfaces ge-0/0/1; commit", junos + "set interfaces ge-0/0/10 mtu 9000; commit", false},
		{junos + "set interfaces ge-0/0/1 gigether-options auto; commit", "show configuration interfaces ge-0/0/11", false},
		{junos + "set interfaces ge-0/0/1 description a", "show configuration interfaces", false},
		{junos + "delete interfaces ge-0/0/1; commit", junos + "edit interfaces ge-0/0/1; set unit 0 vlan-id 7; commit", true},
		{junos + "set int ge-0/0/1.0 desc a; commit", junos + "set interfaces ge-0/0/1 unit 0 description b; commit", true},
		{junos + "set interfaces ge-0/0/1 mtu 1500 description a; commit", junos + "set interfaces ge-0/0/1 description b; commit", true},
		{junos + "set interfaces ge-0/0/1 mtu 1500; commit", "show configuration int ge-0/0/1 mt", true},
		{junos + "edit interfaces ge-0/0/1 unit 0; up 1 set mtu 9000; commit", junos + "set interfaces ge-0/0/1 mtu 1500; commit", true},
		{junos + "edit interfaces ge-0/0/1; set mtu 9000; up commit", junos + "set interfaces ge-0/0/1 mtu 1500; commit", true},
		{junos + "edit interfaces ge-0/0/1; set mtu 9000; up 1; commit", junos + "set interfaces ge-0/0/2 mtu 1500; commit", false},
		{junos + "load merge /tmp/changes; commit", "show configuration system", true},
		{ios + "interface Gi0/1; description a", ios + "interface Gi0/10; description b", false},
		{ios + "interface Gi0/1; description a", ios + "interface Gi0/1; mtu 9000", false},
		{ios + "interface Gi0/1; description a", "show interfaces Gi0/1/1 status", false},
		{ios + "no vlan 1", ios + "vlan 12; name blue", false},
		{ios + "ntp server 10.0.0.1", ios + "ntp server 10.0.0.2", false},
		{ios + "ntp server 10.0.0.1", ios + "ntp server 10.0.0.10 prefer", false},
		{ios + "username ann privilege 1", ios + "no username anna", false},
		{ios + "int gi 0/1; desc a", ios + "interface GigabitEthernet0/1; description b", true},
		{ios + "interface range Gi0/1 - 4; shutdown", ios + "interface Gi0/3; no shut", true},
		{ios + "interface Gi0/1; no switchport", ios + "interface Gi0/1; sw acc vlan 7", true},
		{ios + "default interface Gi0/1", "sh run int gi0/1", true},
		{ios + "no vlan 10-20", ios + "vlan 12; name blue", true},
		{ios + "no ip route 10.0.0.0 255.0.0.0", ios + "ip route 10.0.0.0 255.0.0.0 10.1.1.1", true},
		{ios + "router bgp 1; no neighbor 10.0.0.1", ios + "router bgp 1; neighbor 10.0.0.1 remote-as 2", true},
		{ios + "router bgp 1; no neighbor 10.0.0.1", ios + "router bgp 1; address-family ipv4; neighbor 10.0.0.1 activate", true},
		{ios + "no access-list 10", ios + "ip access-list standard 10; permit any", true},
		{ios + "ip access-list extended EDGE; permit ip any any", ios + "no ip access-list EDGE", true},
		{ios + "vlan 12; name blue", "show vlan brief", true},
		{ios + "no vlan 12", "show interfaces Gi0/1 status", true},
		{ios + "system mtu jumbo 9000", "show interfaces Gi0/1", true},
		{junos + "delete vlans blue; commit", "show interfaces ge-0/0/1", true},
		{junos + "rollback 1", "show configuration system", true},
		{junos + "rollback 0", "show configuration system", true},
		{junos + "load replace /tmp/changes", "show configuration system", true},
	} {
		var operations [2][]protocol.Operation
		for side, line := range []string{test.first, test.second} {
			operations[side] = listOperations(capture{Options{Protocol: &device.ExecProtocol}, []transfer{{true, []byte(line + "\n")}, {false, []byte("\n")}}}, protocol.MaxBufferedSize)
		}
		isConflict := false
		for _, first := range operations[0] {
			for _, second := range operations[1] {
				isConflict = isConflict || (first.Kind.IsMutation() || second.Kind.IsMutation()) && (!first.IsIndirect || !second.IsIndirect) && protocol.MayOverlap(&first, &second)
			}
		}
		if isConflict != test.isConflict {
			t.Errorf("%q and %q conflict: %t, expected %t", test.first, test.second, isConflict, test.isConflict)
		}
	}
}

func TestWideCommandsInASectionHaveUnknownEffects(t *testing.T) {
	for _, line := range []string{"discard", "rollback running-config checkpoint a", "commit", "reload", "load replace disk0:a", "configure replace flash:a"} {
		input := capture{Options{Protocol: &device.ExecProtocol}, []transfer{{true, []byte("configure terminal; interface Gi0/1; " + line + "\n")}, {false, []byte("\n")}}}
		isUnknown := false
		connection := NewConnection(input.options, func(request *protocol.Request) { isUnknown = request.HasUnknownEffects })
		for index, next := range input.transfers {
			addTransfer(connection, next, index+1)
		}
		if connection.MarkEndOfStream(); connection.Close().Protocol != device.Name || !isUnknown {
			t.Errorf("%q has no unknown effects", line)
		}
	}
}

func fuzzTranscripts(f *testing.F, selected *protocol.Protocol, pattern string) {
	for _, captures := range readTranscripts(f, pattern) {
		for _, input := range captures {
			var seed []byte
			for _, next := range input.transfers {
				word := uint16(2 * len(next.content))
				if next.isSent {
					word++
				}
				seed = append(binary.BigEndian.AppendUint16(seed, word), next.content...)
			}
			f.Add(seed)
		}
	}
	fuzzTransfers(f, selected)
}

func FuzzDevice(f *testing.F)     { fuzzTranscripts(f, &device.Protocol, "[eij]*os") }
func FuzzDeviceExec(f *testing.F) { fuzzTranscripts(f, &device.ExecProtocol, "exec") }
func FuzzNETCONF(f *testing.F)    { fuzzTranscripts(f, &netconf.Protocol, "netconf") }

func TestDisconnectReleasesTheLockOfADevice(t *testing.T) {
	const hello = `<hello xmlns="urn:ietf:params:xml:ns:netconf:base:1.0"/>]]>]]>`
	for _, transfers := range [][]string{
		{"", "ops@edge1> ", "configure exclusive\n", "configure exclusive\r\n[edit]\r\nops@edge1# "},
		{hello, hello, `<rpc message-id="1"><lock><target><candidate/></target></lock></rpc>]]>]]>`, `<rpc-reply message-id="1"><ok/></rpc-reply>]]>]]>`},
	} {
		var releases []string
		connection := NewConnection(Options{}, func(request *protocol.Request) {
			for index := 0; request.Role == protocol.RoleDisconnect && index < len(request.Operations); index++ {
				releases = append(releases, request.Operations[index].String())
			}
		})
		for index, content := range transfers {
			addTransfer(connection, transfer{index%2 == 0, []byte(content)}, index+1)
		}
		if connection.Disconnect(protocol.Tag{Access: 9}); !slices.Equal(releases, []string{"unlock lock:candidate"}) {
			t.Errorf("%q ends with %q, expected the release of lock:candidate", transfers, releases)
		}
	}
}
