package explain

import "testing"

func TestInsertOfAnotherKeyExplainsNoDuplicate(t *testing.T) {
	addRace := func(otherValues, rejectedValues, key string) func(a, b, c script) {
		return func(a, b, _ script) {
			a.setSecond(1).connectPostgres()
			b.setSecond(2).connectPostgres().runStatement("INSERT INTO hosts VALUES "+otherValues, "INSERT 0 1", "I")
			a.setSecond(3).rejectStatement("INSERT INTO hosts VALUES "+rejectedValues, "C23505\x00Mduplicate key\x00DKey "+key+" already exists.").ExitProcess(1)
		}
	}
	const row, name, blame = "(5, 'sw1', 'up')", "(name)=(sw1)", "b (may have )?(changed|inserted)"
	runTimedTests(t, map[string]timedTest{
		"another name":           {addRace("(6, 'sw10', 'up')", row, name), "cause: error", blame},
		"other names":            {addRace("(6, 'sw2', 'up'), (7, 'sw3', now())", row, name), "cause: error", blame},
		"name in another column": {addRace("(6, 'sw2', 'sw1')", row, name), "cause: error", blame},
		"another number":         {addRace("(50, 'sw1', 'up')", row, "(id)=(5)"), "cause: error", blame},
		"part of a key":          {addRace("(5, 'sw2', 'up')", row, "(id, name)=(5, sw1)"), blame, ""},
		"another composite key":  {addRace("(6, 'sw2', 'up')", row, "(id, name)=(5, sw1)"), "cause: error", blame},
		"generated key":          {addRace("(1, 'db', 4)", "(default, 'web', 1)", "(id)=(1)"), blame, ""},
		"omitted key":            {addRace("('db', 4, 1)", "('web', 1)", "(id)=(1)"), blame, ""},
		"two generated keys":     {addRace("(default, 'sw2', 'up')", "(default, 'sw1', 'up')", name), "cause: error", blame},
		"boolean":                {addRace("(6, 'true', 'up')", "(5, 't', 'up')", "(is_primary)=(t)"), blame, ""},
		"another time zone":      {addRace("(6, '2020-01-02 13:00:00+01', 'up')", "(5, '2020-01-02 12:00:00+00', 'up')", "(slot)=(2020-01-02 12:00:00+00)"), blame, ""},
		"same name":              {addRace("(6, 'sw1', 'up')", row, name), blame, ""},
		"name in a second row":   {addRace("(6, 'sw2', 'up'), (7, 'sw1', 'up')", row, name), blame, ""},
		"another case":           {addRace("(6, 'SW1', 'up')", row, name), blame, ""},
		"default":                {addRace("(DEFAULT, 'sw2', 'up')", row, "(id)=(5)"), blame, ""},
		"omitted column":         {addRace("(6, 'sw1')", row, "(state)=(up)"), blame, ""},
		"expression":             {addRace("(6, 'sw' || 1, 'up')", row, name), blame, ""},
		"index of an expression": {addRace("(6, 'sw10', 'up')", row, "(left(name, 3))=(sw1)"), blame, ""},
		"another spelling":       {addRace("(6, '2020-1-2', 'up')", "(5, '2020-01-02', 'up')", "(day)=(2020-01-02)"), blame, ""},
		"update on conflict":     {addRace("(6, 'sw2', 'up') ON CONFLICT (id) DO UPDATE SET name = 'sw1'", row, name), blame, ""},
	})
}
