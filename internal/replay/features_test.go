package replay_test

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/ring"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

// hookedProgram calls hooked functions of libc, libcrypto and libssl.
const hookedProgram = `
import hashlib, multiprocessing, ssl
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
AESGCM(bytes(16)).encrypt(bytes(12), b"", None)
with multiprocessing.Lock():
    ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), ssl.MemoryBIO())
    print(hashlib.sha256(ssl.RAND_bytes(8)).hexdigest())`

func listImages(log *shimtest.Log) (images []*event.Event) {
	for _, events := range log.Events {
		for index := range events {
			if events[index].Call == event.CallImage {
				images = append(images, &events[index])
			}
		}
	}
	return images
}

// Features are added in the order of their bits, so each prefix is the shim or the agent of an earlier build.
func TestRecordingsWithEarlierFeaturesReplay(t *testing.T) {
	t.Parallel()
	for features := event.Features(0); features <= event.AllFeatures; features = features<<1 | 1 {
		options := shimtest.Options{Ring: ring.DefaultParameters}
		options.Ring.Features = features
		log, outcome := shimtest.RecordWith(t, options, python, "-c", hookedProgram)
		if recorded := event.Features(listImages(log)[0].Arguments[event.ImageFeatures]); recorded != features || outcome.WaitStatus != 0 {
			t.Fatalf("recorded features %#x with outcome %+v, expected features %#x", recorded, outcome, features)
		}
		requireReproduced(t, log, outcome)
	}
}

func TestRecordingWithUnknownFeaturesIsRefused(t *testing.T) {
	t.Parallel()
	log, _ := shimtest.Record(t, "/bin/true")
	listImages(log)[0].Arguments[event.ImageFeatures] |= uint64(event.AllFeatures) + 1
	if _, err := startReplay(t, log, replay.Options{}).Run(t.Context()); err == nil || !strings.Contains(err.Error(), "later release") {
		t.Fatalf("the error is %v, expected one about a later release", err)
	}
}

func TestSharedMemoryOfFirstReleaseIsRestored(t *testing.T) {
	t.Parallel()
	log, outcome := shimtest.Record(t, runCompiler(t, `printf %s "$1" | gcc -w -xc -o "$0" -`, `
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
int main(void) {
  long *shared = mmap(0, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (!fork()) _exit(!(*shared = getpid()));
  wait(0);
  printf("%ld\n", *shared);
}`))
	log.Events[0] = slices.DeleteFunc(log.Events[0], func(e event.Event) bool { return e.Call == event.CallMappedChange })
	exit := &log.Events[0][findEvent(t, log.Events[0], event.KindExit, unix.SYS_WAIT4)]
	exit.Buffers = exit.Buffers.Append(event.RoleSharedMemory, binary.LittleEndian.AppendUint64(nil, uint64(exit.Result)))
	requireReproduced(t, log, outcome)
}

// Release 0.3.0 made the same reads for a copy within one file as between two. Its successor had the same features.
func TestCopyWithinFileOfEarlierReleasesReplays(t *testing.T) {
	t.Parallel()
	program := runCompiler(t, `printf %s "$1" | gcc -w -D_GNU_SOURCE -xc -o "$0" -`, `
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
int main(int count, char **arguments) {
  int source = memfd_create("source", 0), target = atoi(arguments[1]) == 1 ? source : memfd_create("target", 0);
  for (int remaining_size = 512 << 10; remaining_size > 0; remaining_size -= 96 << 10) {
    ftruncate(source, 1 << 20);
    printf("%ld\n", copy_file_range(source, &(off_t){(1 << 20) - remaining_size}, target, &(off_t){1 << 20}, 1 << 30, 0));
  }
}`)
	options := shimtest.Options{Ring: ring.DefaultParameters}
	options.Ring.Features = event.FeatureCheckedCopies - 1
	for _, fileCount := range []string{"1", "2"} {
		log, outcome := shimtest.RecordWith(t, options, program, fileCount)
		events := log.Events[0]
		for index := range events {
			if status, _ := events[index].GetFileStatus(); status.Size == 1<<20 && events[index].Call == unix.SYS_FSTAT && events[index+1].Call == unix.SYS_FSTAT {
				events[index+1].Buffers = events[index].Buffers
			}
		}
		requireReproduced(t, log, outcome)
	}
}

func TestLoaderStatisticsHaltAtAGap(t *testing.T) {
	t.Parallel()
	log, _ := shimtest.Record(t, "env", "LD_DEBUG=statistics", "/bin/true")
	startReplay(t, log, replay.Options{}).requireStatus(t, replay.StatusGap)
}
