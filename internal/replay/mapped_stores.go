package replay

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// A store to a shared mapping is no call, and a recorded change does not say which process made it. The reference replay
// does: a byte that it already holds is the script's own. So an edited script gets only the other bytes, and its stores
// are compared with those of the reference through a digest.
//
// The digest is linear: the sum of each 32-bit word times a weight of its mapping and offset. Subtracting what replay
// writes, and adding what is unmapped, leaves the net effect of the script's own stores, at whatever address.

const (
	// A mapping over maxSmallMappingSize is compared only at the calls for which isFinalCall is true.
	maxSmallMappingSize = 1 << 20
	// maxComparedMappingSize bounds the time to read a sparse mapping.
	maxComparedMappingSize = 16 << 30
)

// mappedStores is the part of the digests that is no longer in memory.
type mappedStores struct {
	mappingCount             uint64 // the last region.mappingNumber
	hasWritableMapping       bool   // now or earlier in this program
	smallDigest, largeDigest uint64
}

func (s *mappedStores) addDigest(part region, digest uint64) {
	if part.isLarge {
		s.largeDigest += digest
	} else {
		s.smallDigest += digest
	}
}

// computeDigest takes the content of part at address.
func computeDigest(part region, address uint64, content []byte) (digest uint64) {
	const wordSize = 4
	offset := address - part.origin
	if offset%wordSize != 0 || len(content)%wordSize != 0 {
		content = slices.Concat(make([]byte, offset%wordSize), content, make([]byte, wordSize-1))
	}
	for position := part.mappingNumber<<40 + offset/wordSize; len(content) >= wordSize; content, position = content[wordSize:], position+1 {
		if word := binary.LittleEndian.Uint32(content); word != 0 {
			weight := (position ^ position>>30) * 0xbf58476d1ce4e5b9 // the finalizer of SplitMix64
			weight = (weight ^ weight>>27) * 0x94d049bb133111eb
			digest += uint64(word) * (weight ^ weight>>31 | 1)
		}
	}
	return digest
}

// addRegionDigests needs the process to be waiting for a command.
func (p *process) addRegionDigests(stores *mappedStores, parts regions, includesLarge bool) error {
	var buffer []byte
	for _, part := range parts {
		if !part.isCompared() || part.isLarge && !includesLarge {
			continue
		}
		if part.end-part.start > maxComparedMappingSize {
			return fmt.Errorf("--source cannot compare the stores of %s to a shared mapping of %d GiB; the limit is %d GiB", p.summary.Name, (part.end-part.start)>>30, maxComparedMappingSize>>30)
		}
		for address := part.start; address < part.end; address += uint64(len(buffer)) {
			buffer = append(buffer[:0], make([]byte, min(part.end-address, maxSmallMappingSize))...)
			if err := p.readScriptMemory(address, buffer); err != nil {
				return err
			}
			stores.addDigest(part, computeDigest(part, address, buffer))
		}
	}
	return nil
}

// tracksStores reports whether the stores of the process to shared mappings are compared.
func (p *process) tracksStores() bool {
	return p.session.reference != nil && p.memory.stores.hasWritableMapping
}

// retainStores precedes a memory call, which may unmap a range.
func (p *process) retainStores(call *event.Event) error {
	start, end := call.Arguments[0], call.Arguments[0]+roundUpToPage(call.Arguments[1])
	if call.Call == unix.SYS_MREMAP {
		start += roundUpToPage(call.Arguments[2])
	} else if !mayUnmap(call) {
		return nil
	}
	return p.addRegionDigests(&p.memory.stores, p.memory.regions.clip(start, end), true)
}

func mayUnmap(call *event.Event) bool {
	return call.Call == unix.SYS_MUNMAP || call.Call == unix.SYS_MREMAP || call.Call == unix.SYS_MMAP && call.Arguments[3]&unix.MAP_FIXED != 0
}

// isFinalCall reports whether the program may make no call after e.
func (p *process) isFinalCall(e *event.Event) bool {
	return e.Call == unix.SYS_EXIT_GROUP || e.Call.IsExec() || e.Kind == event.KindEntry && e.Access == p.summary.AccessCount
}

// compareStores reports whether the Entry or input e may be fed. The threads of an edited script advance at other
// points than in the reference, so their stores are compared only at the end.
func (p *process) compareStores(e *event.Event) (isCompared bool, err error) {
	if !p.tracksStores() {
		return true, nil
	}
	isFinal := p.isFinalCall(e)
	if !isFinal && (e.Kind != event.KindEntry || len(p.threads) > 1) {
		return !mayUnmap(e) || p.checks.isEmpty(), nil // for retainStores
	}
	if !p.checks.isEmpty() {
		return false, nil
	}
	var expected []byte
	if p.editor != nil {
		if expected, isCompared = p.findValue(e, valueStoreDigest); !isCompared {
			return false, nil
		}
	}
	stores := p.memory.stores
	if err := p.addRegionDigests(&stores, p.memory.regions, isFinal); err != nil {
		return false, err
	}
	if isFinal {
		stores.smallDigest += stores.largeDigest
	}
	actual := binary.LittleEndian.AppendUint64(nil, stores.smallDigest)
	if p.editor == nil {
		p.publishValue(e, valueStoreDigest, actual)
	} else if !bytes.Equal(actual, expected) {
		divergence := p.newDivergence(e, nil, "the script has stored other bytes in a mapped file or in shared memory")
		divergence.Expected, divergence.ExpectedText = nil, fmt.Sprintf("the stores of the unedited script before %v", e.Call)
		return false, divergence
	}
	return true, nil
}

// sendBarrier keeps the checks from being empty until the shim has executed the earlier commands that have no reply.
func (p *process) sendBarrier(e *event.Event) {
	p.attemptSystemCall(e, unix.SYS_MPROTECT, 0, 0, 0)
}

// feedForeignBytes writes the bytes of the CallMappedChange e that the unedited script did not store itself. isHandled is false if
// e is in no compared mapping. The reference publishes the mapping's number, the offset in it, and the bytes that it held.
func (p *process) feedForeignBytes(e *event.Event) (isHandled, isFed bool, err error) {
	const headerSize = 16
	address, recorded := e.Arguments[0], e.Buffers.Find(event.RoleStruct)
	var published []byte
	var parts regions
	if p.editor == nil {
		parts = slices.DeleteFunc(p.memory.regions.clip(address, address+1), func(part region) bool { return !part.isCompared() })
		if len(parts) == 0 {
			p.publishValue(e, valuePreviousBytes, nil)
			return false, false, nil
		}
	} else {
		if published, isFed = p.findValue(e, valuePreviousBytes); published == nil {
			return !isFed, false, nil
		}
		number, offset := binary.LittleEndian.Uint64(published), binary.LittleEndian.Uint64(published[8:])
		parts = slices.DeleteFunc(slices.Clone(p.memory.regions), func(part region) bool {
			return part.mappingNumber != number || part.origin+offset-part.start >= part.end-part.start
		})
		if len(parts) == 0 { // the edited script has unmapped it
			return true, true, nil
		}
		address = parts[0].origin + offset
	}
	if p.barrierEvent != e {
		p.barrierEvent = e
		p.sendBarrier(e)
	}
	if !p.checks.isEmpty() {
		return true, false, nil
	}
	p.barrierEvent = nil
	part, content := parts[0], make([]byte, len(recorded))
	if err := p.readScriptMemory(address, content); err != nil {
		return true, false, err
	}
	if p.editor == nil {
		published = append(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, part.mappingNumber), address-part.origin), content...)
		p.publishValue(e, valuePreviousBytes, published)
	}
	// A store through another mapping of the file counts as foreign. If the edited script has since stored to that byte, it stays.
	isAliased := part.inode != [2]uint64{} && slices.ContainsFunc(p.memory.regions, func(other region) bool {
		return other.inode == part.inode && other.mappingNumber != part.mappingNumber && other.isCompared()
	})
	replaced, written := make([]byte, len(content)), make([]byte, len(content))
	for index, previous := range published[headerSize:] {
		switch {
		case previous == recorded[index]:
		case isAliased && content[index] != previous:
			replaced[index], written[index] = previous, recorded[index]
		default:
			replaced[index], written[index], content[index] = content[index], recorded[index], recorded[index]
		}
	}
	p.memory.stores.addDigest(part, computeDigest(part, address, replaced)-computeDigest(part, address, written))
	p.writeMapped(e, address, content)
	p.sendBarrier(e)
	return true, true, nil
}
