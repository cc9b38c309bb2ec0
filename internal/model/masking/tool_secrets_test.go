package masking

import (
	"strings"
	"testing"
	"unsafe"
)

func TestEachPatternHasABit(t *testing.T) {
	if count, limit := len(listSecretPatterns()), 8*int(unsafe.Sizeof(patternSet(0))); count > limit {
		t.Errorf("there are %d patterns, expected at most %d", count, limit)
	}
}

func TestSecretsOfOperationsToolsAreMasked(t *testing.T) {
	const secret = "Zq7vK2pXw9d41d8cd98f"
	for _, form := range []string{
		`<password><![CDATA[@@]]></password>`, `[["username","bob"],["password","@@"]]`, `{"args":["--password","@@"]}`,
		`{"password":{"value":"@@"}}`, `10.0.0.1 10.0.0.2 : PSK "@@"`, `rootpw @@`, `bindpw @@`, `Protocol=https;AccountKey=@@;`,
		`config radius auth add 1 10.0.0.1 1812 ascii @@`, `config mgmtuser add admin @@ read-write`, `failover key @@`,
		`password manager user-name admin plaintext @@`, `key config-key password-encrypt @@`, `set mgt-config users admin phash @@`,
		` preshared-key pass-phrase simple @@`, `uci set wireless.default.key=@@`, `openssl rsa -in k.pem -passin pass:@@`,
		`keytool -list -storepass @@`, `ldapsearch -x -D cn=admin -w @@`, `docker login -u bob -p @@`, `smbclient //s/x -U bob%@@`,
		`echo 'root:@@' | chpasswd`, `htpasswd -b f bob @@`, `createUser bob SHA "@@" AES`, `GET /api/?type=op&key=@@ HTTP/1.1`,
		`{"auths":{"r":{"auth":"@@"}}}`, `<keyMaterial>@@</keyMaterial>`, `CREATE USER b IDENTIFIED WITH mysql_native_password BY '@@'`,
		`define('DB_PASSWORD', '@@');`, `ENV DB_PASSWORD @@`, `setenv PGPASSWORD @@`, `sshpass -p @@ ssh r1`, `mysql -u root -p@@ db`,
		`ipmitool -H bmc -U admin -P '@@' power on`,
	} {
		var masker Masker
		text := strings.Replace(form, "@@", secret, 1)
		masked := masker.MaskText(text)
		masker.AddSecrets(ListPayloadSecrets([]byte(text), false))
		if strings.Contains(masked, secret) || !masker.HasKnownSecret([]byte(secret)) {
			t.Errorf("%q is masked as %q, and its secrets are %q", form, masked, ListPayloadSecrets([]byte(text), false))
		}
	}
	if secrets := ListArgvSecrets([]string{"/usr/bin/docker", "login", "-p", "two words"}); len(secrets) != 1 || secrets[0] != "two words" {
		t.Errorf("the secrets of docker login are %q", secrets)
	}
}

func TestOutputOfOperationsToolsStaysReadable(t *testing.T) {
	for _, text := range []string{
		`<input type="submit" name="change_password" value="Save">`, `<input type="checkbox" name="show_password" value="enabled">`,
		"PASS src/vlan.test.js", "passwd:         files systemd", "passwd: password updated successfully", "cat: /etc/passwd: Permission denied",
		"sshpass -e ssh -p 2222 r1", "mysql -p inventory", "docker run -p 8080:80 nginx", `curl -u "$CREDENTIALS" host`,
		"curl host | sort -u names", `("password", "username")`, `["--password", "--verbose"]`, "snmpwalk -c $COMMUNITY r1",
	} {
		if masked := new(Masker).MaskText(text); masked != text {
			t.Errorf("%q is masked as %q", text, masked)
		}
	}
}
