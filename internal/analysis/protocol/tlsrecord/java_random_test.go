package tlsrecord

import (
	"bytes"
	"crypto/sha1" //nolint:gosec // the size of NativePRNG's seed
	"crypto/subtle"
	"fmt"
	"math/rand/v2"
	"testing"
)

// fakeNativePRNG is the generator of a process with one thread. It reports its reads of /dev/urandom to observer.
type fakeNativePRNG struct {
	observer, mixSource javaRandom
	device              rand.ChaCha8
	readSize            int
	buffer              []byte
}

func newFakeNativePRNG(readSize int) *fakeNativePRNG {
	generator := &fakeNativePRNG{readSize: readSize}
	generator.device.Seed([32]byte{})
	generator.mixSource.addRead(generator.readDevice(sha1.Size))
	return generator
}

func (g *fakeNativePRNG) readDevice(size int) []byte {
	content := make([]byte, size)
	_, _ = g.device.Read(content)
	g.observer.addRead(content)
	return content
}

// drawBytes discards the buffer first if isExpired, as NativePRNG does 100 ms after a read.
func (g *fakeNativePRNG) drawBytes(size int, isExpired bool) []byte {
	if isExpired {
		g.buffer = nil
	}
	for len(g.buffer) < size {
		g.buffer = append(g.buffer, g.readDevice(g.readSize)...)
	}
	for len(g.mixSource.mix) < size {
		g.mixSource.extendMix()
	}
	draw := make([]byte, size)
	subtle.XORBytes(draw, g.buffer[:size], g.mixSource.mix)
	g.buffer, g.mixSource.mix = g.buffer[size:], g.mixSource.mix[size:]
	return draw
}

// handshakeDraws has the sizes of the draws of one handshake of Java 17. The first is the random value of the ClientHello.
type handshakeDraws struct {
	sizes    []int
	keyIndex int
	isTLS12  bool
}

// isKeyFound runs one handshake. Bit n of expiryMask says that the buffer expires before draw n.
func (g *fakeNativePRNG) isKeyFound(handshake handshakeDraws, expiryMask int) (isFound bool) {
	var draws [][]byte
	for index, size := range handshake.sizes {
		draws = append(draws, g.drawBytes(size, expiryMask>>index&1 == 1))
	}
	if helloDraw := g.observer.findDraw(draws[0]); helloDraw != nil {
		g.observer.searchDraws(*helloDraw, handshake.isTLS12, func(draw []byte) bool {
			isFound = bytes.HasPrefix(draw, draws[handshake.keyIndex])
			return isFound
		})
	}
	return isFound
}

func TestJavaKeysAreFoundAfterBufferExpiry(t *testing.T) {
	const maskCount, connectionCount = 1 << 5, 12
	tls12 := handshakeDraws{[]int{32, 32, 32, 40, 32}, 4, true}
	tls13 := handshakeDraws{[]int{32, 32, 32, 40}, 2, false}
	tls13P256 := handshakeDraws{[]int{32, 32, 32, 40}, 3, false}
	helloRetry := handshakeDraws{[]int{32, 32, 32, 40, 56}, 4, false}
	for name, handshakes := range map[string][]handshakeDraws{
		"tls12": {tls12}, "tls13": {tls13}, "hello-retry": {helloRetry}, "mixed": {tls12, tls13, tls13P256, helloRetry},
	} {
		for _, readSize := range []int{64, 256, 512} { // NativePRNG starts with 256, and adapts it
			t.Run(fmt.Sprintf("%s-%d", name, readSize), func(t *testing.T) {
				for expiryMask := range maskCount {
					generator := newFakeNativePRNG(readSize)
					for index := range connectionCount {
						if !generator.isKeyFound(handshakes[index%len(handshakes)], expiryMask) {
							t.Errorf("expiryMask %05b: the key of connection %d was not found", expiryMask, index)
							break
						}
					}
				}
			})
		}
	}
}
