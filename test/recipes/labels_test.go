package recipes

// These tests replace the files of AppArmor and SELinux by mocks, in a private mount namespace.

import (
	"os/exec"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

// countRings, as the arguments of grep, prints 1 if grep is recorded.
const countRings = " -c [.]ring /proc/self/maps"

// runWithMocks runs script after it has started the nodes behind the mounts of mocks.
func runWithMocks(t *testing.T, mocks, script string) (home *testcluster.Cluster, output string) {
	t.Helper()
	if err := exec.Command("unshare", "--mount", "true").Run(); err != nil {
		t.Skipf("the mocks need root and a mount namespace: %v", err)
	}
	home = testcluster.New(t)
	home.CreateConfig()
	command := home.NewProgramCommand("unshare", "--mount", "--propagation", "private", "sh", "-ec",
		setUpScript+mocks+"\nreprise cluster up >/dev/null 2>&1; set +e\n"+script)
	command.Env = append(command.Env, "REPRISE="+home.Binary)
	return home, testcluster.CaptureResult(t, command).Stdout
}

func TestKernelExecutesAProgramWithAnAppArmorProfile(t *testing.T) {
	home, output := runWithMocks(t, `mount -t tmpfs tmpfs /sys/kernel
		add_profile() {
			directory=/sys/kernel/security/apparmor/policy/profiles/$1.1; mkdir -p $directory
			echo "$1" >$directory/name; echo "$2" >$directory/attach
		}
		add_profile first '/{,opt/}first-*'; add_profile second '<unknown>'; add_profile third third
		add_profile script /opt/script
		for name in first-grep second third; do cp /bin/grep /opt/$name; done; ln -s first-grep /opt/link
		printf '#!/bin/sh\ngrep`+countRings+`\n' >/opt/script; chmod 755 /opt/script`,
		`reprise record --required --run case -- sh -c 'for name in first-grep link second script third; do
			/opt/$name`+countRings+`; done'`)
	if output != "0\n0\n0\n0\n1\n" {
		t.Errorf("the programs print %q, expected a ring only in the last, to which no profile attaches", output)
	}
	replayed := home.RunCommand("replay", "case", "--strict=false")
	if replayed.ExitStatus != 0 || !strings.Contains(replayed.Stderr, "AppArmor") {
		t.Errorf("replayed %+v, expected a gap that names AppArmor", replayed)
	}
}

// The mock of selinuxfs is a regular file, so the answer follows the bytes that the query overwrites.
func TestKernelExecutesAProgramWithAnSELinuxDomain(t *testing.T) {
	const query = "u:r:job_t:s0 u:object_r:tool_exec_t:s0 2"
	for name, test := range map[string]struct{ answer, requested, expected string }{
		"same domain":  {"u:r:job_t:s0", "", "1\n"},
		"transition":   {"u:r:tool_t:s0", "", "0\n"},
		"setexeccon":   {"u:r:job_t:s0", "u:r:other_t:s0", "0\n"},
		"failed query": {"", "", "0\n"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, output := runWithMocks(t, `mount -t tmpfs tmpfs /sys/fs
				mkdir -p /sys/fs/selinux/class/process /opt/attr; printf 2 >/sys/fs/selinux/class/process/index
				printf '`+query+test.answer+`' | sed 's/job_t/xxx_t/' >/sys/fs/selinux/create
				printf 'u:r:job_t:s0\0' >/opt/attr/current; printf '`+test.requested+`' >/opt/attr/exec
				cp /bin/grep /opt/tool
				python3 -c 'import os; os.setxattr("/opt/tool", "security.selinux", b"u:object_r:tool_exec_t:s0\0")'`,
				`sh -c 'mount --bind /opt/attr /proc/$$/task/$$/attr && exec reprise record -- /opt/tool`+countRings+`'
				cat /sys/fs/selinux/create`)
			if !strings.HasPrefix(output, test.expected) || test.requested == "" && output[2:] != query+test.answer {
				t.Errorf("the output is %q, expected %q and the query %q", output, test.expected, query)
			}
		})
	}
}
