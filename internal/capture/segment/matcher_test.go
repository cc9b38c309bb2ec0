package segment

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"os/exec"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"reprise/internal/capture/segment/zstdframe"
	"reprise/internal/model/event"
)

var libraryDecoder, _ = zstd.NewReader(nil)

// requireRoundTrip compresses the columns, decompresses them with the zstd library, and returns the body and its frame.
func requireRoundTrip(t testing.TB, m *matcher, control, times []byte, buffers event.Buffers) (body, frame []byte) {
	padded := slices.Concat(control, times, buffers, bytes.Repeat([]byte{byte(m.base)}, zstdframe.Padding))
	body = padded[:len(padded)-zstdframe.Padding]
	frame = m.appendFrame(nil, body, [columnCount]int{len(control), len(times), len(buffers)})
	decoded, err := libraryDecoder.DecodeAll(frame, make([]byte, 0, len(body)))
	if err != nil || !bytes.Equal(decoded, body) {
		t.Fatalf("a body of %d bytes was decompressed to %d other bytes, with error %v", len(body), len(decoded), err)
	}
	return body, frame
}

// generateBytes mixes random bytes of a limited alphabet with copies of earlier ones.
func generateBytes(random *rand.Rand, size int) []byte {
	data, alphabetSize, maxRunLength := make([]byte, 0, size), 1<<random.IntN(9), 2<<random.IntN(17)
	for len(data) < size {
		offset, isCopy := 1+random.IntN(len(data)+1), random.IntN(2) == 0
		for range min(1+random.IntN(maxRunLength), size-len(data)) {
			if isCopy && offset <= len(data) {
				data = append(data, data[len(data)-offset])
			} else {
				data = append(data, byte(random.IntN(alphabetSize)))
			}
		}
	}
	return data
}

// generateBuffers makes new buffers, and repeats earlier ones with up to three bytes changed.
func generateBuffers(random *rand.Rand, size int) (buffers event.Buffers) {
	var contents [][]byte
	for maxLength := 2 << random.IntN(18); len(buffers) < size; {
		var content []byte
		if len(contents) == 0 || random.IntN(4) == 0 {
			content = generateBytes(random, random.IntN(maxLength))
		} else if content = slices.Clone(contents[random.IntN(len(contents))]); len(content) != 0 {
			for range random.IntN(4) {
				content[random.IntN(len(content))]++
			}
		}
		contents, buffers = append(contents, content), buffers.Append(event.RolePayload, content)
	}
	return buffers
}

func TestFramesAreValidAndDependOnlyOnTheBody(t *testing.T) {
	reused := &matcher{base: math.MaxInt32 - 1<<20}
	var bodies, frames []byte
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawSize := func() int { return random.IntN(1 << random.IntN(20)) }
		control, times, buffers := generateBytes(random, 1+drawSize()), generateBytes(random, drawSize()), generateBuffers(random, drawSize())
		body, frame := requireRoundTrip(t, reused, control, times, buffers)
		if _, expected := requireRoundTrip(t, new(matcher), control, times, buffers); !bytes.Equal(frame, expected) {
			t.Fatalf("seed %d: a reused matcher wrote %d bytes, which differ from the %d of a new one", seed, len(frame), len(expected))
		}
		bodies, frames = append(bodies, body...), append(frames, frame...)
	}
	if _, err := exec.LookPath("zstd"); err != nil {
		t.Skip("the check with the reference decoder needs the zstd command")
	}
	reference := exec.Command("zstd", "--decompress")
	reference.Stdin = bytes.NewReader(frames)
	if decoded, err := reference.Output(); err != nil || !bytes.Equal(decoded, bodies) {
		t.Errorf("zstd decompressed %d bytes with error %v, expected the %d of the bodies", len(decoded), err, len(bodies))
	}
}

func TestBlockWithOneKindOfSequence(t *testing.T) {
	var buffers event.Buffers
	for index := range 50_000 {
		buffers = buffers.Append(event.RolePayload, []byte{'a', 'b', 'c', 'd', byte(index), byte(index >> 8), byte(index)})
	}
	requireRoundTrip(t, new(matcher), nil, nil, buffers)
}

func TestMessagesCompressAsWellAsWithTheLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	keys := rand.NewZipf(random, 1.1, 1, 10_000)
	var buffers event.Buffers
	for range 5000 {
		key := keys.Uint64()
		buffers = buffers.Append(event.RolePayload, fmt.Appendf(nil, "GET /interfaces/%d HTTP/1.1\r\n\r\n", key)).
			Append(event.RolePayload, fmt.Appendf(nil, `{"interface": %d, "state": "up", "received": %d}`, key, random.Uint32()))
	}
	body, frame := requireRoundTrip(t, new(matcher), nil, nil, buffers)
	library, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		t.Fatal(err)
	}
	if size := len(library.EncodeAll(body, nil)); len(frame) > size*105/100 {
		t.Errorf("the frame has %d bytes, expected at most 5%% more than the %d of the library's fastest level", len(frame), size)
	}
}

func FuzzMatcher(f *testing.F) {
	f.Add([]byte("control control control"), []byte("GET key:1\nvalue 1 of the key\nGET key:1\nvalue 2 of the key\na\nb\na\nb\n"))
	m := new(matcher)
	f.Fuzz(func(t *testing.T, control, lines []byte) {
		var buffers event.Buffers
		for line := range bytes.SplitSeq(lines, []byte("\n")) {
			buffers = buffers.Append(event.RolePayload, line)
		}
		requireRoundTrip(t, m, control, nil, buffers)
	})
}

func TestStreamThatIsDividedTwiceIsStoredOnce(t *testing.T) {
	stream := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(stream)
	for _, sizes := range [][2]int{{4096, 65536}, {65536, 4096}, {16384, 12288}, {10240, 3001}, {300_000, 8192}} {
		var buffers event.Buffers
		for _, size := range sizes {
			for part := range slices.Chunk(stream, size) {
				buffers = buffers.Append(event.RolePayload, part)
			}
		}
		if _, frame := requireRoundTrip(t, new(matcher), nil, nil, buffers); len(frame) > len(stream)*110/100 {
			t.Errorf("parts of %v bytes take %d bytes, expected at most 10%% more than %d", sizes, len(frame), len(stream))
		}
	}
}
