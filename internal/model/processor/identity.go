// Package processor describes what a processor tells a program about itself through cpuid and xgetbv.
//
// Programs choose code, buffer sizes and library directories by those answers, so a replay has to give
// the recorded ones. The agent stores its host's Identity with each script, and replay emulates it
// if its own differs. Features that the replaying processor lacks cannot be offered; see Emulation.
package processor

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"
)

// Registers are the results of cpuid.
type Registers [4]uint32

// Indexes into Registers.
const (
	EAX = iota
	EBX
	ECX
	EDX
)

// Leaf is one answer of cpuid.
type Leaf struct {
	Number, Subleaf uint32
	Registers       Registers
}

const (
	// AnySubleaf is the Subleaf of a leaf that has none.
	AnySubleaf = math.MaxUint32
	// XCR0Leaf is a number that cpuid does not use. Its EAX is the result of xgetbv.
	XCR0Leaf = 0x7fffffff
	// MaxLeafCount bounds an Identity.
	MaxLeafCount = 160

	featureLeaf, extendedFeatureLeaf, saveAreaLeaf = 1, 7, 0xd
	hypervisorLeaves, extendedLeaves               = 0x40000000, 0x80000000
)

// Identity lists the leaves that are not zero, without the numbers of the core that they were read on.
type Identity []Leaf

// Table is an Identity as the shim reads it.
type Table struct {
	LeafCount uint64
	Leaves    [MaxLeafCount]Leaf
}

// NewTable returns the table of an identity of at most MaxLeafCount leaves.
func NewTable(identity Identity) *Table {
	table := &Table{}
	table.LeafCount = uint64(copy(table.Leaves[:], identity))
	return table
}

// Find returns the answer to cpuid.
func (i Identity) Find(number, subleaf uint32) Registers {
	for _, leaf := range i {
		if leaf.Number == number && (leaf.Subleaf == subleaf || leaf.Subleaf == AnySubleaf) {
			return leaf.Registers
		}
	}
	return Registers{}
}

// Transform returns a copy of the identity in which change was applied to each leaf.
func (i Identity) Transform(change func(*Leaf)) Identity {
	changed := slices.Clone(i)
	for index := range changed {
		change(&changed[index])
	}
	return changed
}

// Encode returns the form in which recordings store the identity.
func (i Identity) Encode() string {
	var encoded []byte
	for _, leaf := range i {
		for _, value := range append([]uint32{leaf.Number, leaf.Subleaf + 1}, leaf.Registers[:]...) {
			encoded = binary.AppendUvarint(encoded, uint64(value))
		}
	}
	return base64.RawStdEncoding.EncodeToString(encoded)
}

// Decode reverses Encode.
func Decode(text string) (identity Identity, err error) {
	encoded, err := base64.RawStdEncoding.DecodeString(text)
	if err != nil {
		return nil, fmt.Errorf("decode a processor's identity: %w", err)
	}
	for len(encoded) > 0 {
		var values [6]uint32
		for index := range values {
			value, size := binary.Uvarint(encoded)
			if size <= 0 || value > math.MaxUint32 || len(identity) == MaxLeafCount {
				return nil, errors.New("a processor's identity is truncated or too long")
			}
			values[index], encoded = uint32(value), encoded[size:]
		}
		identity = append(identity, Leaf{values[0], values[1] - 1, Registers(values[2:])})
	}
	return identity, nil
}

func executeCPUID(leaf, subleaf uint32, registers *Registers)
func readXCR0() uint32

// subleafCounts bounds the subleaves of the leaves that have any.
var subleafCounts = map[uint32]uint32{4: 8, extendedFeatureLeaf: 4, 0xb: 4, saveAreaLeaf: 32, 0x14: 2, 0x18: 10, 0x1d: 2, 0x1f: 8, 0x24: 2, 0x8000001d: 8, 0x80000026: 8}

// IsSameLeaf reports whether two executions of cpuid ask the same. Most leaves ignore the subleaf.
func IsSameLeaf(number, subleaf, otherNumber, otherSubleaf uint64) bool {
	return number == otherNumber && (subleaf == otherSubleaf || subleafCounts[uint32(number)] == 0)
}

// GetHost returns the identity of this machine's processor. Callers do not modify it.
var GetHost = sync.OnceValue(func() (identity Identity) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	const maxLeavesPerRange, hasXGETBV = 0x30, 1 << 27
	for _, first := range []uint32{0, hypervisorLeaves, extendedLeaves} {
		var limits Registers
		executeCPUID(first, 0, &limits)
		for number := first; number <= min(limits[EAX], first+maxLeavesPerRange); number++ {
			for subleaf := range max(1, subleafCounts[number]) {
				leaf := Leaf{Number: number, Subleaf: subleaf}
				if executeCPUID(number, subleaf, &leaf.Registers); subleafCounts[number] == 0 {
					leaf.Subleaf = AnySubleaf
				}
				if removeCoreNumbers(&leaf); leaf.Registers != (Registers{}) && len(identity) < MaxLeafCount-1 {
					identity = append(identity, leaf)
				}
			}
		}
	}
	if identity.Find(featureLeaf, 0)[ECX]&hasXGETBV != 0 {
		identity = append(identity, Leaf{XCR0Leaf, AnySubleaf, Registers{EAX: readXCR0()}})
	}
	return identity
})

func removeCoreNumbers(leaf *Leaf) {
	switch leaf.Number {
	case featureLeaf:
		leaf.Registers[EBX] &= 0x00ffffff
	case 0xb, 0x1f, 0x80000026: // topology
		leaf.Registers[EDX] = 0
	case 0x8000001e:
		leaf.Registers = Registers{EBX: leaf.Registers[EBX] & 0xff00}
	}
}
