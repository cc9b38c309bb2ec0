package display

import (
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
		var formatter Formatter
		formatter.AddSecrets(ListPayloadSecrets([]byte(strings.Replace(text, "SECRET", secret, 1)), false))
		const public = "dark switch-17.example.net /api/v1/devices/17 rejected "
		if actual := formatter.FormatText(public + secret); actual != public+Mask {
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
		var formatter Formatter
		argv := strings.Fields(strings.Replace(command, "SECRET", secret, 1))
		if actual := strings.Join(formatter.MaskArgv(argv), " "); actual != expected {
			t.Errorf("%q is masked as %q, expected %q", command, actual, expected)
		}
		if formatter.AddSecrets(ListArgvSecrets(argv)); formatter.HasKnownSecret([]byte(secret)) != (command != expected) {
			t.Errorf("the secrets of %q are %q", command, ListArgvSecrets(argv))
		}
	}
}
