package record

import "testing"

func formatListing(defaults, specificDefaults, rules string) string {
	return "Matching Defaults entries for ops on host:\n    " + defaults + "\n\nRunas and Command-specific defaults for ops:\n    " + specificDefaults +
		"\n\nUser ops may run the following commands on host:\n    " + rules + "\n"
}

func TestLinkNeedsHarmlessSudoers(t *testing.T) {
	const debian = `env_reset, mail_badpass, secure_path=/usr/sbin\:/usr/bin, use_pty`
	const redHat = `!visiblepw, always_set_home, match_group_by_gid, always_query_group_plugin, env_keep+="MAIL PS1", passprompt="a, b"`
	const anyCommand = "(ALL : ALL) NOPASSWD: ALL"
	for listing, expected := range map[string]bool{
		formatListing(debian, "", "(ALL : ALL) ALL\n    (ALL) NOPASSWD: ALL"):                         true,
		formatListing(redHat, "Defaults>root, daemon !set_logname", anyCommand+", !/usr/bin/id"):      true,
		formatListing(debian, "", `(root) NOPASSWD: /usr/bin/ls a\,b, /usr/bin/reprise`):              true,
		formatListing(debian+", intercept", "", anyCommand):                                           false,
		formatListing(debian+", noexec", "", anyCommand):                                              false,
		formatListing(debian+", future_setting=1", "", anyCommand):                                    false,
		formatListing(debian, "Defaults>root log_subcmds", anyCommand):                                false,
		formatListing(debian, "Defaults>root umask=077    Defaults>daemon noexec", anyCommand):        false,
		formatListing(debian, "Defaults>root !set_logname    Defaults!/bin/sh umask=077", anyCommand): false,
		formatListing(debian, "", anyCommand+", PASSWD: /usr/bin/rm"):                                 false,
		formatListing(debian, "", anyCommand+"\n    (root) /usr/bin/rm"):                              false,
		formatListing(debian, "", anyCommand+", NOSETENV: /usr/bin/rm"):                               false,
		formatListing(debian, "", anyCommand+", CWD=/ /usr/bin/rm"):                                   false,
		"Der Benutzer ops darf die folgenden Befehle ausführen:\n    " + anyCommand:                   false,
		"": false,
	} {
		if isLinkHarmless(listing, false) != expected {
			t.Errorf("expected %t for\n%s", expected, listing)
		}
	}
}

func FuzzSudoListing(f *testing.F) {
	f.Add(formatListing(`env_reset, passprompt="a, b"`, "Defaults>root !set_logname", "(ALL) NOPASSWD: ALL, !/usr/bin/id"))
	f.Fuzz(func(t *testing.T, listing string) {
		if isLinkHarmless(listing+"\nUser ops may run the following commands on host:\n    (ALL) PASSWD: /usr/bin/rm\n", false) {
			t.Errorf("a rule with a password is ignored after %q", listing)
		}
	})
}
