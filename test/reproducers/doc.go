// Package reproducers runs the scripts that show the open bugs, which docs/known-issues.md lists.
//
// testdata/GROUP/NAME/run.sh takes the binary from REPRISE. It exits with 1 if the bug shows, with 0 if the result
// is right, and with 2 if its setup failed. CONTROL=1 omits the trigger. expected.txt is a part of its output when the bug shows.
// A script without expected.txt belongs to a fixed bug, and must exit with 0 both with and without CONTROL=1.
// testdata/lib has the setup that the scripts share.
package reproducers
