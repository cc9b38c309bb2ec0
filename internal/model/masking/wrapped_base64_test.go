package masking

import (
	"encoding/base64"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestSecretInWrappedBase64IsMasked(t *testing.T) {
	const lineSize = 57
	random := rand.New(rand.NewPCG(1, 2))
	for _, length := range []int{8, 20, 57, 64, 100, 128, 300} {
		secret := make([]byte, length)
		for index := range secret {
			secret[index] = byte('a' + random.IntN(26))
		}
		var masker Masker
		masker.AddSecrets([]string{string(secret)})
		for offset := range 2 * lineSize {
			for _, suffix := range []string{"", strings.Repeat(".", 2*lineSize)} {
				for part := range slices.Chunk([]byte(strings.Repeat(".", offset)+string(secret)+suffix), lineSize) {
					line := base64.StdEncoding.EncodeToString(part) + "\n"
					secretSize := len(strings.Trim(string(part), "."))
					masked := string(masker.MaskBytes([]byte(line)))
					if secretSize >= minSecretLength && !strings.Contains(masked, Mask) || secretSize == 0 &&
						masked != string((&Masker{}).MaskBytes([]byte(line))) {
						t.Fatalf("the line with %q of a secret of %d bytes is shown as %q", part, length, masked)
					}
				}
			}
		}
	}
}

func TestSecretInEmbeddedWrappedBase64IsMasked(t *testing.T) {
	const secret = "Zq7xK2mW9pLr4AbCdEfGhIjKlMnOpQrS"
	var masker Masker
	masker.AddSecrets([]string{secret})
	for offset := 30; offset < 54; offset++ {
		encoded := base64.StdEncoding.EncodeToString([]byte(strings.Repeat(".", offset) + secret + "......"))
		requireMasked := func(masked string, width int) {
			if strings.Contains(masked, encoded[width-4:width]) || strings.Contains(masked, encoded[width:width+4]) {
				t.Errorf("%q shows a part of the secret", masked)
			}
		}
		for _, lineBreak := range []string{`\n`, `\r\n`, `\\n`, "\r\n  ", "%0A"} {
			requireMasked(masker.MaskText(`{"file": "`+encoded[:76]+lineBreak+encoded[76:]+lineBreak+`"}`), 76)
		}
		if offset < 44 {
			requireMasked(masker.MaskText("file:: "+encoded[:64]+"\n "+encoded[64:]), 64)
		}
		requireMasked(masker.MaskText("file="+encoded[:76]+"\n")+masker.MaskText("log: "+encoded[76:]+"\n"), 76)
	}
}

func FuzzFindWrappedValues(f *testing.F) {
	var masker Masker
	masker.AddSecrets([]string{"Zq7xK2mW9pLr4AbC"})
	f.Add([]byte(`AAAAAAAAAAAAWnE3eEsy\r\nbVc5cExyNEFiQw==`))
	f.Fuzz(func(t *testing.T, content []byte) {
		requireValidSpans(t, content, masker.known.findWrappedValues(content))
	})
}
