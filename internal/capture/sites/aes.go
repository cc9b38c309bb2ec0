package sites

import (
	"bytes"

	"reprise/internal/model/event"
)

// OpenSSL, BoringSSL, AWS-LC, ring and GnuTLS all expand AES keys with the assembly function of CRYPTOGAMS, whose
// code survives stripping and static linking. Its arguments, the key in rdi and the bit count in esi, are intact at the lea.
const (
	keyLoadCode       = "\x0f\x10\x07\x0f\x57\xe4"                 // movups (%rdi), %xmm0; xorps %xmm4, %xmm4
	keySizeCheckCode  = "\x48\x8d\x42\x10\x81\xfe\x00\x01\x00\x00" // lea 16(%rdx), %rax; cmp $256, %esi
	maxKeyLoadSpacing = 32
)

// findKeySchedules adds a candidate for each lea at which the shim records a CallAESKey.
func (s *scanner) findKeySchedules(b block) {
	b.findAll(keySizeCheckCode, func(index int) {
		if bytes.Contains(b.content[max(index-maxKeyLoadSpacing, 0):index], []byte(keyLoadCode)) {
			const opcodeOffset = 1
			site := event.Site{Offset: uint32(b.offset) + uint32(index+opcodeOffset), Value: keySizeCheckCode[opcodeOffset], IsKeySchedule: true}
			s.candidates = append(s.candidates, candidate{site: site, isDecodable: true, isOptional: true})
		}
	})
}

// needsKeySites is false for a library whose plaintext the hooks record. Its random generator would trap for nothing.
func needsKeySites(sonames []string) bool {
	return len(sonames) == 0 || !event.AllFeatures.IsHookedLibrary(sonames[0])
}
