package client

import "nelmark.example/nelfs/internal/wire/protocol"

func (c *Client) getFeatures() protocol.Features {
	if c.options.Caches == nil {
		return protocol.FeatureReleases | protocol.FeatureTiming
	}
	return protocol.FeatureReleases | protocol.FeatureTiming | protocol.FeatureCaches
}

// enableFeatures waits for the reply to the last reassertion, and uses what both sides support from then on.
func (c *Client) enableFeatures(main *connection, reassertion *call) {
	<-reassertion.done
	c.mu.Lock()
	defer c.mu.Unlock()
	if reassertion.err != nil || c.connection != main {
		return
	}
	if main.features = c.getFeatures() & protocol.Features(reassertion.reply.Count); main.features&protocol.FeatureCaches != 0 {
		c.startRoutingLocked(main)
	}
}
