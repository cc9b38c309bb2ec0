package processor

import (
	"fmt"
	"slices"
	"strings"
)

// featureWord is a register whose bits announce instructions for applications.
type featureWord struct {
	number, subleaf uint32
	register        int
	names           map[int]string // by bit, as in /proc/cpuinfo
}

var featureWords = []featureWord{
	{featureLeaf, AnySubleaf, ECX, map[int]string{0: "sse3", 1: "pclmulqdq", 9: "ssse3", 12: "fma", 13: "cx16", 19: "sse4_1", 20: "sse4_2", 22: "movbe",
		23: "popcnt", 25: "aes", 26: "xsave", 27: "osxsave", 28: "avx", 29: "f16c", 30: "rdrand"}},
	{extendedFeatureLeaf, 0, EBX, map[int]string{0: "fsgsbase", 3: "bmi1", 4: "hle", 5: "avx2", 8: "bmi2", 11: "rtm", 14: "mpx", 16: "avx512f", 17: "avx512dq",
		18: "rdseed", 19: "adx", 21: "avx512ifma", 23: "clflushopt", 24: "clwb", 26: "avx512pf", 27: "avx512er", 28: "avx512cd", 29: "sha_ni", 30: "avx512bw", 31: "avx512vl"}},
	{extendedFeatureLeaf, 0, ECX, map[int]string{1: "avx512vbmi", 3: "pku", 4: "ospke", 5: "waitpkg", 6: "avx512_vbmi2", 8: "gfni", 9: "vaes", 10: "vpclmulqdq",
		11: "avx512_vnni", 12: "avx512_bitalg", 14: "avx512_vpopcntdq", 22: "rdpid", 27: "movdiri", 28: "movdir64b"}},
	{extendedFeatureLeaf, 0, EDX, map[int]string{2: "avx512_4vnniw", 3: "avx512_4fmaps", 8: "avx512_vp2intersect", 14: "serialize", 16: "tsxldtrk",
		22: "amx_bf16", 23: "avx512_fp16", 24: "amx_tile", 25: "amx_int8"}},
	{extendedFeatureLeaf, 1, EAX, map[int]string{0: "sha512", 1: "sm3", 2: "sm4", 3: "rao_int", 4: "avx_vnni", 5: "avx512_bf16", 7: "cmpccxadd", 21: "amx_fp16", 23: "avx_ifma"}},
	{extendedFeatureLeaf, 1, EDX, map[int]string{4: "avx_vnni_int8", 5: "avx_ne_convert", 8: "amx_complex", 10: "avx_vnni_int16", 19: "avx10", 21: "apx"}},
	{saveAreaLeaf, 1, EAX, map[int]string{0: "xsaveopt", compactSaveBit: "xsavec"}},
	{extendedLeaves + 1, AnySubleaf, ECX, map[int]string{0: "lahf_lm", 5: "abm", 6: "sse4a", 11: "xop", 16: "fma4", 21: "tbm"}},
	{extendedLeaves + 1, AnySubleaf, EDX, map[int]string{27: "rdtscp"}},
}

const compactSaveBit = 1

// Baselines are the features that remain under each name of a baseline.
//
// The psABI's level leaves out aes, pclmulqdq, rdrand and rdtscp, but the processors that have AVX2 also have those.
var Baselines = map[string][]string{
	"x86-64-v3": {"sse3", "ssse3", "sse4_1", "sse4_2", "popcnt", "cx16", "lahf_lm", "avx", "avx2", "bmi1", "bmi2", "f16c", "fma", "abm", "movbe",
		"xsave", "osxsave", "xsaveopt", "aes", "pclmulqdq", "rdrand", "rdtscp"},
}

// ListFeatures returns the names of the identity's instruction set extensions in alphabetical order.
func (i Identity) ListFeatures() (names []string) {
	for _, word := range featureWords {
		value := i.Find(word.number, word.subleaf)[word.register]
		for bit, name := range word.names {
			if value>>bit&1 != 0 {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	return names
}

// ListFeaturesMissingFrom returns the features of i that other lacks.
func (i Identity) ListFeaturesMissingFrom(other Identity) []string {
	available := other.ListFeatures()
	return slices.DeleteFunc(i.ListFeatures(), func(name string) bool { return slices.Contains(available, name) })
}

// stateBits are the bits of XCR0 that stand for the registers of a feature.
var stateBits = map[string]uint32{"avx": 0x4, "mpx": 0x18, "avx512f": 0xe0, "pku": 0x200, "amx_tile": 0x60000, "apx": 0x80000}

// RemoveFeatures clears the named features in one leaf.
func (l *Leaf) RemoveFeatures(names []string) {
	for _, word := range featureWords {
		if word.number != l.Number || word.subleaf != l.Subleaf && word.subleaf != AnySubleaf {
			continue
		}
		for bit, name := range word.names {
			if slices.Contains(names, name) {
				l.Registers[word.register] &^= 1 << bit
			}
		}
	}
	if l.Number == XCR0Leaf || l.Number == saveAreaLeaf && l.Subleaf == 0 {
		for _, name := range names {
			l.Registers[EAX] &^= stateBits[name]
		}
	}
}

// enlargeSaveArea makes a program reserve at least size bytes for xsave, which saves the registers that the
// processor really has. Without xsavec, glibc takes the size from this leaf instead of adding up the components.
func (l *Leaf) enlargeSaveArea(size uint32) {
	if l.Number == saveAreaLeaf && l.Subleaf == 0 {
		l.Registers[EBX], l.Registers[ECX] = max(l.Registers[EBX], size), max(l.Registers[ECX], size)
	}
	l.RemoveFeatures([]string{"xsavec"})
}

// ApplyBaseline returns the identity without the features beyond a baseline.
func (i Identity) ApplyBaseline(baseline string) (Identity, error) {
	kept, isKnown := Baselines[baseline]
	if !isKnown {
		return nil, fmt.Errorf("the baseline %q is unknown, expected \"x86-64-v3\"", baseline)
	}
	removed := slices.DeleteFunc(i.ListFeatures(), func(name string) bool { return slices.Contains(kept, name) })
	return i.Transform(func(leaf *Leaf) { leaf.RemoveFeatures(removed) }), nil
}

// Emulation presents a recorded processor on another one.
type Emulation struct {
	// Identity is the recorded one after Adapt. LoaderIdentity is the same with the MissingFeatures.
	Identity, LoaderIdentity Identity
	// MissingFeatures were recorded, and are withheld because the host cannot execute them.
	MissingFeatures []string

	saveAreaSize uint32 // 0 if the recorded size is enough
}

// NewEmulation returns the emulation of recorded on host.
func NewEmulation(recorded, host Identity) *Emulation {
	emulation := &Emulation{MissingFeatures: recorded.ListFeaturesMissingFrom(host)}
	if host.Find(XCR0Leaf, 0)[EAX]&^recorded.Find(XCR0Leaf, 0)[EAX] != 0 || !slices.Contains(host.ListFeatures(), "xsavec") ||
		host.Find(saveAreaLeaf, 0)[EBX] > recorded.Find(saveAreaLeaf, 0)[EBX] {
		emulation.saveAreaSize = host.Find(saveAreaLeaf, 0)[EBX]
	}
	// Replay answers these from the recording, and only the dynamic loader uses xsavec, in a way that has no lasting effect.
	emulation.MissingFeatures = slices.DeleteFunc(emulation.MissingFeatures, func(name string) bool {
		return slices.Contains([]string{"rdrand", "rdseed", "rdpid", "rdtscp", "xsavec"}, name)
	})
	emulation.Identity = recorded.Transform(emulation.Adapt)
	emulation.LoaderIdentity = recorded.Transform((&Emulation{saveAreaSize: emulation.saveAreaSize}).Adapt)
	return emulation
}

// Adapt changes a recorded answer of cpuid as far as the host requires.
func (e *Emulation) Adapt(leaf *Leaf) {
	leaf.RemoveFeatures(e.MissingFeatures)
	if e.saveAreaSize != 0 {
		leaf.enlargeSaveArea(e.saveAreaSize)
	}
}

// glibcLeaves are the elements of the array in glibc's struct cpu_features, which <sys/platform/x86.h> fixes.
var glibcLeaves = [][2]uint32{{featureLeaf, 0}, {extendedFeatureLeaf, 0}, {extendedLeaves + 1, 0}, {saveAreaLeaf, 1}, {extendedLeaves + 7, 0}, {extendedLeaves + 8, 0}, {extendedFeatureLeaf, 1}}

// ListGlibcMasks returns the bits of the MissingFeatures in glibc's struct cpu_features, by the offset of their word.
func (e *Emulation) ListGlibcMasks() map[uint64]uint32 {
	const arrayOffset, registersSize = 20, 16 // each element has the present features, and then the active ones
	masks := map[uint64]uint32{}
	for index, leaf := range glibcLeaves {
		offered := e.Identity.Find(leaf[0], leaf[1])
		for register, recorded := range e.LoaderIdentity.Find(leaf[0], leaf[1]) {
			if offset, mask := uint64(arrayOffset+2*registersSize*index+4*register), recorded&^offered[register]; mask != 0 {
				masks[offset], masks[offset+registersSize] = mask, mask
			}
		}
	}
	return masks
}

// DescribeMissingFeatures returns the MissingFeatures as one phrase.
func (e *Emulation) DescribeMissingFeatures() string {
	return "this processor lacks " + strings.Join(e.MissingFeatures, ", ") + ", which the recording host had"
}

// ChooseIdentity returns what scripts see under the agent's settings, or nil if that is the host's processor.
func ChooseIdentity(baseline, encodedIdentity string) (Identity, error) {
	identity, err := Decode(encodedIdentity)
	if err != nil {
		return nil, err
	}
	if missing := identity.ListFeaturesMissingFrom(GetHost()); len(missing) > 0 {
		return nil, fmt.Errorf("the identity has features that this processor lacks: %s", strings.Join(missing, ", "))
	}
	if baseline == "" {
		return identity, nil
	}
	if identity == nil {
		identity = GetHost()
	}
	return identity.ApplyBaseline(baseline)
}
