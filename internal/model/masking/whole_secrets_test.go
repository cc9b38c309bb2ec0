package masking

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
)

func TestSecretsAreMaskedAndLearnedWhole(t *testing.T) {
	for _, test := range []struct{ text, secret, expected string }{
		{"[sw1]\npassword = x7&Kp2mWx9\nuser = ops\n", "x7&Kp2mWx9", "[sw1]\npassword = ***\nuser = ops\n"},
		{"  - db_password: correct horse battery # old\r\n", "correct horse battery", "  - db_password: *** # old\r\n"},
		{"DB_PASSWORD=Tr0u,b4;dor\n", "Tr0u,b4;dor", "DB_PASSWORD=***\n"},
		{"DB_PASSWORD=a1&b2=c3\n", "a1&b2=c3", "DB_PASSWORD=***\n"},
		{`insert into u(name,password) values('CORP\','Kp2mWx9')`, "Kp2mWx9", `insert into u(name,password) values('CORP\','***')`},
		{"password=Kp2mWx9&user=ops", "Kp2mWx9", "password=***&user=ops"},
		{"insert into users(name,password) values('ops','Kp2mWx9')", "Kp2mWx9", "insert into users(name,password) values('ops','***')"},
		{`INSERT INTO u ("password", name) VALUES (md5('a,b)c1'), 'x'), ('Kp2mWx9', 'y'); SELECT 'z'`, "Kp2mWx9",
			`INSERT INTO u ("password", name) VALUES (md5('***'), 'x'), ('***', 'y'); SELECT 'z'`},
	} {
		masked, learned := new(Masker).MaskBytes([]byte(test.text)), ListPayloadSecrets([]byte(test.text), false)
		if string(masked) != test.expected || !slices.Contains(learned, test.secret) {
			t.Errorf("%q is masked as %q with the secrets %q, expected %q with %q", test.text, masked, learned, test.expected, test.secret)
		}
	}
}

func TestSecretsOfLiteralsAndCredentialFilesAreMaskedAndLearned(t *testing.T) {
	const secret = "Zq7vK2pXw9"
	for _, format := range []string{
		"{b'password': b'%s'}", `login(password=r"%s")`, "password: str = '%s'\n", `{'password': ['%s']}`, "os.environ['DB_PASSWORD'] = '%s'\n",
		"$cfg{password} = '%s';", `password := "%s"`, "my $pass = '%s';", "password = '''%s'''\n", "os.getenv('PASSWORD', '%s')", "login ${PASSWORD:-%s}\n",
		"password: |\n  %s\nuser: ops\n", "machine sw1 login ops password %s\n", "db1:5432:config:ops:%s\n", "*:*:*:ops:%s\n", "Server=db1;Uid=ops;Pwd=%s;",
		"requirepass %s\n", "rocommunity %s 10.0.0.0/8\n",
	} {
		text := fmt.Appendf(nil, format, secret)
		masked, learned := new(Masker).MaskBytes(text), ListPayloadSecrets(text, false)
		if bytes.Contains(masked, []byte(secret)) || !slices.Contains(learned, secret) {
			t.Errorf("%q is masked as %q with the secrets %q", text, masked, learned)
		}
	}
}

func TestLabelsOfResultsAreNotSecrets(t *testing.T) {
	if learned := ListPayloadSecrets([]byte(`PASS = "PASSED"; labels = {"pass": "reachable"}; $pass = "passed"`), true); slices.Contains(learned, "PASSED") ||
		slices.Contains(learned, "reachable") || slices.Contains(learned, "passed") {
		t.Errorf("the secrets are %q", learned)
	}
}

func TestLongSecretIsMaskedAtEverySplit(t *testing.T) {
	var secret []byte
	for index := range 75 {
		secret = fmt.Appendf(secret, "k%03d", index)
	}
	var masker Masker
	masker.AddSecrets([]string{string(secret)})
	for size := minSecretLength; size < len(secret); size++ {
		first, second := masker.MaskPart(nil, secret[:size]), masker.MaskPart(GetTail(secret[:size]), secret[size:])
		if string(first) != Mask || string(second) != Mask {
			t.Fatalf("after a split at %d, the parts are %q and %q", size, first, second)
		}
	}
}
