# Without shared mappings the write-ahead log fails, unless one connection keeps the database locked.
statements='PRAGMA journal_mode = WAL; CREATE TABLE item (value); INSERT INTO item VALUES (1); SELECT * FROM item'
sqlite3 shared.db "$statements" &>"$SCRATCH/output" || echo refused
grep -q 'disk I/O error' "$SCRATCH/output"
sqlite3 exclusive.db "PRAGMA locking_mode = EXCLUSIVE; $statements"
