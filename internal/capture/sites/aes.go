package sites

import (
	"bytes"
	"encoding/binary"
	"unsafe"

	"reprise/internal/model/event"
	"reprise/internal/replay/shm"
)

// OpenSSL, BoringSSL, AWS-LC, ring and GnuTLS all expand AES keys with the assembly function of CRYPTOGAMS, whose
// code survives stripping and static linking. Its arguments, the key in rdi and the bit count in esi, are intact at the lea.
const (
	keyLoadCode       = "\x0f\x10\x07\x0f\x57\xe4"                 // movups (%rdi), %xmm0; xorps %xmm4, %xmm4
	keySizeCheckCode  = "\x48\x8d\x42\x10\x81\xfe\x00\x01\x00\x00" // lea 16(%rdx), %rax; cmp $256, %esi
	maxKeyLoadSpacing = 32
	keyAnchorOffset   = 3 // of the rarest pair of bytes in keySizeCheckCode
)

// addKeySchedule adds a candidate if the lea at which the shim records a CallAESKey starts at index.
func (s *scanner) addKeySchedule(b block, index int) {
	if !s.needsKeySites || index < 0 || !bytes.HasPrefix(b.content[index:], []byte(keySizeCheckCode)) ||
		!bytes.Contains(b.content[max(index-maxKeyLoadSpacing, 0):index], []byte(keyLoadCode)) {
		return
	}
	const opcodeOffset = 1
	site := event.Site{Offset: uint32(b.offset) + uint32(index+opcodeOffset), Value: keySizeCheckCode[opcodeOffset], IsKeySchedule: true}
	s.candidates = append(s.candidates, candidate{site: site, isDecodable: true, isOptional: true})
}

// expandKeySites replaces the site in each keySizeCheckCode by those of a call of the shim, which repeats the two instructions.
// A trap would take microseconds, and OpenSSL's random generator sets two keys in each call.
func expandKeySites(sites []event.Site) (expanded []event.Site) {
	const opcodeOffset, callCode, nopCode = 1, "\x65\xff\x14\x25", "\x66\x90" // call *%gs:OFFSET
	code := append(binary.LittleEndian.AppendUint32([]byte(callCode), uint32(unsafe.Offsetof(shm.Thread{}.KeyScheduleEntry))), nopCode...)
	for _, site := range sites {
		if !site.IsKeySchedule {
			expanded = append(expanded, site)
			continue
		}
		for index, value := range code {
			offset := site.Offset - opcodeOffset + uint32(index)
			expanded = append(expanded, event.Site{Offset: offset, Value: keySizeCheckCode[index], IsKeySchedule: true, KeyValue: value})
		}
	}
	return expanded
}

// needsKeySites is false for a library whose plaintext the hooks record. Its random generator would trap for nothing.
func needsKeySites(sonames []string) bool {
	return len(sonames) == 0 || !event.AllFeatures.IsHookedLibrary(sonames[0])
}
