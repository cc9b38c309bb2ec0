package kernel

import (
	"cmp"
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"reprise/internal/analysis/infer"
	"reprise/internal/model/access"
	"reprise/internal/model/event"
)

// prefixSizes are the lengths at which a datagram can be compared with a truncated one.
var prefixSizes = [...]int{1, 2, 3, 4, 5, 6, 7, 8, 10, 12, 16, 20, 24, 32, 48, 64, 100, 128, 256, 512, 1024, 1500, 2048, 4096}

// prefixDigests has a hash for each of prefixSizes that a payload reaches.
type prefixDigests [len(prefixSizes)]uint16

func hashPrefixes(payload []byte) (digests prefixDigests) {
	start, hash := 0, uint64(0)
	for index, end := range prefixSizes {
		if end > len(payload) {
			break
		}
		start, hash = end, infer.CombineHashes(hash, xxhash.Sum64(payload[start:end]))
		digests[index] = uint16(hash)
	}
	return digests
}

// getDigest returns that of the longest prefix of at most size bytes.
func (p *prefixDigests) getDigest(size int) uint16 {
	count, _ := slices.BinarySearch(prefixSizes[:], size+1)
	return p[max(count-1, 0)]
}

// mayBeTruncated takes the receive of a datagram of size bytes.
func mayBeTruncated(made *access.Access, size int) (isTruncated bool) {
	if call := made.Entry.Call; call != unix.SYS_RECVMSG {
		return (call == unix.SYS_READ || call == unix.SYS_RECVFROM) && uint64(size) >= made.Entry.Arguments[2]
	}
	for role, content := range made.Exit.Buffers.All() {
		if role == event.RoleLength && len(content) == 4 { // the last is msg_flags
			isTruncated = content[0]&unix.MSG_TRUNC != 0
		}
	}
	return isTruncated
}

// Match implements Matcher. It matches by content, and then the receives that may have been truncated by their first bytes.
func (messageMatcher) Match(ctx context.Context, p *Pass) error {
	minSizes := map[uint32]uint16{} // of those receives, by datagram.prefixKey
	for message := range p.allDatagrams() {
		if message.mayBeTruncated {
			minSizes[message.prefixKey] = min(cmp.Or(minSizes[message.prefixKey], message.amount), message.amount)
		}
	}
	p.matchFullQueues(0)
	p.matchFinalPolls(0)
	byPartition := make([][]datagram, len(p.datagrams))
	unsolicited := make([][]datagram, len(byPartition))
	err := p.RunParallel(ctx, len(byPartition), func(worker, partition int) error {
		p.matchDatagrams(worker, partition, func(message *datagram) {
			if message.isUnsolicited && message.sourceIP != 0 && !message.mayBeTruncated {
				unsolicited[partition] = append(unsolicited[partition], *message)
			}
			if minSize := minSizes[message.prefixKey]; message.mayBeTruncated || message.isSend && minSize != 0 && message.amount > minSize {
				byPartition[partition] = append(byPartition[partition], *message)
			}
		})
		return nil
	})
	for _, message := range slices.Concat(unsolicited...) {
		p.addCallback(message.getSourceKey(), accessTime{message.readyTime, message.process, message.readyAccess}, message.accessTime)
	}
	unmatched := slices.Concat(byPartition...)
	for index := range unmatched {
		message := &unmatched[index]
		message.prefixKey ^= uint32(message.prefix.getDigest(int(minSizes[message.prefixKey])))
	}
	slices.SortStableFunc(unmatched, func(first, second datagram) int {
		return cmp.Or(cmp.Compare(first.time, second.time), cmp.Compare(first.process, second.process), cmp.Compare(first.key, second.key))
	})
	for group := range groupDatagrams(unmatched, (*datagram).getTruncationKey) {
		if group[0].isByPath {
			p.matchEqualDatagrams(0, group, infer.Likely)
		} else {
			p.matchSourcePorts(0, group)
		}
	}
	return err
}

// getTruncationKey leaves out the directory of a Unix socket, which may be a symbolic link.
func (d *datagram) getTruncationKey() uint64 {
	if d.isByPath {
		return uint64(d.prefixKey)
	}
	return uint64(d.prefixKey) | uint64(d.destinationHost)<<32
}
