package processor_test

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"reprise/internal/model/processor"
	"reprise/internal/model/processor/processortest"
)

func TestHostFeaturesAgreeWithTheKernel(t *testing.T) {
	information, err := os.ReadFile("/proc/cpuinfo")
	if err != nil {
		t.Fatal(err)
	}
	flags, features := strings.Fields(string(regexp.MustCompile(`(?m)^flags.*`).Find(information))), processor.GetHost().ListFeatures()
	for _, name := range []string{"avx2", "avx512f", "avx512_vnni", "avx_vnni", "fma4", "gfni", "sha_ni", "sse4a", "rdtscp", "rtm", "xsavec"} {
		if slices.Contains(flags, name) != slices.Contains(features, name) {
			t.Errorf("the kernel and %v disagree on %s", features, name)
		}
	}
}

func TestBaselineKeepsOnlyItsFeatures(t *testing.T) {
	identity, err := processor.ChooseIdentity("x86-64-v3", "")
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range processor.GetHost().ListFeatures() {
		if isKept := slices.Contains(identity.ListFeatures(), name); isKept != slices.Contains(processor.Baselines["x86-64-v3"], name) {
			t.Errorf("whether %s is kept is %v", name, isKept)
		}
	}
	if state := identity.Find(processor.XCR0Leaf, 0)[processor.EAX]; state&^7 != 0 {
		t.Errorf("XCR0 is %#x, expected no registers beyond those of AVX", state)
	}
	if _, err := processor.ChooseIdentity("v3", ""); err == nil || !strings.Contains(err.Error(), "x86-64-v3") {
		t.Errorf("the error is %v, expected one that names the valid baseline", err)
	}
}

func TestEmulationLeavesRoomForTheHostRegisters(t *testing.T) {
	host := processortest.Identities["other-sizes"]
	emulated := processor.NewEmulation(processor.GetHost(), host).Identity
	if size := emulated.Find(0xd, 0)[processor.EBX]; size < host.Find(0xd, 0)[processor.EBX] || slices.Contains(emulated.ListFeatures(), "xsavec") {
		t.Errorf("the area of xsave has %d bytes, and the features are %v", size, emulated.ListFeatures())
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(processor.GetHost().Encode())
	f.Add("gA")
	f.Fuzz(func(t *testing.T, text string) {
		identity, err := processor.Decode(text)
		if err != nil {
			return
		}
		if again, err := processor.Decode(identity.Encode()); err != nil || !slices.Equal(again, identity) {
			t.Errorf("%v came back as %v with error %v", identity, again, err)
		}
		processor.NewEmulation(identity, processor.GetHost()).ListGlibcMasks()
	})
}
