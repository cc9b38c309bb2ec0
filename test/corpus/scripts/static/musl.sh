# Threads of a program that is linked with musl, statically and dynamically.
set -e
"$PROGRAMS/musl_static"
"$PROGRAMS/musl_dynamic"
