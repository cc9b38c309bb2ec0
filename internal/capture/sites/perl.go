package sites

// A Perl loop may neither allocate nor copy, and the registers do not identify its iteration. These functions run for
// each iteration, statement, element of grep or map, and match of s///e. Perl runs the handler of a signal delivered there by the next statement.
var perlStepFunctions = []string{"Perl_pp_unstack", "Perl_pp_nextstate", "Perl_pp_grepwhile", "Perl_pp_mapwhile", "Perl_pp_substcont"}
