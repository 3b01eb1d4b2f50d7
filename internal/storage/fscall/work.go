package fscall

import (
	"nelmark.example/nelfs/internal/storage/progress"
	"nelmark.example/nelfs/internal/wire/metrics"
)

// BeginWork counts the call as running until EndWork.
func (c *Call) BeginWork(tracker *progress.Tracker) {
	c.tracker = tracker
	c.ResumeWork()
}

// ResumeWork counts the call as running again after a wait for another client.
func (c *Call) ResumeWork() {
	if c.generation == nil && c.tracker != nil {
		c.generation = c.tracker.AddCall()
		if c.timer != nil {
			c.timer.workTime -= metrics.ReadClock()
		}
	}
}

// AcquireResumeToken takes one of tokens, which bound the calls that run again at once after a shared wait. The caller
// holds no name or inode lock. EndWork releases the token.
func (c *Call) AcquireResumeToken(tokens chan struct{}) {
	if c.resumeTokens == nil {
		tokens <- struct{}{}
		c.resumeTokens = tokens
	}
}

// EndWork stops counting the call as running. BeforeClientWait must call it,
// since a volume whose oldest call waits for a client is not hung.
func (c *Call) EndWork() {
	if c.resumeTokens != nil {
		<-c.resumeTokens
		c.resumeTokens = nil
	}
	if c.generation != nil {
		c.generation.RemoveCall()
		c.generation = nil
		if c.timer != nil {
			c.timer.workTime += metrics.ReadClock()
		}
	}
}
