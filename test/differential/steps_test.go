package differential

import (
	"maps"
	"os"
	"testing"
)

// stepScripts run one step each, through a carrier or after a change of user.
var stepScripts = map[string]string{
	"write-error": `runuser -u root -- tar --mtime=@0 -cf - small && rm small`,
	"file-size":   `ulimit -Sf 8; { setpriv --reuid=1 head -c 100000 <large; } 2>/dev/null; exit`,
	"closed-pipe": `su daemon -s /bin/sh -c 'exec yes' 2>/dev/null | head -n 1; echo "${PIPESTATUS[@]}"`,
	"descriptors": `setpriv --reuid=1 ls /proc/self/fd 7<small <&-; exit`,
	"identity": `trap '' HUP; umask 27; (exec setpriv --reuid=1 --regid=2 --groups=3 \
		--inh-caps=+kill --ambient-caps=+kill sh -c "[ \$\$ = $BASHPID ] &&
		grep -E '^(Umask|Uid|Gid|Groups|Cap|NoNew)' /proc/self/status; kill -HUP \$\$"); exit`,
	"environment": `su - daemon -s /bin/sh -c 'echo $0; env | sort; ulimit -a'; exit`,
	"signal": `mkfifo -m666 ready; runuser -u daemon -- perl -e '$SIG{TERM} = sub { exit 7 }; close STDOUT; sleep 60' \
		>ready 2>/dev/null & exec 4<ready; until pgrep -P $! perl >/dev/null; do :; done
		pkill -KILL -P $!; wait $! 2>/dev/null`,
	"failed-exec": `runuser -u daemon -- /absent; setpriv --reuid=1 /etc/passwd; exit`,
}

func TestStepChangesNoStatusOutputOrFile(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("a change of user needs root")
	}
	stepOutputs := maps.Clone(outputs)
	delete(stepOutputs, "appended")
	stepOutputs["full-volume"] = `mkdir volume; unshare -m sh -c 'mount -t tmpfs -o size=16k tmpfs volume
		"$@" >volume/log; echo $?; cksum volume/log' sh "$@" 2>&1`
	compareScripts(t, stepOutputs, stepScripts)
}
