package replay_test

import (
	"regexp"
	"strings"
	"testing"

	"reprise/internal/capture/ring"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

const probePrelude = `
import array, ctypes, fcntl, mmap, os, socket, struct, threading
control, libc = socket.socket(), ctypes.CDLL(None)
`

const bridgeQuery = `
fcntl.ioctl(control, 0x89a0, b"bridge7\0")  # SIOCBRADDBR
indexes = array.array("i", [0] * 32)
count = fcntl.ioctl(control, 0x8940, array.array("L", [1, *indexes.buffer_info()]))  # SIOCGIFBR, BRCTL_GET_BRIDGES
print([socket.if_indextoname(index) for index in indexes[:count]])`

func recordInNetworkNamespace(t *testing.T, features event.Features, source string) (*shimtest.Log, shimtest.Outcome) {
	t.Helper()
	options := shimtest.Options{Ring: ring.DefaultParameters, Launcher: []string{"unshare", "--map-root-user", "--net"}}
	options.Ring.Features = features
	return shimtest.RecordWith(t, options, python, "-c", probePrelude+source)
}

func TestCallsOutsideTheTableReplay(t *testing.T) {
	for name, testCase := range map[string]struct{ pattern, source string }{
		"pointer in a structure": {`^\['bridge7'\]\n$`, bridgeQuery},
		"direct output": {`^0\n$`, `
owner = array.array("i", [-1])
fcntl.ioctl(os.open("/proc/self/ns/user", os.O_RDONLY), 0xb704, owner)  # NS_GET_OWNER_UID
print(owner[0])`},
		"private request of a driver": {`^1500\n$`, `
fcntl.ioctl(control, 0x89a0, b"bridge7\0")
info = array.array("I", [0] * 32)
arguments = array.array("L", [6, info.buffer_info()[0], 0, 0])  # BRCTL_GET_BRIDGE_INFO
fcntl.ioctl(control, 0x89f0, struct.pack("16sP16x", b"bridge7", arguments.buffer_info()[0]))  # SIOCDEVPRIVATE
print(info[10])`},
		"output of several pages": {`^10000\n$`, `
memory, vector = mmap.mmap(-1, 10000 * 4096, mmap.MAP_PRIVATE | mmap.MAP_POPULATE), (ctypes.c_ubyte * 10000)()
libc.mincore(ctypes.byref(ctypes.c_char.from_buffer(memory)), len(memory), vector)
print(sum(vector))`},
		"beside another thread": {`^200 \d+\n$`, `
items, owners = [], []
def append_items():
    while len(owners) < 200: items.append(os.urandom(50))
writer = threading.Thread(target=append_items)
writer.start()
namespace = os.open("/proc/self/ns/user", os.O_RDONLY)
for _ in range(200):
    owner = array.array("i", [-1])
    libc.ioctl(namespace, 0xb704, ctypes.c_void_p(owner.buffer_info()[0]))
    owners.append(owner[0])
writer.join()
print(owners.count(0), len(items))`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			log, recorded := recordInNetworkNamespace(t, event.AllFeatures, testCase.source)
			if !regexp.MustCompile(testCase.pattern).MatchString(recorded.Stdout) {
				t.Fatalf("recorded %+v, expected stdout to match %s", recorded, testCase.pattern)
			}
			gaps := log.ListProcesses()[0].ListGapsExceptPreemptions()
			if len(gaps) == 0 || !strings.Contains(gaps[0].Detail, "may be incomplete") {
				t.Errorf("the gaps are %+v, expected one for each probed call", gaps)
			}
			requireReproduced(t, log, recorded)
		})
	}
}

func TestCallThatWasNotProbedHaltsReplay(t *testing.T) {
	t.Parallel()
	log, _ := recordInNetworkNamespace(t, event.FeatureProbedCalls-1, bridgeQuery)
	if result := startReplay(t, log, replay.Options{}).requireStatus(t, replay.StatusGap); result.Divergence != nil {
		t.Errorf("the replay went on to %v, expected a halt at the ioctl", result.Divergence)
	}
}
