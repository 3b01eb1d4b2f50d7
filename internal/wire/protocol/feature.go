package protocol

// Features are additions to protocol version 2, which a connection uses only if both sides have them.
// The client's are the Mode of its OpReassert with FlagComplete, and the server's are the Count of
// the reply. Release 06d6d31 ignores that Mode and leaves that Count zero.
type Features uint32

// The features.
const (
	// FeatureCaches: the client takes Reply.Caches, and the server takes Request.CanceledCalls.
	FeatureCaches Features = 1 << iota
	// FeatureReleases: the server releases the Holds of any request except an OpReassert, when it reads the request.
	// The tags of such requests must increase.
	FeatureReleases
	// FeatureTiming: the server and its caches answer Request.IsTimed with Reply.Timing.
	FeatureTiming
)
