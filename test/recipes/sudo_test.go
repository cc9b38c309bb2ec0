package recipes

import (
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
	"reprise/testbed/knownissue"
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
	const link, anyCommand, step = "link_sudo = true\n", "NOPASSWD: ALL", "sudo -u daemon id -un"
	const rootStep = "runuser -u daemon -- id -un"
	const exclusion = "exclude = ['id']"
	for name, test := range map[string]struct {
		policy, caller, rules, step, output string
		isLinked                            bool
	}{
		"sudo":           {caller: "nobody", rules: anyCommand, step: step, output: "daemon\n"},
		"runuser":        {caller: "root", rules: anyCommand, step: rootStep, output: "daemon\n"},
		"su":             {caller: "root", rules: anyCommand, step: "su daemon -s /bin/sh -c 'id -un'", output: "daemon\n"},
		"linked-sudo":    {policy: link, caller: "nobody", rules: anyCommand, step: step, output: "daemon\n", isLinked: true},
		"linked-runuser": {policy: link, caller: "root", rules: anyCommand, step: rootStep, output: "daemon\n", isLinked: true},
		"one-command":    {policy: link, caller: "nobody", rules: "NOPASSWD: /usr/bin/id", step: step, output: "daemon\n"},
		"password":       {policy: link, caller: "nobody", rules: "ALL, NOPASSWD: /usr/bin/id", step: step, output: "daemon\n"},
		"noexec":         {policy: link, caller: "nobody", rules: anyCommand + ", NOEXEC: /usr/bin/env", step: "! sudo env id -un"},
		"command-defaults": {policy: link, caller: "nobody", rules: anyCommand + "\nDefaults!/usr/bin/sh umask=077",
			step: "sudo sh -c umask", output: "0077\n"},
		"denied-command":          {policy: link, caller: "nobody", rules: anyCommand + ", !/usr/bin/id", step: "! " + step},
		"excluded":                {policy: link + exclusion, caller: "nobody", rules: anyCommand, step: step, output: "daemon\n"},
		"password-tag":            {policy: link, caller: "nobody", rules: anyCommand + ", PASSWD: /usr/bin/id", step: "! sudo -n id -un"},
		"password-rule":           {policy: link, caller: "nobody", rules: anyCommand + "\nnobody ALL=(ALL) /usr/bin/id", step: "! sudo -n id -un"},
		"password-except-reprise": {policy: link, caller: "nobody", rules: "ALL, NOPASSWD: /usr/local/bin/reprise-binary", step: "! sudo -n id -un"},
		"environment":             {policy: link, caller: "nobody", rules: anyCommand + "\nnobody ALL=(ALL) NOPASSWD: /usr/bin/id", step: "! sudo -E id -un"},
		"traced":                  {policy: link, caller: "nobody", rules: anyCommand + "\nDefaults log_subcmds", step: step, output: "daemon\n"},
		"traced-record":           {caller: "nobody", rules: anyCommand + "\nDefaults log_subcmds", step: "sudo reprise record id -un", output: "root\n"},
		"linked-with-options":     {policy: link, caller: "nobody", rules: anyCommand, step: "sudo -H -E -u daemon id -un", output: "daemon\n", isLinked: true},
		"working-directory":       {policy: link, caller: "root", rules: anyCommand, step: "cd /opt; cp /bin/false id; PATH=:$PATH; " + step, output: "daemon\n"},
		"absent-interpreter": {policy: link, caller: "root", rules: anyCommand,
			step: "cd /opt; echo '#!/absent' >id; chmod 755 id; sudo ./id; first=$?; runuser -u daemon ./id; [ $first$? = 11 ]"},
		"reprise-as-argument": {policy: link, caller: "nobody", rules: anyCommand, step: "sudo -u daemon env -u reprise id -un", output: "daemon\n", isLinked: true},
		"replaced-binary":     {policy: link, caller: "root", rules: anyCommand, step: "install /bin/false /usr/local/bin/reprise-binary; " + step, output: "daemon\n"},
		"invalid-format":      {policy: link, caller: "root", rules: anyCommand, step: "echo : >/opt/sudo; chmod 4755 /opt/sudo; /opt/sudo id"},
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
			if test.isLinked {
				if linked := home.RequireSuccess("replay", "case", "-p", "id"); linked != test.output {
					t.Errorf("the linked script replays %q, expected %q", linked, test.output)
				}
			}
			if replayed := home.RequireSuccess("replay", "case", "-p", "main"); replayed != "0\n" {
				t.Errorf("the script replays %q, expected only the status 0", replayed)
			}
			if whole := home.RequireSuccess("replay", "case"); strings.Contains(whole, "[id]") != test.isLinked {
				t.Errorf("the run replays %q, expected a linked script: %t", whole, test.isLinked)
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

// recordWithLinkedSudo returns the output of script, which root runs as the run "case".
func recordWithLinkedSudo(t *testing.T, script string) (output, replayed string) {
	t.Helper()
	if err := exec.Command("unshare", "--mount", "true").Run(); err != nil {
		t.Skipf("a private sudoers file needs root and a mount namespace: %v", err)
	}
	home := startSharedCluster(t, "[recording]\nlink_sudo = true\n")
	command := home.NewProgramCommand("unshare", "--mount", "--propagation", "private", "sh", "-ec", setUpScript+privateSudoScript)
	command.Env = append(command.Env, "REPRISE="+home.Binary, "CALLER=root", "RULES=ALL", "SCRIPT="+script)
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

func TestSudoIsNotLinkedUnderALowAddressSpaceLimit(t *testing.T) {
	output, replayed := recordWithLinkedSudo(t, `(ulimit -v 130000; sudo -u daemon echo unlinked); echo $?`)
	if output != "unlinked\n0\n" || strings.Contains(replayed, "unlinked") {
		t.Errorf("recorded %q and replayed %q, expected the command to run unrecorded", output, replayed)
	}
}

func TestLinkedSudoKeepsItsCommandLine(t *testing.T) {
	const script = `sudo sh -c 'xargs -0 echo </proc/$PPID/cmdline'; true`
	var err error
	if output, _ := recordWithLinkedSudo(t, script); !strings.HasPrefix(output, "sudo sh -c") {
		err = fmt.Errorf("the command line is %q, expected that of the script", output)
	}
	knownissue.ExpectFailure(t, "linked-sudo-changes-command-line", "record --run case", err)
}
