package display

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"reprise/testbed/knownissue"
)

func TestSecretInWrappedBase64IsMasked(t *testing.T) {
	const lineSize = 57
	random := rand.New(rand.NewPCG(1, 2))
	for _, length := range []int{8, 20, 57, 64, 100, 128, 300} {
		secret := make([]byte, length)
		for index := range secret {
			secret[index] = byte('a' + random.IntN(26))
		}
		var formatter Formatter
		formatter.AddSecrets([]string{string(secret)})
		for offset := range 2 * lineSize {
			for _, suffix := range []string{"", strings.Repeat(".", 2*lineSize)} {
				for part := range slices.Chunk([]byte(strings.Repeat(".", offset)+string(secret)+suffix), lineSize) {
					line := base64.StdEncoding.EncodeToString(part) + "\n"
					secretSize := len(strings.Trim(string(part), "."))
					masked := string(formatter.MaskBytes([]byte(line)))
					if secretSize >= minSecretLength && !strings.Contains(masked, Mask) || secretSize == 0 && masked != string((&Formatter{}).MaskBytes([]byte(line))) {
						t.Fatalf("the line with %q of a secret of %d bytes is shown as %q", part, length, masked)
					}
				}
			}
		}
	}
}

func TestSecretInWrappedBase64OfAJSONStringIsMasked(t *testing.T) {
	const secret = "Zq7xK2mW9pLr4AbCdEfGhIjKlMnOpQrS"
	var formatter Formatter
	formatter.AddSecrets([]string{secret})
	encoded := base64.StdEncoding.EncodeToString([]byte(strings.Repeat(".", 39) + secret))
	var err error
	if masked := formatter.FormatText(`{"file": "` + encoded[:base64LineLength] + `\n` + encoded[base64LineLength:] + `\n"}`); !strings.Contains(masked, Mask) {
		err = fmt.Errorf("nothing is masked in %s", masked)
	}
	knownissue.ExpectFailure(t, "embedded-wrapped-base64-shows-secret", "nothing is masked", err)
}
