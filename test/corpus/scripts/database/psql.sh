# services: postgres
# psql, behind Debian's Perl wrapper.
psql -X "$POSTGRES_URL" -c 'select now(), random()'
