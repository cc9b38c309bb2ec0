package display

import (
	"strings"
	"testing"
	"time"
	"unicode"
	"unicode/utf8"

	"reprise/internal/model/masking"
)

func TestEscapeNeutralizesTerminalControls(t *testing.T) {
	for text, expected := range map[string]string{
		"\x1b[2J\a":     `\x1b[2J\x07`,
		"a\r\nb\t":      `a\r\nb\t`,
		"\u009b31m":     `\xc2\x9b31m`,
		"\u202egnp.exe": `\xe2\x80\xaegnp.exe`,
		"caf\u00e9\xff": "caf\u00e9\\xff",
	} {
		if actual := Escape(text); actual != expected {
			t.Errorf("Escape(%q) = %q, expected %q", text, actual, expected)
		}
	}
}

func TestMaskBytes(t *testing.T) {
	var formatter Formatter
	for _, template := range []string{
		"*2\r\n$4\r\nAUTH\r\n$7\r\n§\r\n*1\r\n$4\r\nPING\r\n",
		"*3\r\n$4\r\nauth\r\n$3\r\nops\r\n$7\r\n§\r\n",
		"*5\r\n$5\r\nHELLO\r\n$1\r\n3\r\n$4\r\nAUTH\r\n$3\r\nops\r\n$7\r\n§\r\n",
		"*3\r\n$3\r\nSET\r\n$12\r\nsw1/password\r\n$7\r\n§\r\n",
		"AUTH §\r\n",
		"SET sw1/password §",
		"GET / HTTP/1.1\r\nAuthorization: §\r\nX-Api-Key: §\r\nHost: a\r\n",
		"redis://:§@db:6379/0 https://ops:§@db/",
		`{"user": "ops", "db_password": "§", "n": 1}`,
		`"{\"token\": \"§\"}"`,
		"/login?access_token=§&page=2",
		"deploy --api-token § --force",
		"ALTER ROLE ops PASSWORD '§';",
		"username ops privilege 15 secret 0 §\nsnmp-server community § ro\n",
		"<nc:password>§</nc:password>",
		"-----BEGIN RSA PRIVATE KEY-----\n§\n-----END RSA PRIVATE KEY-----\n",
		"p\x00\x00\x00\x0c§\x00",
		"0\x82\x01\x2a\x02\x01\x01\x04\x07§\xa0\x1c",
		"Login failed: bad user\ntoken: expired\nlogin §",
		"GET vlan/12 passed; token bucket is empty; Password: ",
	} {
		text, expected := strings.ReplaceAll(template, "§", "hunter2"), strings.ReplaceAll(template, "§", masking.Mask)
		if actual := string(formatter.MaskBytes([]byte(text))); actual != expected {
			t.Errorf("MaskBytes(%q) = %q, expected %q", text, actual, expected)
		}
		// The patterns run only near their hints, and a secret may be longer than that window.
		filler := strings.Repeat("interface up\n", 20)
		if isAnchored := text[0] == 'p' || text[0] == '0'; !isAnchored && string(formatter.MaskBytes([]byte(filler+text+"\r\n"+filler))) != filler+expected+"\r\n"+filler {
			t.Errorf("MaskBytes(%q) differs between other lines", text)
		}
		if actual := string((&Formatter{Reveal: true}).MaskBytes([]byte(text))); actual != text {
			t.Errorf("MaskBytes(%q) = %q with Reveal", text, actual)
		}
	}
}

func TestJSONHasNoControlCharacters(t *testing.T) {
	var output strings.Builder
	if err := WriteJSONLines(&output, "caf\u00e9\u009b2J\x7f\u202e\U000e0001"); err != nil || output.String() != "\"caf\u00e9"+`\u009b2J\u007f\u202e\udb40\udc01"`+"\n" {
		t.Errorf("wrote %q, error %v", output.String(), err)
	}
}

func TestKnownSecretIsMaskedBeforeTruncation(t *testing.T) {
	formatter := Formatter{PayloadLimit: 8}
	formatter.AddSecrets([]string{"opensesame", "sw"})
	if actual, expected := formatter.FormatPayload([]byte("sw-1 opensesame\n")), `"sw-1 ***"...`; actual != expected {
		t.Errorf("FormatPayload = %s, expected %s", actual, expected)
	}
}

func TestLongTableIsWrittenBeforeFlush(t *testing.T) {
	var output strings.Builder
	table := NewTable(&output)
	for row := range maxBufferedRowCount {
		table.AddRow(row, "cell")
	}
	if lineCount := strings.Count(output.String(), "\n"); lineCount != maxBufferedRowCount {
		t.Errorf("%d rows were written, expected %d", lineCount, maxBufferedRowCount)
	}
}

func TestFormatValues(t *testing.T) {
	for _, test := range [][2]string{
		{FormatDuration(1234567 * time.Nanosecond), "1.23ms"},
		{FormatDuration(time.Hour + 1500*time.Millisecond), "1h0m2s"},
		{FormatByteCount(30e9), "30.0 GB"},
		{FormatWaitStatus(3 << 8), "exited with 3"},
		{FormatWaitStatus(9), "killed by SIGKILL"},
		{FormatErrno(104), "ECONNRESET (connection reset by peer)"},
		{FormatAddress([]byte{2, 0, 0x18, 0xeb, 10, 0, 0, 1}), "10.0.0.1:6379"},
		{QuoteShellWord("it's $HOME"), `'it'\''s $HOME'`},
	} {
		if test[0] != test[1] {
			t.Errorf("formatted %q, expected %q", test[0], test[1])
		}
	}
}

func TestTableEscapesCells(t *testing.T) {
	var output strings.Builder
	table := NewTable(&output, "NAME", "COUNT")
	table.AddRow("a\tb\x1b", 2)
	if err := table.Flush(); err != nil {
		t.Fatal(err)
	}
	if expected := "NAME      COUNT\na\\tb\\x1b  2\n"; output.String() != expected {
		t.Errorf("table = %q, expected %q", output.String(), expected)
	}
}

func checkPrintable(t *testing.T, text string) {
	t.Helper()
	if !utf8.ValidString(text) || strings.ContainsFunc(text, func(character rune) bool { return !unicode.IsPrint(character) }) {
		t.Errorf("text %q is not printable", text)
	}
}

func FuzzFormatPayload(f *testing.F) {
	f.Add([]byte("AUTH \x1b]0;x\a\r\n"), 5)
	f.Fuzz(func(t *testing.T, payload []byte, limit int) {
		formatter := Formatter{PayloadLimit: limit % 1024}
		checkPrintable(t, formatter.FormatPayload(payload))
		checkPrintable(t, formatter.FormatArgv(strings.Split(string(payload), " ")))
		checkPrintable(t, FormatAddress(payload))
	})
}

func TestSummaryMasksASecretThatADecoderQuotedOrCut(t *testing.T) {
	var formatter Formatter
	formatter.AddSecrets([]string{`hun"ter-2`})
	for summary, expected := range map[string]string{`write k "hun\"ter-2"`: `write k "***"`, `SET k hun"te...`: "SET k ***...", "SET k other...": "SET k other..."} {
		if actual := formatter.FormatSummary(summary); actual != expected {
			t.Errorf("%s became %s, expected %s", summary, actual, expected)
		}
	}
}

func TestCutSummaryShowsNoStartOfSecret(t *testing.T) {
	var formatter Formatter
	formatter.AddSecrets([]string{"Zq7vK2pXw9"})
	if actual := formatter.FormatSummary("ECHO Zq7..."); actual != "ECHO ..." {
		t.Errorf("the summary is %q", actual)
	}
}
