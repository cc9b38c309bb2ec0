package cmdline

import (
	"regexp"
	"strings"
	"testing"
)

var interpreterCommands = []string{
	"python3 -W ignore rotate.py", "python3 -uX dev -Wignore::ResourceWarning rotate.py", "python3 -m rotate", "python3 -Bmrotate",
	"perl -I lib -MData::Dumper rotate.pl", "bash -euo pipefail rotate.sh", "sh -e +o noglob rotate.sh -c x",
	"bash --rcfile rc -- rotate.sh",
	"ruby -r json rotate.rb", "node --require dotenv rotate.js", "tclsh8.6 -encoding utf-8 rotate.tcl", "expect -f rotate.exp",
	"php -d memory_limit=1G -f rotate.php", "/usr/bin/ansible-playbook -i hosts --limit edge -e a=b --check rotate.yml",
}

func TestNameSkipsInterpretersAndWrappers(t *testing.T) {
	for expected, commands := range map[string][]string{
		"rotate": append([]string{
			"./rotate.py -W ignore", "bash -lc /opt/rotate.sh", "sh -c -e rotate",
			"flock /run/lock ./rotate.sh", "flock -w 5 -n lock -c ./rotate.sh",
			"timeout -k 5 --signal TERM 60 nice -n 10 ionice -c 3 python3 -u rotate.py", "env -i -u A B=c - ./rotate", "env -S ./rotate.sh",
			"sudo -u ops TOKEN=Zq7vK2 ./rotate.sh", "runuser -u ops -- ./rotate.sh", "runuser --user=ops rotate", "su - ops -c ./rotate.sh",
			"taskset -c 0 nohup setsid stdbuf -oL chrt -i 0 /usr/bin/time -f %e rotate",
		}, interpreterCommands...),
		"date":       {"bash -ec date", "bash -e -c date"},
		"perl":       {"perl -l -e print", "perl -le print"},
		"python3.11": {"python3.11 -c pass", "python3.11", "timeout 5 python3.11 -W"},
		"flock":      {"flock 9", "flock -w"},
		"a_b":        {"./.a+&b.sh"},
	} {
		for _, command := range commands {
			if actual := FindScript(strings.Fields(command)).DeriveName(); actual != expected {
				t.Errorf("the name of %q is %q, expected %q", command, actual, expected)
			}
		}
	}
}

// No command masks a name, so it must not contain an argument or a variable.
func TestNameOfInlineCodeIsThatOfItsScript(t *testing.T) {
	for code, expected := range map[string]string{
		"PGPASSWORD=Zq7/vK2 psql": "psql", `PASSWORD='a b c' login`: "login", "curl https://ops:Zq7vK2@sw1": "curl",
		"su -c 'sshpass -p Zq7vK2 ssh'; date": "bash", "mysql -pZq7vK2 config": "mysql", "timeout 60 /opt/rotate --all": "rotate",
		"TOKEN=Zq7vK2 /opt/rotate.sh": "rotate", "cd /opt && . venv/bin/activate && exec python3 rotate.py >>log 2>&1": "rotate",
		`"$HOME/bin/rotate.sh" "$(date +%F)" 2>&1 | /usr/bin/logger || mail ops`: "rotate",
		`flock lock sh -c "nice './rotate keys.sh'"`:                             "rotate_keys",
		"./first.sh; ./second.sh":                                                "bash", "date; ./rotate.sh": "bash", `"$@"`: "bash",
		`nice sh -c "$1"`: "sh", "echo done": "bash", "if (": "bash",
	} {
		if actual := FindScript([]string{"bash", "-ec", code}).DeriveName(); actual != expected {
			t.Errorf("the name of %q is %q, expected %q", code, actual, expected)
		}
	}
}

func TestScriptPrefixExpressionAgreesWithFindScript(t *testing.T) {
	expression := regexp.MustCompile("^" + BuildScriptPrefixExpression() + "rotate")
	for _, command := range append([]string{"python3 other.py rotate.py", "python3 -W rotate other.py", "perl -e rotate", "cat rotate.sh"},
		interpreterCommands...) {
		argv := strings.Fields(command)
		expected := FindScript(argv).DeriveName() == "rotate"
		if actual := expression.MatchString(argv[0] + "\x00" + strings.Join(argv, "\x00")); actual != expected {
			t.Errorf("%q matches: %t, expected %t", command, actual, expected)
		}
	}
}

func FuzzFindScript(f *testing.F) {
	f.Add("flock\n-w\n5\nlock\n-c\ncd /opt && env A=b ./rotate.sh \"$1\"")
	validName := regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)
	f.Fuzz(func(t *testing.T, lines string) {
		if name := FindScript(strings.Split(lines, "\n")).DeriveName(); !validName.MatchString(name) {
			t.Fatalf("%q has the name %q", lines, name)
		}
	})
}
