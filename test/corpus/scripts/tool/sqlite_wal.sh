# A write-ahead log, whose index is shared writable memory.
set -e
sqlite3 inventory.db 'pragma journal_mode=wal; create table port as select random()'
sqlite3 inventory.db 'select * from port'
