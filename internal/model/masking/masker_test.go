package masking

import (
	"bytes"
	"slices"
	"strings"
	"testing"
)

func TestSecretOfManyLinesIsMaskedWhole(t *testing.T) {
	for _, template := range []string{"-----BEGIN PRIVATE KEY-----\n§\n-----END\n", "$6\r\nsecret\r\n$99\r\n§\r\nnext",
		"<token>§</token>\n"} {
		text := strings.ReplaceAll(template, "§", strings.Repeat("line\n", 50)+"last")
		if actual, expected := string(new(Masker).MaskBytes([]byte(text))),
			strings.ReplaceAll(template, "§", Mask); actual != expected {
			t.Errorf("MaskBytes = %q, expected %q", actual, expected)
		}
	}
}

// In a text of a few lines, the hints change nothing but the speed.
func FuzzSecretHints(f *testing.F) {
	for _, seed := range []string{"AUTH x", "a_pass=x", "api-key: 'x'", "--my-pwd x", "*2\r\n$4\r\nAUTH\r\n$1\r\nx",
		"enable secret 5 x", "CONFIG SET masterauth x", "<authkey>x"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		if len(content) > 1000 || bytes.Count(content, []byte("\n")) > 3 ||
			bytes.ContainsFunc(content, func(character rune) bool { return character > '~' }) {
			return
		}
		actual := matchSecretPatterns(content)
		for _, getExpression := range getSecretMatcher().expressions {
			for _, span := range appendSecretSpans(nil, content, 0, getExpression().FindAllSubmatchIndex(content, -1)) {
				if !slices.ContainsFunc(actual, func(found [2]int) bool { return found[0] <= span[0] && found[1] >= span[1] }) {
					t.Errorf("%s matches %v of %q, but the spans are %v", getExpression(), span, content, actual)
				}
			}
		}
	})
}

func TestListVariableSecrets(t *testing.T) {
	for variable, expected := range map[string]string{
		"DEVICE_PASSWORD=opensesame": "opensesame", "MYSQL_PWD=opensesame": "opensesame",
		"DATABASE_URL=postgres://ops:opensesame@db/net": "opensesame",
		"URL=postgres://admin:ab/cd9x@db1/net":          "ab/cd9x",
		"STRIPE_KEY=0123456789abcdef":                   "0123456789abcdef", "LOCK_KEY=vlan/12": "",
		"TLS_KEY=/etc/ssl/private/host.key": "",
		"PWD=/home/ops":                     "", "DEVICE=sw-1": "",
	} {
		if actual := strings.Join(ListVariableSecrets(variable), " "); actual != expected {
			t.Errorf("ListVariableSecrets(%q) = %q, expected %q", variable, actual, expected)
		}
	}
}

func TestLineOfAKeyFileIsMaskedWithoutItsHeader(t *testing.T) {
	var masker Masker
	digest := strings.Repeat("0123456789abcdef", 4)
	if actual := masker.MaskText(strings.Repeat("MC4CAQAw", 8)) + masker.MaskText(digest); actual != Mask+digest {
		t.Errorf("formatted %q, expected %q", actual, Mask+digest)
	}
}

func TestMaskArgv(t *testing.T) {
	var masker Masker
	for _, template := range []string{
		"deploy.py --password § --token=§ -p 22", "sshpass -p § ssh sw1", "/usr/bin/mysql -p§ db",
		"env PGPASSWORD=§ psql", "redis-cli -a § -p 6379 get token",
	} {
		actual := masker.MaskArgv(strings.Fields(strings.ReplaceAll(template, "§", "hunter2")))
		if expected := strings.Fields(strings.ReplaceAll(template, "§", Mask)); !slices.Equal(actual, expected) {
			t.Errorf("MaskArgv = %q, expected %q", actual, expected)
		}
	}
}
