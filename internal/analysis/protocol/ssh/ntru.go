package ssh

import (
	"bytes"
	"crypto/sha512"
	"encoding/binary"
	"slices"
)

// The parameters of Streamlined NTRU Prime 761, the default key exchange of OpenSSH 9. No Go library takes its random bytes in their order.
const ntruDegree, ntruModulus, ntruWeight = 761, 4591, 286

func reduceCentered(value, divisor int) int {
	return ((value+divisor/2)%divisor+divisor)%divisor - divisor/2
}

func multiplyPolynomials(left, right []int, divisor int) []int {
	product := make([]int, 2*ntruDegree-1)
	for leftIndex, leftValue := range left {
		for rightIndex, rightValue := range right {
			product[leftIndex+rightIndex] += leftValue * rightValue
		}
	}
	for index := 2*ntruDegree - 2; index >= ntruDegree; index-- {
		product[index-ntruDegree] += product[index]
		product[index-ntruDegree+1] += product[index]
	}
	for index := range product {
		product[index] = reduceCentered(product[index], divisor)
	}
	return product[:ntruDegree]
}

// invertModulo3 computes the reciprocal of a polynomial by the division steps of Bernstein and Yang.
func invertModulo3(input []int) []int {
	f, g, v, r := make([]int, ntruDegree+1), make([]int, ntruDegree+1), make([]int, ntruDegree+1), make([]int, ntruDegree+1)
	r[0], f[0], f[ntruDegree-1], f[ntruDegree] = 1, 1, -1, -1
	for index, value := range input {
		g[ntruDegree-1-index] = value
	}
	delta := 1
	for range 2*ntruDegree - 1 {
		copy(v[1:], v)
		v[0] = 0
		sign := -g[0] * f[0]
		if delta > 0 && g[0] != 0 {
			delta, f, g, v, r = -delta, g, f, r, v
		}
		delta++
		for index := range g {
			g[index], r[index] = reduceCentered(g[index]+sign*f[index], 3), reduceCentered(r[index]+sign*v[index], 3)
		}
		copy(g, g[1:])
		g[ntruDegree] = 0
	}
	inverse := make([]int, ntruDegree)
	for index := range inverse {
		inverse[index] = f[0] * v[ntruDegree-1-index]
	}
	return inverse
}

func decodeMixedRadix(encoded []byte, radixes []int) []int {
	if len(radixes) == 1 {
		return []int{(int(encoded[0]) + int(encoded[1])<<8*min(1, (radixes[0]-1)>>8)) % radixes[0]}
	}
	var lows, scales, upperRadixes, values []int
	for index := 0; index+1 < len(radixes); index += 2 {
		radix, low, scale := radixes[index]*radixes[index+1], 0, 1
		for ; radix >= 16384; radix = (radix + 255) >> 8 {
			low, scale, encoded = low+scale*int(encoded[0]), scale<<8, encoded[1:]
		}
		lows, scales, upperRadixes = append(lows, low), append(scales, scale), append(upperRadixes, radix)
	}
	if len(radixes)%2 == 1 {
		upperRadixes = append(upperRadixes, radixes[len(radixes)-1])
	}
	upper := decodeMixedRadix(encoded, upperRadixes)
	for index, low := range lows {
		value := low + scales[index]*upper[index]
		values = append(values, value%radixes[2*index], value/radixes[2*index]%radixes[2*index+1])
	}
	return append(values, upper[len(lows):]...)
}

func hashWithPrefix(prefix byte, parts ...[]byte) []byte {
	digest := sha512.Sum512(append([]byte{prefix}, slices.Concat(parts...)...))
	return digest[:32]
}

// decapsulateNTRU returns nil unless randomInputs generated publicKey. A key generation
// draws ntruDegree words for g and as many for f, singly or at once, and then 191 bytes.
func decapsulateNTRU(publicKey, ciphertext []byte, randomInputs [][]byte) []byte {
	const ciphertextSize, lastInputSize, wordsSize = 1039, 191, 8 * ntruDegree
	var words []byte
	for _, input := range randomInputs {
		if len(input) == 4 || len(input) == 4*ntruDegree {
			words = append(words, input...)
		} else if len(input) == lastInputSize && len(words) >= wordsSize && len(ciphertext) == ciphertextSize {
			if shared := decapsulateWithWords(words[len(words)-wordsSize:], publicKey, ciphertext); shared != nil {
				return shared
			}
		}
	}
	return nil
}

// decapsulateWithWords returns nil unless the private key that words generate matches the confirmation in ciphertext.
func decapsulateWithWords(words, publicKey, ciphertext []byte) []byte {
	g, f, sorted := make([]int, ntruDegree), make([]int, ntruDegree), make([]uint32, ntruDegree)
	for index := range ntruDegree {
		g[index] = int((binary.LittleEndian.Uint32(words[4*index:])&0x3fffffff)*3>>30) - 1
		if sorted[index] = binary.LittleEndian.Uint32(words[4*(ntruDegree+index):]); index < ntruWeight {
			sorted[index] &^= 1
		} else {
			sorted[index] = sorted[index]&^2 | 1
		}
	}
	slices.Sort(sorted)
	rounded := decodeMixedRadix(ciphertext, slices.Repeat([]int{(ntruModulus + 2) / 3}, ntruDegree))
	for index := range ntruDegree {
		f[index], rounded[index] = 3*(int(sorted[index]&3)-1), 3*rounded[index]-ntruModulus/2
	}
	encoded := make([]byte, (ntruDegree+3)/4)
	for index, value := range multiplyPolynomials(multiplyPolynomials(rounded, f, ntruModulus), invertModulo3(g), 3) {
		encoded[index/4] += byte(value+1) << (2 * (index % 4))
	}
	inputHash := hashWithPrefix(3, encoded)
	if !bytes.HasSuffix(ciphertext, hashWithPrefix(2, inputHash, hashWithPrefix(4, publicKey))) {
		return nil
	}
	return hashWithPrefix(1, inputHash, ciphertext)
}
