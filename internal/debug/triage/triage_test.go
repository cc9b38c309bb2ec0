package triage

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise/internal/debug/message"
	"reprise/internal/model/event"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
)

func getGroupID(text string, arguments ...string) string {
	return computeGroupID(
		&event.Script{Name: "push", Host: "ops", Argv: arguments},
		"exited with 1",
		[]message.Message{{Text: text}},
	)
}

func TestMessagesOfOneBugShareAGroup(t *testing.T) {
	for _, pair := range [][2]string{
		{"timeout after 5.02s on 10.0.0.1:22", "timeout after 30s on 10.0.7.19:830"},
		{"Fri Jan 8 10:00:01 2027 no reply from sw-17.example.net",
			"Sat Feb 20 23:10:11 2027 no reply from core.example.org"},
		{"no reply on port 401 of 10.0.0.1:404 in 500 ms", "no reply on port 7 of 10.0.0.1:22 in 9 ms"},
		{"401 devices lack vlan 503, see 1.404", "7 devices lack vlan 8, see 1.5"},
		{"device 401 did not answer", "device 503 did not answer"},
		{"missing vlans: [10, 20]", "missing vlans: [7]"},
		{"missing: ['sw1', 'sw2']", "missing: ['sw9']"},
		{"[Errno 2] No such file or directory: '/tmp/tmpabcde'", "[Errno 2] No such file or directory: '/tmp/tmpzyxwv'"},
		{"error: 10.0.0.1 is down", "error: 172.16.0.1 is down"},
		{`fatal: [paris]: FAILED! => {"msg": "paris is locked"}`, `fatal: [oslo]: FAILED! => {"msg": "oslo is locked"}`},
		{`failed: [paris -> localhost] (item=ntp) => {"item": "ntp"}`,
			`failed: [oslo -> localhost] (item=dns) => {"item": "dns"}`},
		{"sw1 " + strings.Repeat("no reply ", 99), "sw100 " + strings.Repeat("no reply ", 99)},
	} {
		if getGroupID(pair[0]) != getGroupID(pair[1]) {
			t.Errorf("%q have different groups", pair)
		}
	}
	if getGroupID("lock timeout", "push") != getGroupID("lock timeout", "timeout", "60", "push") {
		t.Error("a wrapper separates groups")
	}
	if getGroupID("no route to berlin", "push", "--site=berlin") != getGroupID("no route to oslo", "push", "--site=oslo") {
		t.Error("an argument in the message separates groups")
	}
}

func TestDifferentErrorsHaveDifferentGroups(t *testing.T) {
	for _, pair := range [][2]string{
		{"HTTP 409", "HTTP 503"},
		{"unexpected reply <Response [401]>", "unexpected reply <Response [503]>"},
		{"unexpected 401 status", "unexpected 503 status"},
		{"with a status of 401", "with a status of 503"},
		{"status_code=401", "status_code=503"},
		{"HTTP/1.1 401", "HTTP/1.1 503"},
		{`{"status":401}`, `{"status":503}`},
		{"PUT /config returned 401.", "PUT /config returned 503."},
		{"curl: (22) The requested URL returned error: 404", "curl: (22) The requested URL returned error: 500"},
		{`{"error": "conflict"}`, `{"error": "timeout"}`},
		{"psycopg2.errors.DeadlockDetected: failed", "psycopg2.errors.UniqueViolation: failed"},
		{"TimeoutError: timed out", "ConnectionResetError: timed out"},
	} {
		if getGroupID(pair[0]) == getGroupID(pair[1]) {
			t.Errorf("%q share a group", pair)
		}
	}
}

func TestGroupFollowsASourceLineThatHasMoved(t *testing.T) {
	getID := func(text string, line int, source string) string {
		location := message.Location{File: "/opt/push.py", Line: line, Function: "main", Source: source}
		return computeGroupID(
			&event.Script{Name: "push"},
			"exited with 1",
			[]message.Message{{Text: text, Location: location}},
		)
	}
	original := getID("KeyError: 'berlin'", 7, "sites[name]")
	if getID("KeyError: 'oslo'", 9, "sites[name]") != original ||
		getID("KeyError: 'berlin'", 7, "vlans[name]") == original {
		t.Error("the group does not depend on just the text of the line")
	}
}

func TestStateAndReportFollowTheHistory(t *testing.T) {
	now := time.Now()
	name := func(kind string, age time.Duration) string { return getRecordName(kind, now.Add(-age)) }
	firstReport := getRecordName(reportedKind, time.Unix(0, 0))
	for _, test := range []struct {
		records     []string
		lastAge     time.Duration
		state       State
		needsReport bool
	}{
		{[]string{name(openedKind, time.Hour)}, time.Hour, StateNew, true},
		{[]string{name(openedKind, time.Hour), firstReport}, time.Minute, StateNew, false},
		{[]string{name(openedKind, 48*time.Hour)}, time.Minute, StateOpen, false},
		{[]string{name(openedKind, time.Hour), name(resolvedKind, time.Minute)}, time.Hour, StateResolved, false},
		{[]string{name(openedKind, time.Hour), name(openedKind, 0), firstReport, name(resolvedKind, time.Minute)},
			0, StateReopened, true},
		{[]string{name(openedKind, 0), name(reportedKind, time.Minute), name(resolvedKind, time.Minute)},
			0, StateReopened, false},
	} {
		run := &quorum.Run{}
		for _, record := range test.records {
			run.Records = append(run.Records, quorum.Object{Info: object.Info{Key: object.Key{Name: record}}})
		}
		known, group := parseHistory(run), Group{FirstTime: now.Add(-test.lastAge), LastTime: now.Add(-test.lastAge)}
		if group.applyHistory(known, now); group.State != test.state || known.needsReport(now) != test.needsReport {
			t.Errorf(
				"%q: state %s and report %t, expected %s and %t",
				test.records,
				group.State,
				known.needsReport(now),
				test.state,
				test.needsReport,
			)
		}
	}
}

func TestSSHOfAJobRunnerJoinsTheGroupOfItsRemoteScript(t *testing.T) {
	findName := func(waitStatus int64, remoteCommand string) string {
		script := &event.Script{Name: "ssh", Argv: []string{"ssh", "host2", remoteCommand}}
		return cmp.Or(findRemoteScript(&event.Process{Script: script, WaitStatus: waitStatus}), script).Name
	}
	const command = "env A=1 reprise record --label a=b -- timeout 9 /opt/push.sh 1"
	actual := []string{
		findName(1<<8, command), findName(1<<8, "reprise record --name=job -- ./push.sh"),
		findName(sshErrorStatus, command), findName(1<<8, "/opt/push.sh 1"),
	}
	if expected := []string{"push", "job", "ssh", "ssh"}; !slices.Equal(actual, expected) {
		t.Errorf("the scripts are %q, expected %q", actual, expected)
	}
	groups := groupFailures([]Failure{{Group: "a", Run: "job"}, {Group: "a", Run: "runner", IsRelayed: true}})
	if len(groups) != 1 || groups[0].Count != 1 || groups[0].ExampleRun != "job" {
		t.Errorf("the groups are %+v, expected one with the failure of job", groups)
	}
}
