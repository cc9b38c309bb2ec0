package trailer

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"reprise/internal/model/event"
	"reprise/internal/recording"
	"reprise/internal/storage/storerpc"
)

// bytesPerMember of a run's segments are about half a minute of replay on one core.
const bytesPerMember = 64 << 20

// Share is the scripts of a run that one node trails. Nodes that see the same workers have disjoint shares without
// any agreement, and the loss of a worker moves only its own scripts. The zero value has all.
type Share struct {
	// Address is that of the node, which is among Members.
	Address string
	Members []storerpc.Worker
}

// computeScore is that of rendezvous hashing, weighted by the cores.
func computeScore(member storerpc.Worker, key []byte) float64 {
	hash := sha256.Sum256(slices.Concat([]byte(member.Address), []byte{0}, key))
	const mantissaBits = 53
	uniform := (float64(binary.BigEndian.Uint64(hash[:])>>(64-mantissaBits+1)) + 0.5) / (1 << (mantissaBits - 1))
	return -float64(member.CoreCount) / math.Log(uniform)
}

// rankMembers returns them by descending score.
func rankMembers(members []storerpc.Worker, key []byte) []storerpc.Worker {
	scores := map[string]float64{}
	for _, member := range members {
		scores[member.Address] = computeScore(member, key)
	}
	return slices.SortedFunc(slices.Values(members), func(first, second storerpc.Worker) int {
		return cmp.Compare(scores[second.Address], scores[first.Address])
	})
}

// HasScript reports whether the node trails a script.
func (s Share) HasScript(id event.ScriptID) bool {
	return len(s.Members) == 0 || rankMembers(s.Members, id[:])[0].Address == s.Address
}

// findShare returns the part of run for the node at address, which is "" for one that is not a worker. Each member
// opens the run, so a small one has few. Without any listed worker the node has all of it.
func findShare(address string, listed []storerpc.Worker, run *recording.LongRun) (_ Share, isMember bool) {
	trailing := slices.DeleteFunc(slices.Clone(listed), func(worker storerpc.Worker) bool { return !worker.IsTrailing })
	if len(trailing) == 0 {
		return Share{}, true
	}
	var size uint64
	for _, streamSize := range run.StreamSizes {
		size += streamSize
	}
	members := rankMembers(trailing, []byte(run.Name))
	members = members[:min(len(members), max(len(run.StreamSizes), 1+int(size/bytesPerMember)))]
	isOwn := func(member storerpc.Worker) bool { return member.Address == address }
	return Share{address, members}, slices.ContainsFunc(members, isOwn)
}
