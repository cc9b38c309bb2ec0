package activity

import (
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"

	"reprise/internal/model/event"
)

// Term names a list of rows in an Index. It has no zero byte, and the byte 1 separates its parts.
type Term string

// RangeClass is the Use.Class of every KindRange.
const RangeClass = 0xffff

// AnyPeer is the Use.Peer of a coarse use that stands for too many peers.
const AnyPeer = "*"

// HashHostFiles returns the Use.Namespace of a coarse use that stands for too many files of a host.
func HashHostFiles(host string) uint64 { return xxhash.Sum64String("files@" + host) }

// maxTargetSize bounds Use.Target.
const maxTargetSize = 160

// ShortenTarget replaces the end of a long target by its hash.
func ShortenTarget(target string) string {
	const hashSize = 17
	if len(target) <= maxTargetSize {
		return target
	}
	return fmt.Sprintf("%s#%016x", target[:maxTargetSize-hashSize], xxhash.Sum64String(target))
}

// ShortenPrefix returns a prefix of the result of ShortenTarget for each target that starts with prefix.
func ShortenPrefix(prefix string) string { return prefix[:min(len(prefix), maxTargetSize/2)] }

var separatorReplacer = strings.NewReplacer("\x00", "\x02", "\x01", "\x02")

func newTerm(tag string, parts ...string) Term {
	for index := range parts {
		parts[index] = separatorReplacer.Replace(parts[index])
	}
	return Term(tag + strings.Join(parts, "\x01"))
}

// splitKey returns the last part and the first. They are the peer and the target if the term has those, and a row need
// not repeat them.
func (t Term) splitKey() (peer, target string) {
	target, peer, hasTarget := strings.Cut(string(t[1:]), "\x01")
	if !hasTarget {
		return target, ""
	}
	return peer, target
}

// NewWriteTerm lists the uses that wrote a key. With an empty peer it is the prefix of the terms of all peers.
func NewWriteTerm(target, peer string) Term { return newTerm("w", target, peer) }

// NewReadTerm is NewWriteTerm for the uses that only read the key.
func NewReadTerm(target, peer string) Term { return newTerm("r", target, peer) }

// ListKeyPrefixTerms returns the prefixes of the terms of all keys whose target starts with prefix.
func ListKeyPrefixTerms(prefix string) []Term {
	return []Term{newTerm("w", ShortenPrefix(prefix)), newTerm("r", ShortenPrefix(prefix))}
}

// NewNamespacePrefix returns the prefix of each NewClassTerm of a namespace.
func NewNamespacePrefix(namespace uint64) Term { return Term(fmt.Sprintf("n%016x", namespace)) }

// NewClassTerm lists the uses that wrote any key or range of a class.
func NewClassTerm(namespace uint64, class uint16) Term {
	return Term(fmt.Sprintf("n%016x%04x", namespace, class))
}

// NewPeerTerm lists all uses of a peer that are not coarse.
func NewPeerTerm(peer string) Term { return newTerm("p", peer) }

// NewOpaqueTerm lists those of them that have FlagOpaque.
func NewOpaqueTerm(peer string) Term { return newTerm("o", peer) }

// NewCoarseTerm lists the coarse uses of a peer.
func NewCoarseTerm(peer string) Term { return newTerm("c", peer) }

// NewScriptTerm lists the lifetimes of the starts of a script that have passed, or of all others.
func NewScriptTerm(name string, hasPassed bool) Term {
	if hasPassed {
		return newTerm("s", name)
	}
	return newTerm("f", name)
}

// NewCorrectedTerm lists the lifetime of a script if it has a Start.ClockOffset.
func NewCorrectedTerm(script event.ScriptID) Term { return newTerm("i", script.String()) }

// CoarseStartsTerm lists, for each start that has coarse uses, one that spans them.
const CoarseStartsTerm Term = "k"

// LostCallsTerm lists, for each start with HasLostCalls, a use whose Target is its run and that spans its lifetime.
const LostCallsTerm Term = "g"

// longStartsTerm lists the lifetimes that exceed shortLength, which a scan by start time would miss.
const longStartsTerm Term = "l"

func (u *Use) listTerms() []Term {
	switch {
	case u.Kind == KindPeer && u.HasFlag(FlagCoarse):
		return []Term{NewCoarseTerm(u.Peer)}
	case u.Kind == KindPeer && u.HasFlag(FlagOpaque):
		return []Term{NewPeerTerm(u.Peer), NewOpaqueTerm(u.Peer)}
	case u.Kind == KindPeer:
		return []Term{NewPeerTerm(u.Peer)}
	case u.WriteTime == 0 && u.HasFlag(FlagImplied):
		return nil
	case u.WriteTime == 0:
		return []Term{NewReadTerm(u.Target, u.Peer)}
	case u.Kind == KindRange:
		return []Term{NewWriteTerm(u.Target, u.Peer), NewClassTerm(u.Namespace, RangeClass)}
	case u.Namespace == 0:
		return []Term{NewWriteTerm(u.Target, u.Peer)}
	default:
		return []Term{NewWriteTerm(u.Target, u.Peer), NewClassTerm(u.Namespace, u.Class)}
	}
}

func isTokenByte(character byte) bool {
	return character >= '0' && character <= '9' || character|0x20 >= 'a' && character|0x20 <= 'z'
}

// isTokenPart reports whether text[index] belongs to a word. An address, such as 10.1.4.7, and an ID, such as CHG-12,
// are one word each.
func isTokenPart[Text string | []byte](text Text, index int) bool {
	if character := text[index]; character == '.' || character == '-' || character == '_' {
		return index > 0 && index+1 < len(text) && isTokenByte(text[index-1]) && isTokenByte(text[index+1])
	}
	return isTokenByte(text[index])
}

// VisitTokens passes the FNV-1a hash of each word of text to visit, until that returns false.
func VisitTokens[Text string | []byte](text Text, visit func(token uint32) bool) {
	const offsetBasis, prime = 2166136261, 16777619
	for index := 0; index < len(text); index++ {
		start, hash := index, uint32(offsetBasis)
		for ; index < len(text) && isTokenPart(text, index); index++ {
			hash = (hash ^ uint32(text[index])) * prime
		}
		if index > start && !visit(hash) {
			return
		}
	}
}
