package failover

import "nelmark.example/nelfs/internal/config"

// NewSurvey returns a Survey to which the caller adds the answers that it has got by itself.
func NewSurvey(clusterMap config.ClusterMap) Survey {
	return Survey{clusterMap, map[string]ServerStatus{}, map[string]error{}}
}
