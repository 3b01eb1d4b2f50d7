# run_transfers JOURNAL_MODE: four connections on two mounts move money between
# accounts. A lost update, a stale page or a torn read changes a total.
run_transfers() {
	sqlite3 bank.db "PRAGMA journal_mode = $1;
		CREATE TABLE account (id INTEGER PRIMARY KEY, balance INTEGER);
		CREATE TABLE transfer (worker INTEGER, number INTEGER, padding BLOB, PRIMARY KEY (worker, number));
		INSERT INTO account VALUES (0, 0), (1, 0);"
	run_workers 4 insert_transfers
	assert_equal 'ok 100 100' "$(sqlite3 "$B/bank.db" 'PRAGMA integrity_check;
		SELECT count(*) FROM transfer; SELECT balance FROM account WHERE id = 1;' | xargs)"
	ls -A
}

insert_transfers() {
	local number
	for number in $(seq 25); do
		echo "BEGIN IMMEDIATE;
			UPDATE account SET balance = balance + 2 * id - 1;
			INSERT INTO transfer VALUES ($1, $number, randomblob(3000));
			COMMIT;
			SELECT 'inconsistent read' FROM account WHERE id = 1 AND balance != (SELECT count(*) FROM transfer);"
	done | sqlite3 -bail -cmd '.timeout 300000' bank.db
}
