#!/bin/bash
# A pipeline reads an excluded script under an inherited seccomp filter that kills at fcntl commands above F_GET_SEALS. With CONTROL=1 they fail with EPERM.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
"$REPRISE" cluster down >/dev/null 2>&1
printf '%s\n' '[recording]' 'exclude = ["rotate_keys*"]' >>home/reprise.toml
"$REPRISE" cluster up >cluster.log 2>&1 || fail_setup "reprise cluster up"
echo 'echo finished' >rotate_keys.sh
cat >confine.c <<'END'
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int count, char **arguments) {
  struct sock_filter filter[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_fcntl, 0, 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 24), BPF_JUMP(BPF_JMP | BPF_JGT, F_GET_SEALS, 0, 1),
      BPF_STMT(BPF_RET, *arguments[1] == '1' ? SECCOMP_RET_ERRNO | 1 : SECCOMP_RET_KILL_PROCESS), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){6, filter});
  execvp(arguments[2], arguments + 2);
}
END
cc -w confine.c -o confine || fail_setup "cc"
ulimit -c 0
unshare --pid --fork --mount-proc sh -c '"$@"; exit' sh ./confine "$CONTROL" \
	"$REPRISE" record --required --run job -- bash -o pipefail -c 'cat rot*.sh | sh' >output.txt 2>record.log
status=$?
[ "$status" = 0 ] && exit 0
[ "$status" = 159 ] || fail_setup "record: $(tail -1 record.log)"
echo "the script is killed"
exit 1
