package finding

import "slices"

// isConfirmed is the only source of the grade Confirmed. A finding makes up to two claims, and each needs its own proof.
// Words or numbers that a message shares with an error prove neither.
//
//   - The failure depends on it: the script passes in a replay without it, or the script ended in that error or wait.
//   - Another actor caused it: the script passes with a reply that follows from that actor's recorded request.
//     A success in place of an error shows only that the error mattered.
func (f *Finding) isConfirmed(basis Basis) bool {
	switch basis {
	case BasisAlternativePasses:
		return !f.BlamesOtherRequest() || !f.HasEvidence(InventedReply)
	case BasisEndedInWait, BasisRaisedError:
		return !f.BlamesOtherRequest() && f.HasEvidence(EndedScript)
	default:
		return false
	}
}

// BlamesOtherRequest reports whether the finding says why a request got its reply, and not only what happened to it.
func (f *Finding) BlamesOtherRequest() bool {
	return f.HasEvidence(NamesOtherScript) || !slices.Contains([]Kind{KindError, Timeout, UnknownOutcome, HalfApplied}, f.Kind)
}
