# tail follows a log that the other mount appends to, truncates and rotates.
expect_lines() {
	local expected line
	for expected in "$@"; do
		read -r -t 60 -u 3 line
		assert_equal "$expected" "$line"
	done
	echo "followed up to $line"
}

for option in -f -F; do
	echo first >log
	exec 3< <(exec tail $option -n +1 --sleep-interval=0.05 --max-unchanged-stats=1 "$B/log" 2>/dev/null)
	tail_pid=$!
	expect_lines first
	for index in $(seq 100); do echo "line$index" >>log; done
	expect_lines line{1..100}
	echo truncated >log
	expect_lines truncated
	mv log log.1
	if [[ $option == -f ]]; then echo rotated >>log.1; else echo rotated >log; fi
	expect_lines rotated
	kill $tail_pid
done
