// Package processortest derives the identities of other processors from that of this machine. They
// are emulated: a program sees them through cpuid and xgetbv, and still runs on this processor.
package processortest

import (
	"slices"
	"strings"

	"reprise/internal/model/processor"
)

// Identities are by name. None has a feature that this machine lacks.
var Identities = map[string]processor.Identity{
	"other-vendor": changeVendor(processor.GetHost()),
	"no-avx512":    RemoveFeatures(processor.GetHost(), "avx512"),
	"other-sizes":  processor.GetHost().Transform(changeSizes),
	"x86-64-v3":    applyBaseline(processor.GetHost()),
}

// RemoveFeatures returns identity without the features whose names start with prefix.
func RemoveFeatures(identity processor.Identity, prefix string) processor.Identity {
	removed := slices.DeleteFunc(identity.ListFeatures(), func(name string) bool { return !strings.HasPrefix(name, prefix) })
	return identity.Transform(func(leaf *processor.Leaf) { leaf.RemoveFeatures(removed) })
}

func applyBaseline(identity processor.Identity) processor.Identity {
	limited, _ := identity.ApplyBaseline("x86-64-v3") // the name is valid
	return limited
}

// changeVendor makes an Intel processor one of AMD's Zen 2, and any other one of Intel's Cascade Lake.
func changeVendor(identity processor.Identity) processor.Identity {
	vendor, signature := [3]uint32{0x756e6547, 0x6c65746e, 0x49656e69}, uint32(0x50657)
	if identity.Find(0, 0)[processor.EBX] == vendor[0] {
		vendor, signature = [3]uint32{0x68747541, 0x444d4163, 0x69746e65}, 0x830f10
	}
	changed := identity.Transform(func(leaf *processor.Leaf) {
		switch leaf.Number {
		case 0:
			copy(leaf.Registers[processor.EBX:], vendor[:])
		case 1:
			leaf.Registers[processor.EAX] = signature
		case 0x8000001d: // AMD's description of caches has the layout of Intel's
			leaf.Number = 4
		case 4:
			leaf.Number = 0x8000001d
		}
	})
	// Intel's leaf 2 refers to leaf 4.
	return append(processor.Identity{{Number: 2, Subleaf: processor.AnySubleaf, Registers: processor.Registers{0x00feff01}}}, changed...)
}

// changeSizes divides each cache by 4, and gives the area of xsave the size that it has with AMX.
func changeSizes(leaf *processor.Leaf) {
	const saveAreaSize = 11008
	switch registers := &leaf.Registers; {
	case leaf.Number == 4, leaf.Number == 0x8000001d:
		registers[processor.ECX] /= 4 // sets
	case leaf.Number == 0x80000006:
		registers[processor.ECX] = registers[processor.ECX]>>18<<16 | registers[processor.ECX]&0xffff
		registers[processor.EDX] = registers[processor.EDX]>>20<<18 | registers[processor.EDX]&0xffff
	case leaf.Number == 0xd && leaf.Subleaf == 0:
		registers[processor.EBX], registers[processor.ECX] = saveAreaSize, saveAreaSize
	}
	leaf.RemoveFeatures([]string{"xsavec"})
}
