package segment

import "math/bits"

// coder is an adaptive binary arithmetic coder. Each of its methods takes a value and returns it when
// encoding, and ignores it and returns the decoded one when decoding. A model is therefore written
// once for both directions, which cannot disagree. Any input decodes to some values.
type coder struct {
	isDecoding bool
	// The interval is [low, low+width). When decoding, low is relative to the input, and so not positive.
	low, width uint64
	// data is the output, or the unread input, which is followed by zeros.
	data []byte
}

const (
	windowBits = 56
	// shiftBits leave the window whenever width falls below minWidth.
	shiftBits = 24
	minWidth  = 1 << (windowBits - shiftBits)
	// maxRawBits keeps width at minWidth or more after one shift.
	maxRawBits = 20
)

func (c *coder) startEncoding() { *c = coder{width: 1 << windowBits, data: c.data[:0]} }

func (c *coder) startDecoding(input []byte) {
	*c = coder{isDecoding: true, width: 1 << windowBits, data: input}
	c.readBytes(windowBits / 8)
}

func (c *coder) readBytes(count int) {
	for range count {
		if c.low <<= 8; len(c.data) != 0 {
			c.low, c.data = c.low-uint64(c.data[0]), c.data[1:]
		}
	}
}

func (c *coder) shiftWindow() {
	if c.width <<= shiftBits; c.isDecoding {
		c.readBytes(shiftBits / 8)
		return
	}
	for index, hasCarry := len(c.data)-1, c.low>>windowBits != 0; hasCarry; index-- {
		c.data[index]++
		hasCarry = c.data[index] == 0
	}
	c.data = append(c.data, byte(c.low>>(windowBits-8)), byte(c.low>>(windowBits-16)), byte(c.low>>(windowBits-24)))
	c.low = c.low % minWidth << shiftBits
}

// finishEncoding returns the shortest output that lies in the interval. It is valid until the next start.
func (c *coder) finishEncoding() []byte {
	unit := uint64(1) << ((bits.Len64(c.width) - 1) &^ 7)
	c.low = (c.low + unit - 1) &^ (unit - 1)
	c.shiftWindow()
	for len(c.data) != 0 && c.data[len(c.data)-1] == 0 {
		c.data = c.data[:len(c.data)-1]
	}
	return c.data
}

// probability has the chance of a 1, minus one half, in its high 13 bits, and the number of updates, up to 7, in the others.
type probability int16

// adaptationShifts has 4 bits for each number of updates: a new context learns quickly, and an old one averages.
const adaptationShifts = 0x54433221

func (c *coder) codeBit(p *probability, bit uint64) uint64 {
	chance, updateCount := int64(*p)&^7+1<<15, int64(*p)&7
	bound := c.width >> 16 * uint64(chance+4)
	if c.isDecoding {
		_, bit = bits.Sub64(-c.low, bound, 0)
	}
	isZero := bit - 1 // a mask, since a branch on the bit would often be mispredicted
	c.low += bound & isZero
	c.width = bound + (c.width-2*bound)&isZero
	chance += (0xffff&^int64(isZero) - chance) >> (adaptationShifts >> (4 * updateCount) & 7)
	*p = probability(chance&^7 - 1<<15 | min(updateCount+1, 7))
	if c.width < minWidth {
		c.shiftWindow()
	}
	return bit
}

func (c *coder) codeFlag(p *probability, isSet bool) bool {
	var bit uint64
	if isSet {
		bit = 1
	}
	return c.codeBit(p, bit) != 0
}

// codeSymbol codes a value below len(tree), which is a power of two.
func (c *coder) codeSymbol(tree []probability, symbol uint64) uint64 {
	node := uint64(1)
	for shift := bits.Len(uint(len(tree))) - 2; shift >= 0; shift-- {
		node = node<<1 | c.codeBit(&tree[node], symbol>>(shift&63)&1)
	}
	return node - uint64(len(tree))
}

// codeRawBits codes the low bitCount bits of value, taking all their values as equally likely.
func (c *coder) codeRawBits(value uint64, bitCount int) (coded uint64) {
	for bitCount > 0 {
		partCount := min(bitCount, maxRawBits)
		bitCount -= partCount
		part := value >> bitCount
		if c.width >>= partCount; c.isDecoding {
			part = -c.low / c.width
		}
		part &= 1<<partCount - 1
		c.low, coded = c.low+part*c.width, coded<<partCount|part
		if c.width < minWidth {
			c.shiftWindow()
		}
	}
	return coded
}

// numberModel learns the number of bits of arbitrary values.
type numberModel [128]probability

func (c *coder) codeNumber(model *numberModel, value uint64) uint64 {
	length := min(int(c.codeSymbol(model[:], uint64(bits.Len64(value)))), 64)
	if length == 0 {
		return 0
	}
	return 1<<(length-1) | c.codeRawBits(value, length-1)
}

func (c *coder) codeSigned(model *numberModel, value int64) int64 {
	return decodeZigzag(c.codeNumber(model, encodeZigzag(value)))
}

// durationModel learns how far the logarithm of a duration is from its running mean.
type durationModel struct {
	// mean is the average bucket, times meanScale. A bucket is half an octave.
	mean int16
	// deviations has the symbol 0 for a duration in none of the buckets around mean.
	deviations [16]probability
}

func getBucket(duration int64) int {
	length := bits.Len64(uint64(duration))
	return length<<1 | int(duration>>(length-2))&1
}

func (c *coder) codeDuration(model *durationModel, outliers *numberModel, duration int64) int64 {
	const meanScale, minBucket, maxBucket = 64, 4, 127
	firstBucket, symbol := (int(model.mean)+meanScale/2)/meanScale-len(model.deviations)/2, 0
	if !c.isDecoding && duration >= 2 {
		if symbol = getBucket(duration) - firstBucket; symbol < 0 || symbol >= len(model.deviations) {
			symbol = 0
		}
	}
	if symbol = int(c.codeSymbol(model.deviations[:], uint64(symbol))); symbol == 0 {
		duration = c.codeSigned(outliers, duration)
	} else {
		bucket := min(max(firstBucket+symbol, minBucket), maxBucket)
		rawCount := bucket>>1 - 2
		duration = int64(2|bucket&1)<<rawCount | int64(c.codeRawBits(uint64(duration), rawCount))
	}
	if duration >= 2 {
		if target := int16(getBucket(duration) * meanScale); model.mean == 0 {
			model.mean = target
		} else {
			model.mean += (target - model.mean) / 8
		}
	}
	return duration
}
