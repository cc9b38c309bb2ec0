package masking

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// Each § is a secret. Nothing else may be masked.
const deviceConfiguration = `tacacs-server key 0 §
tacacs-server host 192.0.2.1 port 49 key 7 §
radius-server host 192.0.2.1 auth-port 1812 acct-port 1813 key §
 server-private 192.0.2.1 key 7 §
 key 7 §
 key-string 7 §
<snmp><nc:community><nc:name>§</nc:name></nc:community></snmp>
crypto isakmp key § address 192.0.2.2
crypto isakmp key 6 § address 192.0.2.2
 pre-shared-key §
 pre-shared-key local §
 pre-shared-key address 192.0.2.2 key §
 ip ospf message-digest-key 1 md5 §
 ip ospf message-digest-key 1 md5 7 §
 ip ospf authentication-key §
 ipv6 ospf authentication ipsec spi 500 sha1 §
 ip nhrp authentication §
 standby 1 authentication md5 key-string §
 standby 1 authentication §
 vrrp 1 authentication text §
 isis password § level-2
 area-password §
 neighbor 192.0.2.3 password 7 §
 ppp chap password 0 §
 ppp pap sent-username ops password 0 §
 password 7 §
 password §
vtp password §
enable secret level 15 5 §
enable password §
username ops privilege 15 role network-admin secret sha512 §
snmp-server user monitor group1 v3 auth sha § priv aes 128 §
snmp-server user monitor network-admin auth md5 § priv § localizedkey
snmp-server host 192.0.2.9 version 2c §
snmp-server host 192.0.2.9 vrf management traps version 1 § udp-port 162
snmp-server community § RO 10
ntp authentication-key 1 md5 § 7
 wpa-psk ascii 0 §
set system radius-server 192.0.2.5 secret §
set system tacplus-server 192.0.2.5 secret "§"
set system root-authentication encrypted-password "§"
set system ntp authentication-key 1 type md5 value "§"
set security ike policy p1 pre-shared-key ascii-text "§"
set protocols bgp group peers authentication-key "§"
set protocols ospf area 0 interface ge-0/0/0.0 authentication md5 1 key "§"
set snmp community § authorization read-only
set snmp v3 usm local-engine user u authentication-sha authentication-password §
        secret "§"; ## SECRET-DATA
    community § {
    set psksecret ENC §
    set password ENC §
 local-user ops password irreversible-cipher §
snmp-agent community read cipher §
<authentication-key>§</authentication-key>
{"commands": ["tacacs-server key 0 §", "exit"]}
"hostname r1\nntp authentication-key 1 md5 §\nend"
interface GigabitEthernet0/1
 description key customer uplink
key chain OSPF
 ip ospf authentication message-digest
service password-encryption
ERROR: duplicate key value violates unique constraint
FATAL: password authentication failed for user "ops"
set community 65000:100 additive
GET key -> 7`

func TestDeviceSecretsAreMaskedAndLearned(t *testing.T) {
	const secret = "Zx9!qv-7"
	for _, template := range append(strings.Split(deviceConfiguration, "\n"), deviceConfiguration, strings.ReplaceAll(deviceConfiguration, "\n", "\r\n")) {
		text, expected := strings.ReplaceAll(template, "§", secret), strings.ReplaceAll(template, "§", Mask)
		if actual := string(new(Masker).MaskBytes([]byte(text))); actual != expected {
			t.Errorf("MaskBytes(%q) = %q, expected %q", text, actual, expected)
		}
		if learned := ListPayloadSecrets([]byte(text), false); slices.Contains(learned, secret) != (text != template) {
			t.Errorf("ListPayloadSecrets(%q) = %q", text, learned)
		}
	}
}

func TestPasswordHashIsMaskedWithoutContext(t *testing.T) {
	if actual, expected := new(Masker).MaskText("ops:$6$salt$0123456789abcdef:19000"), "ops:***:19000"; actual !=
		expected {
		t.Errorf("formatted %q, expected %q", actual, expected)
	}
}

func TestListPayloadSecrets(t *testing.T) {
	for _, testCase := range []struct {
		content  string
		isCode   bool
		expected []string
	}{
		{"Authorization: Basic b3BzOmh1bnRlcjI=\r\n", false, []string{"Basic b3BzOmh1bnRlcjI=", "hunter2", "b3BzOmh1bnRlcjI="}},
		{"user=ops&password=p%40ssw0rd", false, []string{"p%40ssw0rd", "p@ssw0rd"}},
		{"password: cisco\n", false, []string{"cisco"}},
		{"fencing_token=1001 password=${PASSWORD} secret: true token=token\nlocal token = redis.call('GET', KEYS[1])", false, nil},
		{"connect(password=value, token=read_token(), secret=os.environ['S'])\nPASSWORD = 'cisco'", true, []string{"cisco"}},
	} {
		if actual := ListPayloadSecrets([]byte(testCase.content), testCase.isCode); !slices.Equal(actual, testCase.expected) {
			t.Errorf("ListPayloadSecrets(%q) = %q, expected %q", testCase.content, actual, testCase.expected)
		}
	}
}

func TestKnownSecretsWithCommonPrefixes(t *testing.T) {
	var masker Masker
	secrets := []string{"root", "eyJhbGci", "p@ss word"}
	for index := range 1000 {
		secrets = append(secrets, fmt.Sprintf("eyJhbGci.%03d.end", index))
	}
	masker.AddSecrets(secrets)
	for text, expected := range map[string]string{
		"a eyJhbGci.500.end b": "a *** b", "eyJhbGci.500.other": "***.500.other", "eyJhbGcX": "eyJhbGcX",
		"chroot as root": "chroot as ***", `login\nroot`: `login\n***`, "q=p%40ss+word": "q=***",
	} {
		if actual := masker.MaskText(text); actual != expected {
			t.Errorf("MaskText(%q) = %q, expected %q", text, actual, expected)
		}
	}
}
