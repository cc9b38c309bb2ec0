package masking

// listDevicePatterns returns the secrets of device configurations. Vendors differ in their keywords
// but share one form: a keyword, any number of words that say how the secret is encoded, and the
// secret. A keyword that is also an ordinary word, such as "key", counts only within its statement.
func listDevicePatterns() []secretPattern {
	const (
		word     = `[^\s"\\]+`
		words    = `(?:` + word + `[ \t]+){0,8}?`
		encoding = `(?:(?:\d{1,3}|0x|(?:hmac-|cmac-|aes-)?(?:md5|sha|aes)[\w-]*|3?des\d*|ascii(?:-text)?|hex(?:adecimal)?|(?:irreversible-)?cipher(?:text)?|` +
			`simple|plain(?:text)?|clear|encrypted|hashed|ENC|local|remote|level|key|key-string|password|pass-phrase|read|write|text|type|value)[ \t]+)*`
		secret = `(?:\\"([^\r\n]*?)\\"|"((?:[^"\\\r\n]|\\.)*\\?)"|((?:[^\s"\\]|\\[^nr"])(?:[^\s"\\]|\\[^nr"]|\\?"\w)*))`
		value  = `[ \t]+` + encoding + secret
		// mixedWord has at least six characters, with a letter and a digit.
		mixedWord = `[a-z][^\s"'\\]{4,}\d[^\s"'\\]*|[a-z][^\s"'\\]*\d[^\s"'\\]{4,}|\d[^\s"'\\]*[a-z][^\s"'\\]{4,}`
		// statementStart also matches in JSON and after a prompt.
		statementStart = `(?:^|\\n|["'#])[ \t]*`
		statementEnd   = `;?[ \t]*(?:$|\r|\\[nr]|["']|##|!)`
	)
	return []secretPattern{
		// Keywords that mean nothing else.
		{"-key|key-string|-password|-secret|-psk|psksecret|auth-pass|priv-pass|auth_pass|wpa-|pass-phrase|.psk|key-octet",
			`\b(?:(?:authentication|message-digest|server|privacy|shared|preshared|auth|priv)-key|key(?:-octet)?-string|(?:chap|shared|client)-secret|` +
				`wpa-(?:psk|passphrase|hexkey)|pass-phrase|psksecret|psk set-key|sec(?:urity)?\.psk|auth_pass|` +
				`(?:encrypted|simple|authentication|privacy|plain-text|area|domain|hello|local|login|auth|priv)-password(?:-value)?|(?:auth|priv)-pass)` +
				`(?:[ \t]+(?:address|hostname)[ \t]+` + words + `key)?` + value},
		// A passphrase may have spaces and quotation marks, so one that is not quoted extends to the end of its line.
		{"wpa-passphrase|wpa-psk", `(?m)(?:^|\\n|#)[ \t]*wpa-(?:passphrase|psk)[ \t]+` + encoding + `(?:"((?:[^\r\n\\]|\\[^nr])*)"|((?:[^\s"\\]|\\[^nr"])(?:[^\r\n\\]|\\[^nr])*))`},
		// Statements that have a key or a password after their operands.
		{" key |\tkey ", `\b(?:(?:tacacs|radius|tacplus|hwtacacs|ldap)(?:-server)?|server-private|isakmp|pac|ospfv?3?|key-chain|client|failover)[ \t]+` + words + `key` + value},
		{"password|passwd|secret", `\b(?:username|local-user|enable|neighbor|peer|ppp|isis|vtp|ftp|wlan|(?:tacacs|radius|tacplus)(?:-server)?)[ \t]+` +
			words + `(?:password|secret)` + value},
		{"password|passwd|secret|passphrase|phash",
			`(?m)` + statementStart + `set[ \t]+` + words + `(?:password|passwd|secret|passphrase|phash)` + value},
		// Statements of AireOS, ArubaOS-Switch, IOS and OpenWrt in which only its position identifies the secret.
		{"mgmtuser |netuser |config radius |config tacacs |user-name |password-encrypt ",
			`\b(?:config (?:(?:mgmt|net)user (?:add|password) ` + word + `|(?:radius|tacacs) \w+ add \d+ ` + word + ` \d+)|` +
				`password (?:manager|operator) user-name \S+|config-key password-encrypt)` + value},
		{"wireless.", `\bwireless\.\S+\.key\d?=["']?([^\s"']+)`},
		{"password|passphrase|psk |psk\t|secret| key |\tkey ", `(?m)` + statementStart + `(?:password|passphrase|psk|secret|key)` + value + statementEnd},
		// In any other statement, a digit between letters or symbols tells a secret from the next word of a sentence.
		{"password|passwd|passphrase|psk |psk\t", `\b(?:password|passwd|passphrase|psk)[ \t]+` + encoding + `(` + mixedWord + `)`},
		{"authentication ", `\b(?:(?:standby|vrrp|glbp|hsrp)(?:[ \t]+\d+)?|nhrp)[ \t]+authentication` + value},
		{"authentication md5 |authentication sha|authentication ipsec ", `\bauthentication[ \t]+(?:ipsec spi \d+[ \t]+)?(?:md5|sha\d*)` + value},
		// TL1: the parameters that follow the fifth colon of a login, or of a change of a user or a password.
		{"-user:|-pid:|-secu:|-user-|-secu-", `\b(?:ACT|ED|ENT|CHG|SET)-(?:[A-Z]+-)?(?:USER|PID|SECU)(?:-[A-Z]+)?(?::[^:;\r\n]*){3,4}:` +
			`\s*(?P<block>(?:"[^"\r\n]*"|[,:]\r?\n|[^;"\r\n\x00]|"\w)*)`},
		// SNMP users, trap receivers and communities.
		{"snmp-server user |snmp-agent usm-user ", `\bsnmp-(?:server |agent usm-)user[ \t]+` + words + `auth(?:entication-mode)?` + value + `(?:[ \t]+priv(?:acy-mode)?` + value + `)?`},
		{"snmp-server host ", `\bsnmp-server host[ \t]+` + word + `(?:[ \t]+(?:vrf ` + word + `|traps?|informs?|version|v?[12]c?|community))*[ \t]+` + secret},
		{"community ", `\bsnmp(?:-server|-agent)?[ \t]+community` + value},
		{"community ", `(?m)^[ \t]*community[ \t]+` + secret + `[ \t]*\{`},
		{"community>", `<(?:\w+:)?community>\s*<(?:\w+:)?name>([^<]+)`},
		// Password hashes in the format of crypt(3), and Junos's reversible $9$.
		{"$1$|$2a$|$2b$|$2y$|$5$|$6$|$8$|$9$|$y$|$14$|$sha1$", `(\$(?:[15689y]|2[aby]|14|sha1)\$[\w./$=+-]{8,})`},
	}
}
