package masking

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// requireMaskedAndLearned checks that each § of template, and nothing else, is a secret.
func requireMaskedAndLearned(t *testing.T, template, secret string) {
	t.Helper()
	text, expected := strings.ReplaceAll(template, "§", secret), strings.ReplaceAll(template, "§", Mask)
	if actual := string(new(Masker).MaskBytes([]byte(text))); actual != expected {
		t.Errorf("MaskBytes(%q) = %q, expected %q", text, actual, expected)
	}
	if learned := ListPayloadSecrets([]byte(text), false); slices.Contains(learned, secret) != (text != template) {
		t.Errorf("ListPayloadSecrets(%q) = %q", text, learned)
	}
}

var siblingFieldTemplates = []string{
	`{"name": "DB_PASSWORD", "value": "§"}`,
	`[{"value":"eu-1","name":"REGION"},{"value":"§","name":"API_TOKEN"},{"name":"PORT","value":"5432"}]`,
	"{\n  \"key\": \"deploy_token\",\n  \"scope\": {\"name\": \"a\", \"value\": \"b\"},\n  \"value\": \"§\"\n}",
	`{"body": "{\"name\": \"DB_PASSWORD\", \"value\": \"§\"}"}`,
	`{'ParameterKey': 'DBPassword', 'ParameterValue': '§'}`,
	`{"op":"replace","path":"/data/password","value":"§"}`,
	`{ name => 'enable_secret', value => '§' }`,
	"env:\n- name: DB_PASSWORD\n  value: §\n- name: DB_HOST\n  value: db1\n",
	"env:\r\n  - value: \"§\"\r\n    name: DB_PASSWORD\r\n",
	"- name: DB_PASSWORD\n  valueFrom:\n    secretKeyRef: {}\n- name: DB_HOST\n  value: db1\n",
	"<property>\n <name>db.password</name>\n <value>§</value>\n</property><property><name>db.host</name><value>db1</value></property>",
	`<add key="ApiKey" value="§"/><add key="Host" value="db1"/>`,
	`<input name="user" value="ops"><input type="password" name="p" value="§">`,
	`<INPUT VALUE='§' required TYPE=PASSWORD>`,
	`<input type="hidden" name="user[password]" value="§">`,
	`<meta name="csrf-token" content="§">`,
	`{"name": "password_policy", "value": "strict"}`,
	`{"name": "reset the password", "value": "done"}`,
}

func TestValueBesideASecretNameIsMaskedAndLearned(t *testing.T) {
	const part = "--x\r\nContent-Disposition: form-data; name="
	for _, template := range append(siblingFieldTemplates,
		part+"\"user\"\r\n\r\nops\r\n"+part+"\"password\"\r\n\r\n§\r\n"+part+"\"site\"\r\n\r\nams\r\n--x--\r\n",
		part+"api_key\r\nContent-Type: text/plain\r\nContent-Length: 9\r\n\r\n§\r\n--x--",
		`<entry key="db.password">§</entry><entry key="db.host">db1</entry>`,
		`<textarea name="private_key" rows="3">§</textarea>`,
	) {
		for _, secret := range []string{"Zx9!qv-7", "correct horse"} {
			requireMaskedAndLearned(t, template, secret)
		}
	}
}

func TestSpellingsOfSecretNames(t *testing.T) {
	for _, name := range []string{
		"pass_phrase", "pass-phrase", "passPhrase", "passcode", "psk", "wpa_psk", "preSharedKey", "encryption_key", "privKey",
		"password_confirmation", "password2", "SecretString", "secret_id", "community_string", "client-key-data", "adminPass", "dbPwd", "pwd", "pass",
	} {
		requireMaskedAndLearned(t, `{"`+name+`": "§"}`, "Zx9!qv-7")
		requireMaskedAndLearned(t, "POST /login?user=ops&"+name+"=§&next=1", "Zx9!qv-7")
	}
	for _, template := range []string{
		"user[password]=§&a=1", "user%5Bpassword%5D=§&a=1", `{"bypass": "yes", "PWD": "/srv", "pass": 12, "token_id": "17"}`,
	} {
		requireMaskedAndLearned(t, template, "Zx9!qv-7")
	}
}

func TestPassphraseStatements(t *testing.T) {
	for _, template := range []string{
		"pass-phrase §", "passphrase §", " wpa-passphrase §", "psk set-key ascii 0 §", " security wpa psk set-key ascii 0 §",
		"security wpa2 psk pass-phrase § aes", "ap(config)# passphrase 0 §\r\n", `wpa-passphrase "§"`, " wpa-hexkey §", " psk §",
		"nmcli con modify office wifi-sec.psk §", " auth_pass §", " ldap-login-password §", " key-octet-string §",
		"Enter passphrase for key '/root/id':", "incorrect passphrase supplied", "security wpa akm psk\nno shutdown", "key-management psk enable",
	} {
		for _, secret := range []string{"Zx9!qv-7", "swordfish"} {
			requireMaskedAndLearned(t, template, secret)
		}
	}
	for _, template := range []string{"ssid office passphrase § hidden", "user add ops password § role admin", "tunnel 1 psk §"} {
		requireMaskedAndLearned(t, template, "Zx9!qv-7")
	}
}

func TestPatternsFitTheirSet(t *testing.T) {
	if count := len(listSecretPatterns()); patternSet(1)<<(count-1) == 0 {
		t.Errorf("patternSet has fewer than %d bits", count)
	}
}

func FuzzSiblingSecrets(f *testing.F) {
	for _, template := range append(siblingFieldTemplates, "a[name]=password&b=c d&value=e", "a,token\n\"b,\",c\n", `k=token\u0026v=a;b=c`) {
		f.Add([]byte(template))
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		requireValidSpans(t, content, appendFormSecrets(appendSiblingSecrets(appendMultipartSecrets(nil, content, 0), content, 0), content, 0))
		cells, _ := appendColumnSecrets(nil, content, 0)
		requireValidSpans(t, content, cells)
	})
}

func requireValidSpans(t *testing.T, content []byte, spans [][2]int) {
	t.Helper()
	for _, span := range spans {
		if span[0] < 0 || span[0] >= span[1] || span[1] > len(content) {
			t.Fatalf("span %v is outside %q", span, content)
		}
	}
}

func TestEachValueOfARecordThatNamesASecretIsMasked(t *testing.T) {
	for _, form := range []string{
		"name=user&value=§&name=password&value=§", "name=DB_PASSWORD&scope=prod&value=§", "value=§&scope=prod&name=dbPass&b=1",
		"Action=PutParameter&Name=/prod/db/password&Type=SecureString&Value=§", "variable[key]=DB_PASSWORD&variable[value]=§",
		"variable%5Bkey%5D=DB_PASSWORD&variable%5Bvalue%5D=§", "fields[0][name]=password&fields[0][value]=§",
		"name2=password&value2=§", "k=password&v=§", "setting=api_token&new=§&ttl=60", "grant_type=password&login=operator",
	} {
		for _, frame := range []string{"%s", "POST / HTTP/1.1\r\n\r\n%s", "GET /a?%s HTTP/1.1\r\n", "curl -d '%s' -o file", "sent %s to sw1"} {
			requireMaskedAndLearned(t, fmt.Sprintf(frame, form), "Zx9!qv-7")
		}
	}
	for _, template := range []string{
		`{"key": "db/password", "data": "§", "version": "2027-01", "masked": true}`, `{"name2": "password", "value2": "§"}`,
		`{"name": "password", "values": ["§", "§"]}`, `{"name": "password", "value": {"text": "§"}}`, "names[]=password&values[]=§",
		`{"value": {"text": "§"}, "name": "password"}`, "name=token new=§\nname=region new=eu-west\n",
		"{\n\"name\": \"password\",\n" + strings.Repeat("\"a\": 1,\n", 15) + "\"value\": \"§\"\n}",
		"{\n\"value\": \"§\",\n" + strings.Repeat("\"a\": 1,\n", 10) + "\"name\": \"password\"\n}",
		fmt.Sprintf(strings.Repeat("--b\r\nContent-Disposition: form-data; name=\"variable[%s]\"\r\n\r\n%s\r\n", 3)+"--b--",
			"key", "DB_PASSWORD", "scope", "production", "value", "§"),
		"- name: api_token\n  text: §\n- name: region\n  text: eu-west\n", `{"password_hint": "pet", "data": "ordinary"}`,
	} {
		requireMaskedAndLearned(t, template, "Zx9!qv-7")
	}
}

func TestValueThatResemblesAFormIsMasked(t *testing.T) {
	requireMaskedAndLearned(t, "name=password\nvalue=§\n", "Zx9&a=qv-7")
}

func TestPassphraseExtendsToTheEndOfItsField(t *testing.T) {
	for _, template := range []string{
		"ssid=office&passphrase=§", "passphrase=§&ssid=office", "\r\n\r\nuser=ops&password=§&next=1", "wifi[ssid]=a&wifi[psk]=§",
		`curl -d "ssid=office&passphrase=§" -o file`, "{ssid: office, passphrase: §, band: 5}", "set wifi passphrase=§\n",
	} {
		requireMaskedAndLearned(t, template, "correct horse isn't battery-9")
	}
}

func TestPasswordsOfTL1AreMasked(t *testing.T) {
	for _, template := range []string{
		"ACT-USER:NODE1:admin:100::§;", "act-user::admin:1::§;\r\n", `ACT-USER:"NODE 1":admin:1::"§";`, "> ACT-USER:NODE1:admin:100::§",
		"ED-PID:NODE1:admin:2::§,§;", "ENT-USER-SECU::ops:3::§;RTRV-HDR:::4;", `{"line": "ED-SECU-USER::ops:3::,\"§\";"}`,
		"ACT-USER:NODE1:admin:100:§;", `ACT-USER:NODE1:admin:100::§"§;`, "CANC-USER:NODE1:admin:100;RTRV-USER-SECU::ops:5::ALL;",
	} {
		requireMaskedAndLearned(t, template, "Zx9!qv-7")
	}
}

func TestCustomPatternsAreMaskedAndLearned(t *testing.T) {
	builtInHash := HashSecretPatterns()
	t.Cleanup(func() { customPatterns.Store(nil) })
	if err := SetCustomPatterns([]string{`UNLOCK \w+ (\S+)`, `bwk_\w+`, `()`}); err != nil || HashSecretPatterns() == builtInHash {
		t.Fatalf("the error is %v, and the hash %x, expected another than without patterns", err, HashSecretPatterns())
	}
	requireMaskedAndLearned(t, "UNLOCK door § now", "swordfish")
	requireMaskedAndLearned(t, "sent § twice", "bwk_12345")
	if secrets := ListContinuedSecrets([]byte("UNLOCK do"), []byte("or swordfish\n"), false); !slices.Contains(secrets, "swordfish") {
		t.Errorf("the secrets of a split message are %q", secrets)
	}
}

func TestPathWithTheLengthOfAKeyLineIsShown(t *testing.T) {
	requireMaskedAndLearned(t, "/srv/firmware/"+strings.Repeat("Core1", 10)+"/image", "")
	requireMaskedAndLearned(t, "§", "/q"+strings.Repeat("Zx9/k", 12)+"Aa")
}

func TestFormsWithOtherSeparatorsAreMasked(t *testing.T) {
	for _, template := range []string{
		"name=password;value=§", "GET /a?value=§;scope=prod;name=api_token HTTP/1.1", "name=region;value=eu-west",
		`{"url":"/a?name=password\u0026value=§\u0026scope=prod"}`, `{"url":"/a?user=ops\u0026password=§"}`,
	} {
		requireMaskedAndLearned(t, template, "Zx9!qv-7")
	}
	if learned := ListPayloadSecrets([]byte(`"/a?password=swordfish\u0026next=1"`), false); !slices.Contains(learned, "swordfish") {
		t.Errorf("the secrets are %q, expected swordfish among them", learned)
	}
}

func TestCellsUnderASecretHeaderAreMasked(t *testing.T) {
	for _, template := range []string{
		"host,user,password\n" + strings.Repeat("sw1,ops,§\n", 50) + "3 rows, none failed\n",
		"# inventory\r\n\"Host\",\"Enable Secret\",\"Site\"\r\n\"a,b\",\"§\",ams\r\nsw2,,fra\r\n",
		"api_token;host\n§;sw1", "name\tpassword\nops\t§\n", "host,password_policy\nsw1,strict\n",
		"import os, token\nimport re, time\n", "\t\"go/token\"\n\t\"strings\"\n",
	} {
		requireMaskedAndLearned(t, template, "Zx9!qv-7")
	}
}

func TestValueThatStartsWithAStatusWordIsMasked(t *testing.T) {
	for _, template := range []string{
		`password="§"`, "passphrase: §\n", `{"name": "DB_PASSWORD", "value": "§"}`,
		"token: expired at noon\npassword: invalid password\nsecret: error: no route\n",
	} {
		requireMaskedAndLearned(t, template, "failed horse battery")
	}
}

func TestPasswordOfTL1OnItsOwnLineIsMasked(t *testing.T) {
	for _, template := range []string{"ACT-USER:NODE1:admin:100::\r\n§;\r\n", "ED-PID:NODE1:admin:2::\n§,\n§;\nRTRV-HDR:::3;"} {
		requireMaskedAndLearned(t, template, "Zx9!qv-7")
	}
}

func TestEachQuotingOfAnSQLPasswordIsMasked(t *testing.T) {
	for _, template := range []string{
		"alter role ops password E'§'", "alter role ops password $$§$$", "alter role ops password $a$§$a$;",
		`create user ops identified by "§"`, `mysql -e "create user ops identified by \"§\""`,
	} {
		requireMaskedAndLearned(t, template, "Zx9!qv-7")
	}
	requireMaskedAndLearned(t, "alter role ops password '§'", "Zx9''qv-7")
}
