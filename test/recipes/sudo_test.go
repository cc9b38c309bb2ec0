package recipes

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

// privateSudoScript gives the mount namespace its own /etc, in which $RULES is the policy for the user nobody.
const privateSudoScript = `
mkdir /opt/etc; cp -a /etc/. /opt/etc; mount --bind /opt/etc /etc
rm -f /etc/sudoers; printf '%s\n' 'Defaults env_keep += REPRISE_HOME, !fqdn, !syslog, !mailerpath, !loglinelen, logfile=/opt/sudo.log' \
	'root ALL=(ALL) ALL' "nobody ALL=(ALL) $RULES" >/etc/sudoers
chmod 440 /etc/sudoers; cd /
setpriv --reuid="$CALLER" --regid=0 --clear-groups reprise record --required --run case --name main -- bash -c "$SCRIPT"
! grep -s 'not allowed ;.*COMMAND=/usr/local/bin/reprise' /opt/sudo.log
`

func TestSudoInsideScriptReplays(t *testing.T) {
	if err := exec.Command("unshare", "--mount", "true").Run(); err != nil {
		t.Skipf("a private sudoers file needs root and a mount namespace: %v", err)
	}
	const noLink, anyCommand, step = "link_sudo = false\n", "NOPASSWD: ALL", "sudo -u daemon id -un"
	const rootStep = "runuser -u daemon -- id -un"
	const exclusion = "exclude = ['id']"
	for name, test := range map[string]struct {
		policy, caller, rules, step, output string
		isLinked                            bool
	}{
		"sudo":    {policy: noLink, caller: "nobody", rules: anyCommand, step: step, output: "daemon\n"},
		"runuser": {policy: noLink, caller: "root", rules: anyCommand, step: rootStep, output: "daemon\n"},
		"su": {policy: noLink, caller: "root", rules: anyCommand, step: "su daemon -s /bin/sh -c 'id -un'",
			output: "daemon\n"},
		"linked-sudo":    {caller: "nobody", rules: anyCommand, step: step, output: "daemon\n", isLinked: true},
		"linked-runuser": {caller: "root", rules: anyCommand, step: rootStep, output: "daemon\n", isLinked: true},
		"one-command":    {caller: "nobody", rules: "NOPASSWD: /usr/bin/id", step: step, output: "daemon\n"},
		"password":       {caller: "nobody", rules: "ALL, NOPASSWD: /usr/bin/id", step: step, output: "daemon\n"},
		"noexec":         {caller: "nobody", rules: anyCommand + ", NOEXEC: /usr/bin/env", step: "! sudo env id -un"},
		"command-defaults": {caller: "nobody", rules: anyCommand + "\nDefaults!/usr/bin/sh umask=077",
			step: "sudo sh -c umask", output: "0077\n"},
		"denied-command": {caller: "nobody", rules: anyCommand + ", !/usr/bin/id", step: "! " + step},
		"excluded":       {policy: exclusion, caller: "nobody", rules: anyCommand, step: step, output: "daemon\n"},
		"password-tag":   {caller: "nobody", rules: anyCommand + ", PASSWD: /usr/bin/id", step: "! sudo -n id -un"},
		"password-rule": {caller: "nobody", rules: anyCommand + "\nnobody ALL=(ALL) /usr/bin/id",
			step: "! sudo -n id -un"},
		"password-except-reprise": {caller: "nobody", rules: "ALL, NOPASSWD: /usr/local/bin/reprise-binary",
			step: "! sudo -n id -un"},
		"environment": {caller: "nobody", rules: anyCommand + "\nnobody ALL=(ALL) NOPASSWD: /usr/bin/id",
			step: "! sudo -E id -un"},
		"traced": {caller: "nobody", rules: anyCommand + "\nDefaults log_subcmds", step: step,
			output: "daemon\n"},
		"traced-record": {caller: "nobody", rules: anyCommand + "\nDefaults log_subcmds",
			step: "sudo reprise record id -un", output: "root\n"},
		"linked-su": {caller: "root", rules: anyCommand, step: "su - daemon -s /bin/sh -c 'id -un'", output: "daemon\n",
			isLinked: true},
		"linked-setpriv": {caller: "root", rules: anyCommand, step: "setpriv --reuid=1 id -un", output: "daemon\n",
			isLinked: true},
		"root-with-any-option": {caller: "root", rules: anyCommand + "\nDefaults!/usr/bin/id umask=077",
			step: "sudo -Su daemon A=1 id -un", output: "daemon\n", isLinked: true},
		"root-noexec":   {caller: "root", rules: anyCommand + "\nDefaults noexec", step: "! sudo env id -un", isLinked: true},
		"root-traced":   {caller: "root", rules: anyCommand + "\nDefaults log_subcmds", step: step, output: "daemon\n"},
		"root-excluded": {policy: exclusion, caller: "root", rules: anyCommand, step: step, output: "daemon\n"},
		"root-excluded-pipe": {policy: exclusion, caller: "root", rules: anyCommand, step: "echo echo piped | sudo sh",
			output: "piped\n", isLinked: true},
		"hidden-program": {caller: "root", rules: anyCommand, output: "daemon\n",
			step: "mkdir -m700 /opt/private; cp /bin/id /opt/private; setpriv --reuid=1 /opt/private/id -un"},
		"command-variable": {caller: "nobody", rules: anyCommand, step: "sudo printenv SUDO_COMMAND",
			output: "/usr/bin/printenv SUDO_COMMAND\n", isLinked: true},
		"linked-with-options": {caller: "nobody", rules: anyCommand, step: "sudo -H -E -u daemon id -un",
			output: "daemon\n", isLinked: true},
		"working-directory": {caller: "root", rules: anyCommand,
			step: "cd /opt; cp /bin/false id; PATH=:$PATH; " + step, output: "daemon\n", isLinked: true},
		"absent-interpreter": {caller: "root", rules: anyCommand,
			step: "cd /opt; echo '#!/absent' >id; chmod 755 id; sudo ./id; first=$?; runuser -u daemon ./id; [ $first$? = 11 ]"},
		"reprise-as-argument": {caller: "nobody", rules: anyCommand, step: "sudo -u daemon env -u reprise id -un",
			output: "daemon\n", isLinked: true},
		"invalid-format": {caller: "root", rules: anyCommand,
			step: "echo : >/opt/sudo; chmod 4755 /opt/sudo; /opt/sudo id"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			home := startSharedCluster(t, "[recording]\n"+test.policy+"\n")
			command := home.NewProgramCommand("unshare", "--mount", "--propagation", "private", "sh", "-ec", setUpScript+privateSudoScript)
			command.Env = append(command.Env, "REPRISE="+home.Binary, "CALLER="+test.caller,
				"RULES="+test.rules, "SCRIPT="+test.step+"; echo $?")
			if recorded := testcluster.RequireOutput(t, command); recorded != test.output+"0\n" {
				t.Fatalf("the output is %q, expected %q and the status 0", recorded, test.output)
			}
			expected := "0\n"
			if test.isLinked {
				expected = test.output + expected
			}
			if replayed := home.RequireSuccess("replay", "case", "-p", "main"); replayed != expected {
				t.Errorf("the script replays %q, expected %q", replayed, expected)
			}
			if listing := home.RequireSuccess("ps", "case"); strings.Contains(listing, "\nmain.") != test.isLinked {
				t.Errorf("the run has the processes\n%s\nexpected a step: %t", listing, test.isLinked)
			}
		})
	}
}

func TestNestedScriptReplaysBetweenExecAndWait(t *testing.T) {
	if err := exec.Command("unshare", "--mount", "true").Run(); err != nil {
		t.Skipf("a private sudoers file needs root and a mount namespace: %v", err)
	}
	const script = "echo 1; sudo echo 2; echo 3; reprise record --run case echo 4; echo 5; runuser -u daemon echo 6; exec sudo echo 7"
	home := startSharedCluster(t, "[recording]\nlink_sudo = true\n")
	command := home.NewProgramCommand("unshare", "--mount", "--propagation", "private", "sh", "-ec", setUpScript+privateSudoScript)
	command.Env = append(command.Env, "REPRISE="+home.Binary, "CALLER=root", "RULES=ALL", "SCRIPT="+script)
	recorded := testcluster.RequireOutput(t, command)
	replayed := home.RequireSuccess("replay", "case")
	if regexp.MustCompile(`\[.*\] *`).ReplaceAllString(replayed, "") != recorded || recorded != "1\n2\n3\n4\n5\n6\n7\n" {
		t.Errorf("recorded %q and replayed %q, expected the numbers 1 to 7 in order", recorded, replayed)
	}
}

// recordWithLinkedSudo returns the output of script, which the user nobody runs as the run "case".
func recordWithLinkedSudo(t *testing.T, script string) (output, replayed string) {
	t.Helper()
	if err := exec.Command("unshare", "--mount", "true").Run(); err != nil {
		t.Skipf("a private sudoers file needs root and a mount namespace: %v", err)
	}
	home := startSharedCluster(t, "[recording]\nlink_sudo = true\n")
	command := home.NewProgramCommand("unshare", "--mount", "--propagation", "private", "sh", "-ec", setUpScript+privateSudoScript)
	command.Env = append(command.Env, "REPRISE="+home.Binary, "CALLER=nobody", "RULES=NOPASSWD: ALL", "SCRIPT="+script)
	output = testcluster.RequireOutput(t, command)
	return output, home.RequireSuccess("replay", "case")
}

// A command line with a variable is not linked.
func TestCommandOfSudoGetsTheAddressSpaceLimit(t *testing.T) {
	const script = `ulimit -v 400000; for options in "-u root" "-u daemon" A=1; do sudo $options sh -c 'ulimit -v'; done; ulimit -v`
	output, replayed := recordWithLinkedSudo(t, script)
	if output != strings.Repeat("400000\n", 4) || strings.Count(replayed, "400000") != 3 {
		t.Errorf("recorded %q and replayed %q, expected the limit 400000 four times, and three times in the replay", output, replayed)
	}
}

// The launcher needs no address space for the ring, with which it would run out of memory near 200 MB and link no command below.
func TestLauncherOfSudoDoesNotMapTheRing(t *testing.T) {
	const script = `for limit in 140000 200000; do (ulimit -v $limit; sudo -u daemon echo $limit); done; true`
	output, replayed := recordWithLinkedSudo(t, script)
	if output != "140000\n200000\n" || regexp.MustCompile(`\[.*\] *`).ReplaceAllString(replayed, "") != output {
		t.Errorf("recorded %q and replayed %q, expected both limits in each", output, replayed)
	}
}

func TestLinkedSudoKeepsItsCommandLine(t *testing.T) {
	const script = `sudo sh -c 'xargs -0 echo </proc/$PPID/cmdline'; true`
	if output, _ := recordWithLinkedSudo(t, script); !strings.HasPrefix(output, "sudo sh -c xargs") {
		t.Errorf("the command line is %q, expected it to start with that of the script", output)
	}
}

func TestDoctorNamesWhatPreventsAStep(t *testing.T) {
	if err := exec.Command("unshare", "--mount", "true").Run(); err != nil {
		t.Skipf("a private sudoers file needs root and a mount namespace: %v", err)
	}
	home := startSharedCluster(t)
	for rules, expected := range map[string]string{
		"NOPASSWD: ALL":                       "the command of sudo is recorded as a step",
		"NOPASSWD: /usr/bin/id":               "permit this user `NOPASSWD: /usr/local/bin/reprise-binary record *`",
		"NOPASSWD: ALL, NOEXEC: /usr/bin/env": "no NOEXEC",
	} {
		command := home.NewProgramCommand("unshare", "--mount", "--propagation", "private", "sh", "-ec",
			setUpScript+privateSudoScript)
		command.Env = append(command.Env, "REPRISE="+home.Binary, "CALLER=nobody", "RULES="+rules,
			"SCRIPT=reprise doctor -- sh -c 'sudo id'; true")
		if output := testcluster.RequireOutput(t, command); !strings.Contains(output, expected) {
			t.Errorf("with the rules %q doctor prints\n%s\nexpected %q", rules, output, expected)
		}
	}
}
