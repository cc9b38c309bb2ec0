package launch

import (
	"strings"
	"testing"
)

func TestNameSkipsOptionsOfInterpreter(t *testing.T) {
	for expected, commands := range map[string][]string{
		"rotate": {
			"python3 -W ignore rotate.py", "python3 -uX dev -Wignore::ResourceWarning rotate.py", "python3 -m rotate", "perl -I lib -MData::Dumper rotate.pl",
			"bash -euo pipefail rotate.sh", "sh -e +o noglob rotate.sh -c x", "bash --rcfile rc -- rotate.sh", "ruby -r json rotate.rb",
			"node --require dotenv rotate.js", "tclsh8.6 -encoding utf-8 rotate.tcl", "expect -f rotate.exp", "./rotate.py -W ignore", "bash -lc /opt/rotate.sh",
		},
		"bash":       {"bash -e -c date"},
		"perl":       {"perl -l -e print"},
		"date":       {"bash -ec date"},
		"print":      {"perl -le print"},
		"python3.11": {"python3.11 -c pass", "python3.11"},
	} {
		for _, command := range commands {
			if actual := DeriveName(strings.Fields(command)); actual != expected {
				t.Errorf("the name of %q is %q, expected %q", command, actual, expected)
			}
		}
	}
}

func TestNameOfInlineCodeHasNoSecret(t *testing.T) {
	for code, expected := range map[string]string{
		"PGPASSWORD=Zq7/vK2 psql": "PGPASSWORD_psql", `PASSWORD='a b c' login`: "PASSWORD_login", "curl https://ops:Zq7vK2@sw1": "ops_sw1",
		"su -c 'sshpass -p Zq7vK2 ssh'; date": "su_-c_sshpass_-p_ssh_date",
		"mysql -pZq7vK2 config":               "mysql_-p_config", "timeout 60 /opt/rotate --all": "rotate_--all", "TOKEN=Zq7vK2 /opt/rotate.sh": "rotate",
	} {
		if actual := DeriveName([]string{"bash", "-ec", code}); actual != expected {
			t.Errorf("the name of %q is %q, expected %q", code, actual, expected)
		}
	}
}
