package tlsrecord

import (
	"bytes"
	"crypto/ecdh"
	"crypto/elliptic"
	"crypto/tls"
	"math/big"
	"slices"
)

// group is a curve with the order of its base point, which is nil for X25519.
type group struct {
	curve ecdh.Curve
	order *big.Int
}

func findGroup(id uint16) (found group, isSupported bool) {
	switch tls.CurveID(id) {
	case tls.X25519:
		return group{curve: ecdh.X25519()}, true
	case tls.CurveP256:
		return group{ecdh.P256(), elliptic.P256().Params().N}, true
	case tls.CurveP384:
		return group{ecdh.P384(), elliptic.P384().Params().N}, true
	default:
		return group{}, false
	}
}

// listScalars returns the private keys that Java makes of a draw. For a NIST curve it reads a little-endian
// number, which has the size of the order or, in older releases, 8 more bytes.
func (g group) listScalars(draw []byte) (scalars [][]byte) {
	const x25519Size, extraSize = 32, 8
	if g.order == nil {
		return [][]byte{draw[:x25519Size]}
	}
	size := g.order.BitLen() / 8
	for _, drawSize := range []int{size, size + extraSize} {
		digits := bytes.Clone(draw[:drawSize])
		slices.Reverse(digits)
		scalar := new(big.Int).SetBytes(digits)
		scalars = append(scalars, scalar.Mod(scalar, g.order).FillBytes(make([]byte, size)))
	}
	return scalars
}

// computeSharedSecret returns nil unless a draw after the hello is the private key of a public one in clientMessage.
func (h *handshake) computeSharedSecret(clientMessage []byte, groupID uint16, serverShare []byte) (secret []byte) {
	selected, isSupported := findGroup(groupID)
	if !isSupported || h.helloDraw == nil {
		return nil
	}
	serverKey, err := selected.curve.NewPublicKey(serverShare)
	if err != nil {
		return nil
	}
	h.keys.java.searchDraws(*h.helloDraw, isTLS12Suite(h.server.suite), func(draw []byte) bool {
		for _, scalar := range selected.listScalars(draw) {
			key, err := selected.curve.NewPrivateKey(scalar)
			if err == nil && bytes.Contains(clientMessage, key.PublicKey().Bytes()) {
				secret, _ = key.ECDH(serverKey) // nil for an invalid point
				return true
			}
		}
		return false
	})
	return secret
}
