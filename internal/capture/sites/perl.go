package sites

import (
	"debug/elf"
	"io"

	"reprise/internal/model/event"
)

// A Perl loop may neither allocate nor copy, and the registers do not identify its iteration. These functions run for
// each iteration, statement, element of grep or map, and match of s///e. Perl runs the handler of a signal delivered there by the next statement.
var perlStepFunctions = []string{"Perl_pp_unstack", "Perl_pp_nextstate", "Perl_pp_grepwhile", "Perl_pp_mapwhile", "Perl_pp_substcont"}

// findPerlSteps returns the sites that make the perlStepFunctions jump to counting stubs, if file exports them.
func findPerlSteps(file *elf.File, content io.ReaderAt) []event.Site {
	// debug/elf loads whole tables. Those of Perl have under 100 KiB.
	const maxTableSize = 1 << 20
	for _, section := range file.Sections {
		if section.Type != elf.SHT_PROGBITS && section.Type != elf.SHT_NOBITS && section.Type != elf.SHT_RELA && section.Size > maxTableSize {
			return nil
		}
	}
	return findExportedSteps(file, content, perlStepFunctions[0], perlStepFunctions, buildStepCounter())
}
