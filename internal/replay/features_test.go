package replay_test

import (
	"strings"
	"testing"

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
