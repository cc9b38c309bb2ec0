package e2e

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise/internal/fleet/testcluster"
	"reprise/testbed/driver"
	"reprise/testbed/router"
	"reprise/testbed/stub"
)

// startRouter returns the port of an SSH router and the path of its order log.
func (f fixture) startRouter() (port, logPath string) {
	logPath = filepath.Join(f.TempDir(), "order.jsonl")
	server, err := router.StartSSH(stub.Config{OrderLogPath: logPath, MaxDelay: 4 * time.Millisecond})
	f.requireNoError(err)
	f.Cleanup(func() { f.requireNoError(server.Close()) })
	_, port, _ = net.SplitHostPort(server.GetAddress())
	return port, logPath
}

func (f fixture) requireOutputParts(arguments []string, expectedParts ...string) (output string) {
	f.Helper()
	output = f.runCommand(f.client.NewCommand(arguments...)).Stdout
	if missing := slices.DeleteFunc(expectedParts, func(part string) bool { return strings.Contains(output, part) }); len(missing) > 0 {
		f.Errorf("the output of %q lacks %q:\n%.8000s", arguments, missing, output)
	}
	return output
}

// requireTrunkRace checks a run in which two clients added the VLANs 10 and 20 to one trunk, and the first write was lost.
func (f fixture) requireTrunkRace(run, logPath string) {
	f.Helper()
	const key = "interface GigabitEthernet0/9 switchport trunk allowed vlan"
	entries, err := stub.ReadOrderLog(logPath)
	f.requireNoError(err)
	writes := slices.DeleteFunc(entries, func(entry stub.OrderEntry) bool { return !strings.HasPrefix(entry.Arguments[0], "switchport") })
	lost, kept := writes[0].Arguments[0], writes[1].Arguments[0]
	// No experiment can change a reply inside SSH.
	explanation := f.requireOutputParts([]string{"why", run, "--experiments=false"}, "cause: lost update", key, "show running-config")
	if f.Log(explanation); !regexp.MustCompile(lost + `.*<== lost write(?s:.*)` + kept + `.*<== overwrites it`).MatchString(explanation) {
		f.Errorf("why does not show that %q overwrote %q", kept, lost)
	}
	f.requireOutputParts([]string{"history", run, "--key", key}, lost, kept)
	if report := f.replayRun(run).Report; report.Status != "reproduced" {
		f.Errorf("the replay ended with %+v", report)
	}
}

func (f fixture) requireEveryOrdering(run, logPath string) {
	f.Helper()
	score := f.scoreDeviceEdges(run, logPath)
	if f.Log(score); score.wrongCounts["proven"]+score.wrongCounts["likely"] > 0 || score.foundCount < score.orderingCount || score.orderingCount == 0 {
		f.Errorf("the edges score %s, expected every ordering and no wrong edge but guesses", score)
	}
}

func TestNetmikoScriptsRaceOnOneDevice(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	port, logPath := f.startRouter()
	var waitFunctions []func() driver.Result
	for _, vlan := range []string{"10", "20"} {
		script := f.newScript(python, "-B", "-W", "ignore", f.getTestdataPath("devices/add_vlan.py"), port, vlan)
		waitFunctions = append(waitFunctions, f.startCommand(f.client.NewRecordCommand("trunk", "vlan"+vlan, script)))
	}
	if first, second := waitFunctions[0](), waitFunctions[1](); strings.Count(first.Stderr+second.Stderr, "is missing from the trunk") != 1 {
		t.Fatalf("the scripts ended with %+v and %+v, expected one lost VLAN", first, second)
	}
	f.requireTrunkRace("trunk", logPath)
	f.requireEveryOrdering("trunk", logPath)

	f.requireOutputParts([]string{"peers", "trunk"}, "device")
	if races := f.requireOutputParts([]string{"races", "trunk"}, "allowed vlan"); strings.Contains(races, "description") {
		t.Errorf("the descriptions of two interfaces conflict:\n%s", races)
	}
	shown := f.requireOutputParts([]string{"dump", "trunk", "--all", "--inputs"}, "ssh_write(127.0.0.1:"+port+`, "description access 10\n")`, "created an account with", "cipher_key(") +
		f.requireOutputParts([]string{"grep", "robot10", "trunk"}, "ssh_write", "ssh_read")
	if strings.Contains(shown, "Tr0ub4dor-10") {
		t.Error("dump or grep shows the password of a new account")
	}
	if revealed := f.runCommand(f.client.NewCommand("grep", "--reveal", "login-password|ssh-connection", "trunk")).Stdout; strings.Contains(revealed, " ssh_") {
		t.Errorf("grep shows a message of user authentication:\n%s", revealed)
	}
	if exported := f.requireSuccess(f.client.NewCommand("export", "trunk", "-o", filepath.Join(f.TempDir(), "trunk.reprise"))); !strings.Contains(exported.Stderr, "sent to 127.0.0.1:"+port) {
		t.Errorf("export does not list the password of a new account:\n%s", exported.Stderr)
	}
	f.requireOutputParts([]string{"debug", "trunk", "-p", "vlan10", "--batch", "-e", "break payload description access", "-e", "continue", "-e", "watch *allowed vlan", "-e", "continue", "-e", "continue"},
		"description access 10 -> ok", "allowed vlan 1,10 -> ok")
}

// stopMasters ends the ControlMasters that Ansible left under home, and waits until the whole run has ended.
func (f fixture) stopMasters(run, home string) {
	socketPaths, err := filepath.Glob(filepath.Join(home, ".ansible", "cp", "*"))
	f.requireNoError(err)
	for _, path := range socketPaths {
		f.requireSuccess(f.newScript("ssh", "-F", "none", "-S", path, "-O", "exit", "127.0.0.1"))
	}
	testcluster.WaitUntil(f.T, "every process has ended", func() bool { return queryRows[driver.Recording](f, "seal", run)[0].GapCount == 0 })
}

func TestAnsibleForksRaceOnOneDevice(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	// With one user, both forks send their commands through one ControlMaster.
	// With a writeThrottle of 1, ios_config of the second fork rereads the configuration after the first fork's write.
	for run, test := range map[string]struct {
		playbook, secondUser string
		writeThrottle        int
	}{"masters": {"ssh", "second", 0}, "shared": {"ssh", "first", 0}, "modules": {"cli", "second", 0}, "modules-reread": {"cli", "second", 1}} {
		f.runSubtest(run, func(f fixture) {
			port, logPath := f.startRouter()
			script := f.newScript("ansible-playbook", "--forks", "2", "-i", "inventory", f.getTestdataPath("devices/add_vlan_"+test.playbook+".yml"))
			inventory := fmt.Sprintf("[all]\nfirst ansible_user=first vlan=10\nsecond ansible_user=%s vlan=20\n[all:vars]\nansible_host=127.0.0.1\nansible_port=%s\nwrite_throttle=%d\n",
				test.secondUser, port, test.writeThrottle)
			f.requireNoError(os.WriteFile(filepath.Join(script.Directory, "inventory"), []byte(inventory), 0o600))
			script.Environment = append(script.Environment, "HOME="+script.Directory, "LC_ALL=C.UTF-8", "ANSIBLE_HOST_KEY_CHECKING=false", "ANSIBLE_PARAMIKO_LOOK_FOR_KEYS=false",
				"ANSIBLE_SSH_ARGS=-F none -o UserKnownHostsFile=/dev/null -o IdentityAgent=none -o IdentityFile=none -o ControlMaster=auto -o ControlPersist=120s",
				"ANSIBLE_TIMEOUT=120", "ANSIBLE_PERSISTENT_COMMAND_TIMEOUT=120", "ANSIBLE_PERSISTENT_CONNECT_TIMEOUT=120")
			result := f.runCommand(f.client.NewRecordCommand(run, "ansible", script))
			if f.stopMasters(run, script.Directory); strings.Count(result.Stdout, `"failed_when_result": true`) != 1 {
				f.Fatalf("the playbook ended with %+v, expected one lost VLAN", result)
			}
			if f.requireTrunkRace(run, logPath); test.secondUser != "first" { // one process has no edges to itself
				f.requireEveryOrdering(run, logPath)
			}
		})
	}
}
