// Command linked only initializes Pebble's packages, as every start of `reprise record` would. Run it with GODEBUG=inittrace=1.
package main

import _ "github.com/cockroachdb/pebble/v2"

func main() {}
