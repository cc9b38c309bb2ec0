package shim_test

import (
	"fmt"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

func TestChangeOfAStreamInASharedDescriptorTableIsAGap(t *testing.T) {
	const source = `
#define _GNU_SOURCE
#include <fcntl.h>
#include <sched.h>
#include <signal.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
int main(void) {
  int null = open("/dev/null", O_WRONLY);
  if (!syscall(SYS_clone, CLONE_FILES | SIGCHLD, 0, 0, 0, 0)) { CHILD; _exit(0); }
  wait(NULL);
  PARENT;
}`
	cluster, directory := testcluster.Start(t), t.TempDir()
	for index, test := range []struct {
		child, parent, output string
		hasGap                bool
	}{
		{"dup2(null, 1)", `write(1, "a\n", 2)`, "", true},
		{"dup2(1, 20)", `write(20, "a\n", 2)`, "a\n", true},
		{"fcntl(1, F_DUPFD, 20)", `write(20, "a\n", 2)`, "a\n", true},
		{`close(1); open("/dev/null", O_WRONLY)`, `write(1, "a\n", 2)`, "", true},
		{`write(1, "a\n", 2); close(dup(null))`, `write(1, "b\n", 2)`, "a\nb\n", false},
		{"close_range(1, 1, 0)", `write(1, "a\n", 2)`, "", true},
		{`dup2(open("/dev/stdout", O_WRONLY), 20)`, `write(20, "a\n", 2)`, "a\n", true},
		{`open("/dev/stdout", O_WRONLY)`, `write(null + 1, "a\n", 2)`, "a\n", true},
		{`open("/dev/null", O_WRONLY)`, `write(1, "a\n", 2)`, "a\n", false},
		{"close_range(0, ~0, CLOSE_RANGE_CLOEXEC)", `write(1, "a\n", 2)`, "a\n", false},
		{"close_range(1, 1, CLOSE_RANGE_UNSHARE); dup2(null, 2)", `write(1, "a\n", 2)`, "a\n", false},
		{"unshare(CLONE_FILES); dup2(null, 1)", `write(1, "a\n", 2)`, "a\n", false},
		{"unshare(CLONE_FILES | CLONE_VFORK); dup2(null, 1)", `write(1, "a\n", 2)`, "", true}, // EINVAL
		{"if (!fork()) dup2(null, 1); else wait(NULL)", `write(1, "a\n", 2)`, "a\n", false},
		{"", `write(1, "a\n", 2); dup2(null, 1); write(1, "b\n", 2)`, "a\n", false},
	} {
		run := fmt.Sprint("run", index)
		program := compileProgram(t, cluster, directory, run, source, "-DCHILD="+test.child, "-DPARENT="+test.parent)
		recorded, replayed := cluster.RequireSuccess("record", "--required", "--run", run, program), cluster.RunCommand("replay", run)
		hasGap := replayed.ExitStatus == 3 && strings.Contains(replayed.Stderr, "CLONE_FILES")
		if recorded != test.output || hasGap != test.hasGap || !hasGap && (replayed.ExitStatus != 0 || replayed.Stdout != recorded) {
			t.Errorf("%+v: recorded %q and replayed %+v", test, recorded, replayed)
		}
	}
}
