// Command stops stops the world repeatedly while threads enter blocking system
// calls, and prints the longest stop in milliseconds.
package main

import (
	"runtime"
	"syscall"
	"time"

	_ "nelmark.example/nelfs/internal/sys/stoptimer"
)

func relayBytes(input, output int) {
	for buffer := make([]byte, 1); ; {
		_, _ = syscall.Read(input, buffer)
		_, _ = syscall.Write(output, buffer)
	}
}

func main() {
	const stopCount, pairCount = 300, 2
	runtime.GOMAXPROCS(2*pairCount + 1)
	for range pairCount {
		var requests, replies [2]int
		if syscall.Pipe(requests[:]) != nil || syscall.Pipe(replies[:]) != nil {
			panic("pipe failed")
		}
		go relayBytes(requests[0], replies[1])
		go relayBytes(replies[0], requests[1])
		_, _ = syscall.Write(requests[1], []byte{0})
	}
	var statistics runtime.MemStats
	var longest time.Duration
	for index := 0; index < stopCount && longest < 30*time.Second; index++ {
		start := time.Now()
		runtime.ReadMemStats(&statistics) // stops the world
		longest = max(longest, time.Since(start))
		for resumed := time.Now(); time.Since(resumed) < 2*time.Millisecond; { // a sleep would start a timer
		}
	}
	println(longest.Milliseconds())
}
