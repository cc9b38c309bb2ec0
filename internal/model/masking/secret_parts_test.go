package masking

import (
	"fmt"
	"strings"
	"testing"
)

func TestPartOfARecognizedValueIsMaskedWhereItRecurs(t *testing.T) {
	const secret = "Zq7vK2pXw9d41d8cd98f"
	for _, text := range []string{
		"Authorization: Token SECRET\r\n", "Authorization: SSWS SECRET\r\n", "Cookie: theme=dark; session=SECRET\r\n",
		"Set-Cookie: id=SECRET; Domain=switch-17.example.net; Path=/api/v1/devices/17\r\n",
		"-----BEGIN PRIVATE KEY-----\nMC4CAQAwBQYDK2Vw\nSECRET\n-----END PRIVATE KEY-----\n",
	} {
		var masker Masker
		masker.AddSecrets(ListPayloadSecrets([]byte(strings.Replace(text, "SECRET", secret, 1)), false))
		const public = "dark switch-17.example.net /api/v1/devices/17 rejected "
		if actual := masker.MaskText(public + secret); actual != public+Mask {
			t.Errorf("after %q, the line is %q", text, actual)
		}
	}
}

func TestPasswordOptionsOfRelatedPrograms(t *testing.T) {
	const secret = "Zq7vK2pXw9"
	for command, expected := range map[string]string{
		"curl -sku ops:SECRET host": "curl -sku *** host", "curl -suops:SECRET host": "curl -su*** host", "curl -sHuser host": "curl -sHuser host",
		"etcdctl --user=ops:SECRET get": "etcdctl --user=*** get", "snmpbulkget -v2c -c SECRET sw1": "snmpbulkget -v2c -c *** sw1",
		"mysqldump -pSECRET config": "mysqldump -p*** config", "mariadb -p config": "mariadb -p config", "env TACACS_KEY=SECRET push": "env TACACS_KEY=*** push",
	} {
		var masker Masker
		argv := strings.Fields(strings.Replace(command, "SECRET", secret, 1))
		if actual := strings.Join(masker.MaskArgv(argv), " "); actual != expected {
			t.Errorf("%q is masked as %q, expected %q", command, actual, expected)
		}
		if masker.AddSecrets(ListArgvSecrets(argv)); masker.HasKnownSecret([]byte(secret)) != (command != expected) {
			t.Errorf("the secrets of %q are %q", command, ListArgvSecrets(argv))
		}
	}
}

func TestSecretsOfSetexAndMget(t *testing.T) {
	const key, value = "$9\r\nsw1/token\r\n", "$10\r\nZq7vK2pXw9\r\n"
	for command, secrets := range map[string][]string{
		"SETEX": ListPayloadSecrets([]byte("*4\r\n$5\r\nSETEX\r\n"+key+"$4\r\n3600\r\n"+value), false),
		"MGET":  ListReplySecrets([]byte("*4\r\n$4\r\nMGET\r\n"+key+"$1\r\na\r\n$1\r\nb\r\n"), []byte("*3\r\n"+value+"$-1\r\n$6\r\nuplink\r\n")),
	} {
		if len(secrets) != 1 || secrets[0] != "Zq7vK2pXw9" {
			t.Errorf("the secrets of %s are %q", command, secrets)
		}
	}
}

func TestNumberedVariableHoldsASecret(t *testing.T) {
	if secrets := ListVariableSecrets("PASSWORD2=Zq7vK2pXw9"); len(secrets) != 1 || ListVariableSecrets("FIRST_PASS_1=failed") != nil {
		t.Errorf("the secrets are %q", secrets)
	}
}

func TestSecretInACutSummaryOfASentenceIsMasked(t *testing.T) {
	var masker Masker
	masker.AddSecrets([]string{"Zq7xK2mW9pLr4AbCdEfGhIjKlMnOpQrS"})
	const expected = "SET a ***... and GET b... (from the scratch service)"
	if masked := masker.MaskSummaries("SET a Zq7xK2mW9pLr4AbCdE... and GET b... (from the scratch service)"); masked !=
		expected {
		t.Errorf("the sentence is shown as %q, expected %q", masked, expected)
	}
}

func TestPasswordOfMigrateIsMasked(t *testing.T) {
	encodeCommand := func(command string) string {
		arguments := strings.Fields(command)
		encoded := fmt.Sprintf("*%d\r\n", len(arguments))
		for _, argument := range arguments {
			encoded += fmt.Sprintf("$%d\r\n%s\r\n", len(argument), argument)
		}
		return encoded
	}
	const password = "Zq7xK2mW9pLr"
	for _, command := range []string{"MIGRATE host 6379 key 0 100 AUTH %s KEYS first", "MIGRATE host 6379 key 0 100 COPY AUTH %s",
		"MIGRATE host 6379 key 0 100 AUTH2 default %s KEYS first", "HELLO 3 AUTH default %s", "HELLO 3 SETNAME 4711 AUTH default %s", "AUTH default %s"} {
		request := encodeCommand(fmt.Sprintf(command, password))
		if masked := string((&Masker{}).MaskBytes([]byte(request))); masked != strings.Replace(request, password, Mask, 1) {
			t.Errorf("%q is shown as %q", command, masked)
		}
	}
}
