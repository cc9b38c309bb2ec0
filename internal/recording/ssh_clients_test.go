package recording

import (
	"slices"
	"strings"
	"testing"
)

func TestServerBehindAControlMasterIsAPeer(t *testing.T) {
	const socketPath = "/run/cp/5c41"
	for command, expected := range map[string]string{
		`ssh|-C|-o|Port=830|-o|ControlPath="/run/cp/5c41"|-tt|10.1.0.7|ls|-p|1`:     "10.1.0.7:830",
		`/usr/bin/ssh|-oForwardX11 no|-oControlPath /run/cp/5c41|-s|--|edge-1|sftp`: "edge-1:22",
		`ssh|-4S|/run/cp/5c41|admin@fd00::7|-p2222|-p|22|uptime`:                    "[fd00::7]:2222",
		`ssh|-S|/run/cp/5c41|-o|HostName=10.1.0.8|alias`:                            "10.1.0.8:22",
		`ssh|-S|/run/cp/5c41|-O|exit|edge-1`:                                        "",
		`ssh|-S|/run/cp/other|edge-1`:                                               "",
		`ssh|edge-1`:                                                                "",
		`echo|-S|/run/cp/5c41|edge-1`:                                               "",
	} {
		manifest := Manifest{Peers: []string{socketPath}, Processes: []ProcessEntry{{Argv: strings.Split(command, "|")}}}
		servers := slices.DeleteFunc(manifest.listPeers(), func(peer string) bool { return peer == socketPath })
		if actual := strings.Join(servers, " "); actual != expected {
			t.Errorf("the servers of %s are %q, expected %q", command, actual, expected)
		}
	}
	for pattern, expected := range map[string]bool{"edge-1": true, "edge-1:22": true, ":22": true, "edge-1:23": false,
		"edge-12": false} {
		if MatchPeer(pattern, "edge-1:22") != expected {
			t.Errorf("MatchPeer(%q, edge-1:22) is %v, expected %v", pattern, !expected, expected)
		}
	}
}

func FuzzParseSSHCommand(f *testing.F) {
	f.Add(`-o|ControlPath="/run/cp"|-p|830|admin@edge-1|ls`)
	f.Fuzz(func(t *testing.T, command string) {
		if _, controlPath := parseSSHCommand(strings.Split(command, "|")); !strings.Contains(command, controlPath) {
			t.Errorf("the ControlPath %q is no part of %q", controlPath, command)
		}
	})
}
