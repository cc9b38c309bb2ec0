package live

import (
	"context"
	"errors"
	"net/netip"
	"strings"
	"syscall"
	"testing"

	"reprise/internal/model/event"
)

// The checker only compares addresses, and names resolve from a table: nothing is contacted.
func TestScratchAddressRules(t *testing.T) {
	names := map[string][]string{"scratch.test": {"198.51.100.7"}, "mixed.test": {"127.0.0.1", "203.0.113.5"}, "alias.test": {"192.0.2.9"}}
	checker := &addressChecker{
		allowlist:      []string{"192.0.2.0/24", "scratch.test:7000", "2001:db8::1"},
		localAddresses: []netip.Addr{netip.MustParseAddr("198.51.100.1")},
		recorded: map[netip.AddrPort]bool{netip.MustParseAddrPort("192.0.2.9:6379"): true,
			netip.MustParseAddrPort("127.0.0.1:5432"): true, netip.MustParseAddrPort("198.51.100.1:2379"): true},
		lookUpHost: func(_ context.Context, host string) (addresses []netip.Addr, err error) {
			if address, err := netip.ParseAddr(host); err == nil {
				return []netip.Addr{address}, nil
			}
			for _, text := range names[host] {
				addresses = append(addresses, netip.MustParseAddr(text))
			}
			if addresses == nil {
				err = errors.New("no such host")
			}
			return addresses, err
		},
	}
	const isRecorded, isNotAllowed, isMalformed = "appears in the recording", "neither loopback nor", "is not HOST:PORT"
	for scratch, expected := range map[string]string{
		"127.0.0.1:6379": "", "[::1]:7000": "", "192.0.2.9:6380": "", "scratch.test:7000": "", "198.51.100.7:7000": "", "[2001:db8::1]:1": "",
		"192.0.2.9:6379": isRecorded, "alias.test:6379": isRecorded, "[::ffff:192.0.2.9]:6379": isRecorded,
		"127.0.0.2:5432": isRecorded, "[::1]:5432": isRecorded, "127.0.0.1:2379": isRecorded,
		"scratch.test:7001": isNotAllowed, "mixed.test:7000": isNotAllowed, "203.0.113.5:7000": isNotAllowed, "0.0.0.0:7000": isNotAllowed,
		"missing.test:7000": "does not resolve", "127.0.0.1": isMalformed, ":7000": isMalformed, "127.0.0.1:0": isMalformed, "127.0.0.1:redis": isMalformed,
	} {
		_, err := checker.resolveScratch(t.Context(), scratch)
		if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error %v, expected %q", scratch, err, expected)
		}
	}
}

func TestUnsuitableRecordingsAreRefused(t *testing.T) {
	const scratch = "127.0.0.1:7000"
	withFailedConnect, withGap := newLostUpdateLog(), newLostUpdateLog()
	withFailedConnect.AddScript("prober", "192.0.2.1").ConnectSocket(4, "127.0.0.1:50000", scratch).SetErrno(syscall.ECONNREFUSED).ExitProcess(1)
	truncated := addClient(withGap, "truncated")
	addCommand(truncated, "INCR counter", ":1")
	truncated.AddGap(event.GapLostTail, event.UnknownCount)
	for _, test := range []struct {
		log      event.Log
		routes   []string
		expected string
	}{
		{withFailedConnect, nil, "appears in the recording"},
		{newExchangeLog("", "CONNECT "+scratch+" HTTP/1.1\r\n\r\n", "HTTP/1.1 200 OK\r\n\r\n", "PING\r\n", "+PONG\r\n"), nil, "through a proxy"},
		{withGap, nil, `"truncated" has a gap (lost_tail)`},
		{newExchangeLog("", "\x16\x03\x01\x00\x01\x01", "\x16\x03\x03\x00\x01\x02"), nil, "is encrypted"},
		{newExchangeLog("SSH-2.0-server\r\n", "SSH-2.0-client\r\n", "\x00\x00"), nil, "is encrypted"},
		{newExchangeLog("", "\x00\x00\x00\x08\x04\xd2\x16\x2f", "S"), nil, "is encrypted"},
		{newLostUpdateLog(), []string{scratch}, "is not RECORDED_ADDRESS=SCRATCH_ADDRESS"},
		{newLostUpdateLog(), []string{"192.0.2.9:1=" + scratch}, `no hidden component "192.0.2.9:1"`},
		{newLostUpdateLog(), []string{recordedPeer + "=" + scratch, recordedPeer + "=" + scratch}, "given twice"},
	} {
		options := newOptions(t, test.log, scratch, 0)
		if test.routes != nil {
			options.Routes = test.routes
		}
		_, err := Prepare(t.Context(), options)
		if refusal, isRefused := errors.AsType[*RefusalError](err); !isRefused || !strings.Contains(refusal.Reason, test.expected) {
			t.Errorf("error %v, expected a refusal with %q", err, test.expected)
		}
	}
}
