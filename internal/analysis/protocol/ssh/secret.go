package ssh

import (
	"bytes"
	"crypto/ecdh"
	"crypto/mlkem"
	"crypto/sha256"
	"crypto/sha512"
	"math/big"
	"slices"
	"strings"
)

const x25519Size = 32

var nistCurves = map[string]ecdh.Curve{"ecdh-sha2-nistp256": ecdh.P256(), "ecdh-sha2-nistp384": ecdh.P384(), "ecdh-sha2-nistp521": ecdh.P521()}

// computeSecret returns K in its wire encoding, or nil unless one of randomInputs generates clientPublic.
// group holds the prime and the generator of a group exchange.
func computeSecret(method string, group, clientPublic, serverPublic []byte, randomInputs [][]byte) []byte {
	switch {
	case nistCurves[method] != nil:
		if secret := computeCurveSecret(nistCurves[method], clientPublic, serverPublic, randomInputs); secret != nil {
			return encodeInteger(secret)
		}
	case strings.HasPrefix(method, "diffie-hellman-"):
		prime, generator := findGroup(method, group)
		return computeGroupSecret(prime, generator, clientPublic, serverPublic, randomInputs)
	case len(clientPublic) >= x25519Size && len(serverPublic) >= x25519Size:
		return computeHybridSecret(method, clientPublic, serverPublic, randomInputs)
	}
	return nil
}

func computeCurveSecret(curve ecdh.Curve, clientPublic, serverPublic []byte, randomInputs [][]byte) []byte {
	serverKey, err := curve.NewPublicKey(serverPublic)
	if err != nil {
		return nil
	}
	for _, input := range slices.Backward(randomInputs) {
		if len(input) < x25519Size {
			continue
		}
		for _, mask := range []byte{0, 0x42} { // Go's key generation changes byte 1
			scalar := bytes.Clone(input)
			if scalar[1] ^= mask; curve == ecdh.P521() {
				scalar[0] &= 1
			}
			if key, err := curve.NewPrivateKey(scalar); err == nil && bytes.Equal(key.PublicKey().Bytes(), clientPublic) {
				secret, _ := key.ECDH(serverKey) // nil after an error
				return secret
			}
		}
	}
	return nil
}

// computeHybridSecret handles X25519, whose public keys may follow those of a key encapsulation.
func computeHybridSecret(method string, clientPublic, serverPublic []byte, randomInputs [][]byte) []byte {
	publicKey, ciphertext := clientPublic[:len(clientPublic)-x25519Size], serverPublic[:len(serverPublic)-x25519Size]
	curveSecret := computeCurveSecret(ecdh.X25519(), clientPublic[len(publicKey):], serverPublic[len(ciphertext):], randomInputs)
	switch {
	case curveSecret == nil:
	case strings.HasPrefix(method, "curve25519"):
		return encodeInteger(curveSecret)
	case strings.HasPrefix(method, "mlkem768x25519"):
		if shared := decapsulateMLKEM(publicKey, ciphertext, randomInputs); shared != nil {
			digest := sha256.Sum256(slices.Concat(shared, curveSecret))
			return encodeString(digest[:])
		}
	case strings.HasPrefix(method, "sntrup761x25519"):
		if shared := decapsulateNTRU(publicKey, ciphertext, randomInputs); shared != nil {
			digest := sha512.Sum512(slices.Concat(shared, curveSecret))
			return encodeString(digest[:])
		}
	}
	return nil
}

func decapsulateMLKEM(publicKey, ciphertext []byte, randomInputs [][]byte) []byte {
	for _, input := range slices.Backward(randomInputs) {
		if key, err := mlkem.NewDecapsulationKey768(input); err == nil && bytes.Equal(publicKey, key.EncapsulationKey().Bytes()) {
			shared, _ := key.Decapsulate(ciphertext) // nil after an error
			return shared
		}
	}
	return nil
}

// computeGroupSecret tries each long input as the exponent. Libraries clear its top bits to get a number below the prime or half of it.
func computeGroupSecret(prime, generator *big.Int, clientPublic, serverPublic []byte, randomInputs [][]byte) []byte {
	const minExponentSize, maxPrimeBitCount, maxTrialCount = 64, 8192, 256
	if prime.Sign() == 0 || prime.BitLen() > maxPrimeBitCount {
		return nil
	}
	expected, trialCount := new(big.Int).SetBytes(clientPublic), 0
	for _, input := range slices.Backward(randomInputs) {
		if len(input) < minExponentSize {
			continue
		}
		if trialCount++; trialCount > maxTrialCount {
			break
		}
		bitCount := min(8*len(input), prime.BitLen())
		for _, keptBitCount := range []int{bitCount - 1, bitCount} {
			exponent := new(big.Int).SetBytes(input)
			exponent.Mod(exponent, new(big.Int).Lsh(big.NewInt(1), uint(keptBitCount)))
			if new(big.Int).Exp(generator, exponent, prime).Cmp(expected) == 0 {
				return encodeInteger(new(big.Int).Exp(new(big.Int).SetBytes(serverPublic), exponent, prime).Bytes())
			}
		}
	}
	return nil
}

// fixedGroups have the prime 2^n - 2^(n-64) - 1 + 2^64 * (floor(2^(n-130) * pi) + offset), by RFC 2409 and RFC 3526.
var fixedGroups = map[string]struct {
	bitCount uint
	offset   int64
}{"group1": {1024, 129093}, "group14": {2048, 124476}, "group16": {4096, 240904}, "group18": {8192, 4743158}}

// findGroup returns a prime of 0 for an unknown method.
func findGroup(method string, exchanged []byte) (prime, generator *big.Int) {
	name, _, _ := strings.Cut(strings.TrimPrefix(method, "diffie-hellman-"), "-")
	fixed, isFixed := fixedGroups[name]
	if !isFixed {
		reader := fieldReader{rest: exchanged}
		return new(big.Int).SetBytes(reader.readString()), new(big.Int).SetBytes(reader.readString())
	}
	one := big.NewInt(1)
	prime = computeScaledPi(fixed.bitCount - 130)
	prime.Add(prime, big.NewInt(fixed.offset)).Lsh(prime, 64).Sub(prime, one)
	return prime.Add(prime, new(big.Int).Lsh(one, fixed.bitCount)).Sub(prime, new(big.Int).Lsh(one, fixed.bitCount-64)), big.NewInt(2)
}

// computeScaledPi returns floor(2^bitCount * pi), by the series pi = 2 + 2*(1/3) + 2*(1/3)*(2/5) + ...
func computeScaledPi(bitCount uint) *big.Int {
	const guardBitCount = 64
	sum, term := new(big.Int), new(big.Int).Lsh(big.NewInt(2), bitCount+guardBitCount)
	for index := int64(1); term.Sign() > 0; index++ {
		sum.Add(sum, term)
		term.Mul(term, big.NewInt(index)).Quo(term, big.NewInt(2*index+1))
	}
	return sum.Rsh(sum, guardBitCount)
}
