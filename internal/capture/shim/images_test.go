package shim_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

// Both builds have the same device, inode, size and times.
func TestProgramOfASecondImageHasItsOwnSitesAndCode(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("the mount needs root")
	}
	const source = `int printf(const char *, ...);
int main(void) {
  if (RELEASE == 2) printf("%s", "");
  return printf("release %d at %llu\n", RELEASE, __builtin_ia32_rdtsc()) < 0;
}`
	cluster, directory := testcluster.Start(t), t.TempDir()
	runShell := func(script string, arguments ...string) string {
		command := cluster.NewProgramCommand("unshare", append([]string{"--mount", "sh", "-ec", script}, arguments...)...)
		command.Dir = directory
		return strings.TrimSpace(testcluster.RequireOutput(t, command))
	}
	device := runShell("mkdir 1 2 media; truncate -s 1M slot; losetup --find --show slot")
	defer runShell(`losetup --detach "$0"`, device)
	for _, release := range []string{"1", "2"} {
		compileProgram(t, cluster, filepath.Join(directory, release), "tool", source, "-s", "-fno-builtin", "-DRELEASE="+release)
		runShell(`SOURCE_DATE_EPOCH=0 mksquashfs "$0" "$0.img" -quiet -no-progress`, release)
	}
	// The agent cannot see the mount, so it cannot tell which of the two builds runs last.
	for index, release := range []string{"1", "2", "1"} {
		outputs := strings.Split(runShell(`dd if="$0.img" of="$1" conv=fsync status=none; mount -r "$1" media
			reprise record --required --run "$2" media/tool; reprise replay "$2" || echo "status $?"
			until umount media; do sleep 0.01; done`, release, device, fmt.Sprint("run", index)), "\n")
		const gapOutput = "status 3"
		if len(outputs) != 2 || outputs[1] != outputs[0] && (index < 2 || outputs[1] != gapOutput) || !strings.HasPrefix(outputs[0], "release "+release) {
			t.Errorf("release %s was recorded and replayed as %q", release, outputs)
		}
	}
}
