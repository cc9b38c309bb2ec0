package tlsrecord

import (
	"crypto/sha1" //nolint:gosec // it repeats a recorded generator
	"crypto/subtle"
	"encoding/binary"
	"iter"
	"slices"
)

const (
	// maxDeviceSize bounds the recent reads that are kept, and minLookbackSize is what other threads may draw during a handshake.
	maxDeviceSize, minLookbackSize = 256 << 10, 16 << 10
	maxMixSize                     = 64 << 20
	// drawAlignment divides the sizes of the random values that Java's libraries draw.
	drawAlignment, maxDrawSize = 8, 56
	// maxReorderedSize bounds what other threads draw between one thread's uses of the two streams, which have separate locks.
	maxReorderedSize = 512
	// Each candidate for a private key costs a scalar multiplication. These bound their count in a burst, and on average.
	maxDrawCount, averageDrawCount = 16384, 384
	// maxMissCount is the number of hellos without any match after which the process is taken to use another generator.
	maxMissCount = 8
)

// javaRandom repeats NativePRNG, Java's default generator, from its reads of /dev/urandom. The output is the xor of
// those reads and of the mix, a SHA1PRNG stream whose seed is the only read of 20 bytes. The rest of a read is
// discarded after 100 ms, so the two streams are aligned again at the random value of each ClientHello.
type javaRandom struct {
	state       []byte // nil without a seed
	device, mix []byte
	// start is that of device and mix, and latest that of the last draw that was found.
	start, latest position
	// mixLimit bounds the offsets in the mix that the process can have used.
	mixLimit int
	// readOffsets are those of the recent reads, and shifts the recent distinct results of getShift.
	readOffsets, shifts []int
	// keyDistances are the recent distinct distances in the mix from a hello to its key, the latest first.
	keyDistances []int
	missCount    int
	// drawCount is the number of candidates by which the searches so far have exceeded averageDrawCount.
	drawCount int
}

// position has the offsets of a draw in both streams.
type position struct{ device, mix int }

func (p position) getShift() int { return p.device - p.mix }

func (r *javaRandom) getDeviceEnd() int { return r.start.device + len(r.device) }

func appendRecent(list []int, added int) []int {
	const maxCount = 64
	return append(list[max(len(list)+1-maxCount, 0):], added)
}

func (r *javaRandom) addRead(content []byte) {
	switch {
	case r.state == nil && len(content) == sha1.Size:
		state := sha1.Sum(content) //nolint:gosec // as above
		*r = javaRandom{state: state[:]}
	case r.state != nil:
		r.readOffsets = appendRecent(r.readOffsets, r.getDeviceEnd())
		r.discardBefore(position{device: r.getDeviceEnd() - maxDeviceSize})
		r.device = append(r.device, content...)
		r.mixLimit += len(content)
	}
}

func (r *javaRandom) discardBefore(kept position) {
	kept = position{max(kept.device, r.start.device), max(kept.mix, r.start.mix)}
	r.device, r.mix, r.start = r.device[kept.device-r.start.device:], r.mix[kept.mix-r.start.mix:], kept
}

// extendMix adds one block. The state grows by the block plus one, with Java's signed bytes.
func (r *javaRandom) extendMix() {
	block, carry := sha1.Sum(r.state), 1 //nolint:gosec // as above
	for index := range r.state {
		sum := int(int8(r.state[index])) + int(int8(block[index])) + carry
		r.state[index], carry = byte(sum), sum>>8
	}
	r.mix = append(r.mix, block[:]...)
}

// findDraw returns where the process drew helloRandom, or nil.
func (r *javaRandom) findDraw(helloRandom []byte) *position {
	if r.state == nil || helloRandom == nil {
		return nil
	}
	for len(r.mix) < min(r.mixLimit+2*maxReorderedSize-r.start.mix, maxMixSize) {
		r.extendMix()
	}
	readWord := binary.LittleEndian.Uint64
	deviceOffsets := make(map[uint64]int, len(r.device))
	for offset := range len(r.device) - len(helloRandom) + 1 {
		deviceOffsets[readWord(r.device[offset:])^readWord(helloRandom)] = r.start.device + offset
	}
	for offset := range len(r.mix) - len(helloRandom) + 1 {
		if deviceOffset, isFound := deviceOffsets[readWord(r.mix[offset:])]; isFound {
			found := position{deviceOffset, r.start.mix + offset}
			r.confirmDraw(found)
			return &found
		}
	}
	r.missCount++
	if r.missCount >= maxMissCount && r.shifts == nil || len(r.mix) >= maxMixSize {
		*r = javaRandom{}
	}
	return nil
}

func (r *javaRandom) confirmDraw(found position) {
	if !slices.Contains(r.shifts, found.getShift()) {
		r.shifts = appendRecent(r.shifts, found.getShift())
	}
	if found.mix > r.latest.mix {
		r.latest, r.mixLimit = found, r.getDeviceEnd()-found.getShift()
		r.discardBefore(position{found.device - minLookbackSize, found.mix - minLookbackSize})
	}
}

// searchDraws passes isKey the values whose prefixes the process may have drawn after helloDraw, until it returns true.
// isRecent says that the key was drawn just now, as in TLS 1.2, and not with the hello.
func (r *javaRandom) searchDraws(helloDraw position, isRecent bool, isKey func(draw []byte) bool) {
	r.drawCount = max(r.drawCount-averageDrawCount, 0)
	draw, limit := make([]byte, maxDrawSize), (r.drawCount+maxDrawCount)/2 // a failure leaves some for the next key
	// These candidates are few, and do not count toward limit.
	for _, candidate := range r.listRepeatedCandidates(helloDraw) {
		if r.readDraw(candidate, draw) && isKey(draw) {
			r.confirmKey(helloDraw, candidate)
			return
		}
	}
	for candidate := range r.listCandidates(helloDraw, isRecent) {
		if !r.readDraw(candidate, draw) {
			continue
		}
		if isKey(draw) {
			r.confirmKey(helloDraw, candidate)
			return
		}
		r.drawCount++
		if r.drawCount > limit {
			return
		}
	}
}

// readDraw writes the output at candidate to draw, and reports whether both streams contain candidate.
func (r *javaRandom) readDraw(candidate position, draw []byte) bool {
	deviceIndex, mixIndex := candidate.device-r.start.device, candidate.mix-r.start.mix
	if min(deviceIndex, mixIndex) < 0 || deviceIndex >= len(r.device) || mixIndex >= len(r.mix) {
		return false
	}
	subtle.XORBytes(draw, r.device[deviceIndex:min(deviceIndex+maxDrawSize, len(r.device))], r.mix[mixIndex:])
	return true
}

func (r *javaRandom) confirmKey(helloDraw, keyDraw position) {
	const maxDistanceCount, maxKeyDistance = 4, 192 // a longer distance includes draws of other threads
	r.confirmDraw(keyDraw)
	if distance := keyDraw.mix - helloDraw.mix; distance > 0 && distance <= maxKeyDistance {
		others := slices.DeleteFunc(r.keyDistances, func(other int) bool { return other == distance })
		r.keyDistances = append([]int{distance}, others[:min(len(others), maxDistanceCount-1)]...)
	}
}

// listRepeatedCandidates returns the positions of the key if the handshake has drawn the same sizes as an earlier one.
// Nothing of the mix is discarded, so only the offset in the device depends on the duration of the handshake.
func (r *javaRandom) listRepeatedCandidates(helloDraw position) (candidates []position) {
	const maxReadCount = 5 // one for each draw after helloDraw
	firstIndex, _ := slices.BinarySearch(r.readOffsets, helloDraw.device+1)
	readOffsets := r.readOffsets[firstIndex:min(firstIndex+maxReadCount, len(r.readOffsets))]
	for _, distance := range r.keyDistances {
		candidates = append(candidates, position{helloDraw.device + distance, helloDraw.mix + distance})
		for _, offset := range readOffsets {
			for size := 0; size < distance; size += drawAlignment {
				candidates = append(candidates, position{offset + size, helloDraw.mix + distance})
			}
		}
	}
	return candidates
}

// listCandidates yields the positions with a known shift, and then those at a growing distance from each origin.
func (r *javaRandom) listCandidates(helloDraw position, isRecent bool) iter.Seq[position] {
	const maxShiftCount, maxOriginCount, maxDistance = 6, 6, 1536
	firstOffset, endOffset := helloDraw.device, min(helloDraw.device+maxDistance, r.getDeviceEnd())
	shifts, origins := slices.Clone(r.shifts[max(len(r.shifts)-maxShiftCount, 0):]), []position{helloDraw}
	if isRecent && len(r.readOffsets) > 0 {
		firstOffset, endOffset = max(firstOffset, r.readOffsets[max(len(r.readOffsets)-2, 0)]), r.getDeviceEnd()
		origins = []position{r.latest}
	} else {
		shifts = append(shifts, helloDraw.getShift())
	}
	slices.Reverse(shifts)
	for _, offset := range r.readOffsets {
		if offset >= max(firstOffset, origins[0].device) && len(origins) < maxOriginCount { // the rest of the previous read may have been discarded
			origins = append(origins, position{offset, origins[0].mix})
		}
	}
	return func(yield func(position) bool) {
		for _, shift := range shifts {
			for offset := firstOffset; offset < endOffset; offset += drawAlignment {
				if !yield(position{offset, offset - shift}) {
					return
				}
			}
		}
		for _, step := range []int{32, 16, drawAlignment} { // the sizes of draws, the most common first
			if !yieldNeighbors(origins, step, yield) {
				return
			}
		}
	}
}

func yieldNeighbors(origins []position, step int, yield func(position) bool) bool {
	const maxStepCount = 32
	for distance := 0; distance < maxStepCount*step; distance += step {
		for _, origin := range origins {
			for size := 0; size <= distance; size += step {
				if !yield(position{origin.device + size, origin.mix + distance - size}) {
					return false
				}
			}
		}
	}
	return true
}
