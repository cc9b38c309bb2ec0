package record

// sudo applies the rule of `reprise record` to a linked command. This file decides whether that equals the command's own.

import (
	"path"
	"regexp"
	"slices"
	"strings"
)

// harmlessDefaults are globs for the Defaults that do not depend on which program sudo executes, and do not restrict or trace its execs.
const harmlessDefaults = `admin_flag always_query_group_plugin always_set_home authenticate authfail_message badpass_message case_insensitive_*
	closefrom closefrom_override compress_io editor env_* fqdn ignore_dot insults iolog_* lecture lecture_* listpw log_allowed log_denied log_exit_status
	log_format log_host log_input log_output log_year logfile loglinelen mail* match_group_by_gid pam_* passprompt* passwd_* preserve_groups pwfeedback
	requiretty rootpw runaspw secure_path set_home set_logname set_utmp setenv syslog* targetpw timestamp* tty_tickets umask umask_override use_pty
	verifypw visiblepw`

// isLinkHarmless takes the output of `sudo -l`. Anything in it that is not known to be harmless prevents the link.
func isLinkHarmless(listing string, keepsEnvironment bool) bool {
	var rules []sudoRule
	isRuleSection := false
	for line := range strings.Lines(listing) {
		text := strings.TrimSpace(line)
		switch {
		case text == "", strings.HasPrefix(line, "Matching Defaults entries for "), strings.HasPrefix(line, "Runas and Command-specific defaults for "):
		case strings.HasPrefix(line, "User ") && strings.Contains(line, " may run the following commands on "):
			isRuleSection = true
		case isRuleSection:
			parsed, isKnown := parseSudoRules(text)
			if rules = append(rules, parsed...); !isKnown {
				return false
			}
		case strings.Contains(text, "Defaults!") || !areDefaultsHarmless(text):
			return false
		}
	}
	// Both commands match the same rule if all are for ALL. Otherwise any two rules must have the same effect.
	isSpecific := func(rule sudoRule) bool { return rule.command != "ALL" }
	isRestricted := func(rule sudoRule) bool {
		return !rule.skipsPassword || keepsEnvironment && isSpecific(rule) && !rule.keepsEnvironment
	}
	return len(rules) > 0 && (!slices.ContainsFunc(rules, isSpecific) || !slices.ContainsFunc(rules, isRestricted))
}

// splitSudoList splits at the commas that are neither escaped nor, if hasQuotes, quoted.
func splitSudoList(text string, hasQuotes bool) []string {
	expression := `(?:\\.|[^,])+`
	if hasQuotes {
		expression = `(?:\\.|"(?:\\.|[^"])*"|[^,])+`
	}
	return regexp.MustCompile(expression).FindAllString(text, -1)
}

func areDefaultsHarmless(text string) bool {
	text = regexp.MustCompile(`Defaults>(?:\S+, )*\S+ `).ReplaceAllString(text, ",") // sudo may list several on one line
	return !slices.ContainsFunc(splitSudoList(text, true), func(setting string) bool {
		name, _, _ := strings.Cut(setting, "=")
		return !slices.ContainsFunc(strings.Fields(harmlessDefaults), func(glob string) bool {
			isMatch, _ := path.Match(glob, strings.Trim(name, " !+-")) // the globs are valid
			return isMatch
		})
	})
}

// sudoRule permits one command.
type sudoRule struct {
	command                         string
	skipsPassword, keepsEnvironment bool
}

// parseSudoRules parses "(USERS) TAG: COMMAND, ...". It omits denials, which the listing of a single command applies.
func parseSudoRules(text string) (rules []sudoRule, isKnown bool) {
	_, list, hasUsers := strings.Cut(text, ") ")
	if !hasUsers || text[0] != '(' {
		return nil, false
	}
	var rule sudoRule // a tag also applies to the commands that follow it
	for _, element := range splitSudoList(list, false) {
		rule.command = ""
		for word := range strings.FieldsSeq(element) {
			switch word {
			case "NOPASSWD:", "PASSWD:":
				rule.skipsPassword = word == "NOPASSWD:"
			case "SETENV:":
				rule.keepsEnvironment = true
			default:
				rule.command = word
			}
			if rule.command != "" {
				break
			}
		}
		if rule.command == "ALL" || strings.HasPrefix(rule.command, "/") {
			rules = append(rules, rule)
		} else if !strings.HasPrefix(rule.command, "!") {
			return nil, false
		}
	}
	return rules, true
}
