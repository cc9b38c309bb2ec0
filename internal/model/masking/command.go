package masking

import (
	"path"
	"slices"
	"strings"
)

// minKeyLength tells a credential in a variable such as STRIPE_KEY from the name of a database key.
const minKeyLength = 16

// passwordOptions has the options that take a password, although their names do not say so. Both lists are separated by "|".
var passwordOptions = []struct{ programs, options string }{
	{"sshpass|mysql", "-p"},
	{"mysqladmin|mysqlcheck|mysqldump|mysqlimport|mysqlshow|mariadb|mariadb-admin|mariadb-check|mariadb-dump|mariadb-import|mariadb-show",
		attachedPasswordOption},
	{"ipmitool", "-P"},
	{"redis-cli|valkey-cli", "-a"},
	{"curl", "-u|--user|-U|--proxy-user"},
	{"etcdctl", "--user"},
	{"ldapsearch|ldapadd|ldapmodify|ldapdelete|ldapwhoami|ldappasswd", "-w"},
	{"snmpget|snmpgetnext|snmpset|snmpwalk|snmpbulkget|snmpbulkwalk|snmptable|snmptrap|snmpinform|" +
		"snmpdelta|snmpdf|snmpnetstat|snmpping|snmpps|snmpstatus|snmptest|snmpusm|snmpvacm", "-c|-A|-X"},
}

func listPasswordOptions(program string) []string {
	for _, entry := range passwordOptions {
		for name := range strings.SplitSeq(entry.programs, "|") {
			if name == program {
				return strings.Split(entry.options, "|")
			}
		}
	}
	return nil
}

// getCommandPattern matches the passwords of commands that are text, as when a script sends them to a remote shell.
func getCommandPattern() secretPattern {
	const (
		arguments = `(?:[ \t]+[^\s|;&]+)*?[ \t]+`
		password  = `(?:"([^"$\r\n][^"\r\n]*)"|'([^'\r\n]*)'|([^\s"'\\$<{%|;&-][^\s"'\\|;&]*))`
	)
	hints := "docker login|podman login|smbclient|rpcclient|htpasswd"
	commands := []string{
		`(?:docker|podman) login` + arguments + `-p[ \t]+`, `(?:smb|rpc)client` + arguments + `-U[ \t]*[^\s%]+%`,
		`htpasswd -[a-mo-zA-Z]*b[a-mo-zA-Z]* \S+ \S+ `, `sshpass[ \t]+-p[ \t]*`, `(?:mysql|mariadb)[\w-]*` + arguments + `-p`,
	}
	for _, entry := range passwordOptions {
		// A later -p of sshpass is the port of ssh, and a separate word after that of mysql is a database.
		if hints += "|" + entry.programs; !strings.HasPrefix(entry.options, "-p") {
			commands = append(commands, `(?:`+entry.programs+`)`+arguments+`(?:`+entry.options+`)[ \t=]+`)
		}
	}
	return secretPattern{strings.ReplaceAll(hints, "|", " |") + " ", `(?-i:\b(?:` + strings.Join(commands, "|") + `))` + password}
}

// attachedPasswordOption stands for a -p that prompts unless the password is part of the same argument.
const attachedPasswordOption = "-pPASSWORD"

// curlFlags are the short options of curl that take no value, and so may precede another in one argument.
const curlFlags = "#012346BGIJLNORSZafgijklnpqsv"

// ListVariableSecrets returns the value of NAME=VALUE if the name denotes a secret, and
// otherwise the secrets within the value, such as the password of a URL.
func ListVariableSecrets(variable string) (secrets []string) {
	name, value, _ := strings.Cut(variable, "=")
	stem := strings.TrimRight(name, "_0123456789")
	isNumbered := IsSecretName(stem) && !strings.HasSuffix(strings.ToUpper(stem), "_PASS") && IsPlausibleSecret(value)
	if IsSecretName(name) || isNumbered || strings.HasSuffix(name, "_KEY") && len(value) >= minKeyLength && !strings.HasPrefix(value, "/") {
		return []string{value}
	}
	for _, span := range matchSecretPatterns([]byte(value)) {
		secrets = append(secrets, value[span[0]:span[1]])
	}
	return secrets
}

// ListArgvSecrets returns the value of each password option in argv.
func ListArgvSecrets(argv []string) (secrets []string) {
	for index, offset := range findArgvSecrets(argv) {
		secrets = append(secrets, argv[index][offset:])
		if _, password, _ := strings.Cut(argv[index][offset:], ":"); IsPlausibleSecret(password) { // of USER:PASSWORD
			secrets = append(secrets, password)
		}
	}
	if len(argv) > 0 && slices.Contains(positionalPrograms, path.Base(argv[0])) {
		words := make([]string, len(argv))
		for index, argument := range argv {
			if words[index] = argument; strings.ContainsAny(argument, " |;&") {
				words[index] = `"` + argument + `"`
			}
		}
		secrets = append(secrets, ListPayloadSecrets([]byte(strings.Join(words, " ")), false)...)
	}
	return secrets
}

// positionalPrograms take passwords that only several arguments together identify.
var positionalPrograms = []string{"docker", "podman", "smbclient", "rpcclient", "htpasswd", "openssl", "nmcli"}

// MaskArgv returns a copy of argv with the secrets masked and nothing escaped.
func (m *Masker) MaskArgv(argv []string) []string {
	masked := append([]string{}, argv...)
	for index, offset := range findArgvSecrets(argv) {
		masked[index] = argv[index][:offset] + Mask
	}
	for index, argument := range masked {
		masked[index] = string(m.MaskBytes([]byte(argument)))
	}
	return masked
}

// findArgvSecrets maps the index of each argument that ends with a secret to its offset.
func findArgvSecrets(argv []string) map[int]int {
	offsets := map[int]int{}
	var options []string
	for index, argument := range argv {
		if programOptions := listPasswordOptions(path.Base(argument)); programOptions != nil {
			options = programOptions
		}
		if flags, isOption := strings.CutPrefix(argument, "-"); isOption && slices.Contains(options, "-u") {
			argument = "-" + strings.TrimLeft(flags, curlFlags)
		}
		name, value, hasValue := strings.Cut(argument, "=")
		isSecretOption := IsSecretName(name) || slices.Contains(options, name)
		switch {
		case isSecretOption && hasValue:
			offsets[index] = len(argv[index]) - len(value)
		case isSecretOption && strings.HasPrefix(name, "-") && index+1 < len(argv):
			offsets[index+1] = 0
		case len(argument) > 2 && (slices.Contains(options, argument[:2]) || argument[:2] == "-p" && slices.Contains(options, attachedPasswordOption)):
			offsets[index] = len(argv[index]) - len(argument[2:])
		}
	}
	return offsets
}
