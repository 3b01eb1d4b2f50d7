package config_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/cluster/config"
)

func TestPrecedenceOfExportRules(t *testing.T) {
	clusterMap, err := config.ParseClusterMap("map.toml", []byte(`
root_hosts = ["admin1", "admin2"]
servers.a.address = "a:1"
[host_groups]
moved = ["farm"]
expelled = []
[volumes.v]
path = "/v"
servers = ["a"]
[volumes.v.export]
rw = ["@artists", "lead"]
ro = ["@farm", "intern", "backup", "admin1"]
root = ["ingest", "backup"]
`))
	require.NoError(t, err)
	for _, testCase := range []struct {
		name     string
		groups   []string
		expected config.Rights
	}{
		{"other", []string{"vendors"}, config.Rights{Access: config.AccessNone}},
		{"both", []string{"farm", "artists"}, config.Rights{Access: config.AccessReadWrite}},
		{"intern", []string{"artists"}, config.Rights{Access: config.AccessReadOnly}},
		{"lead", []string{"farm"}, config.Rights{Access: config.AccessReadWrite}},
		{"moved", []string{"artists"}, config.Rights{Access: config.AccessReadOnly}},
		{"expelled", []string{"artists"}, config.Rights{Access: config.AccessNone}},
		{"ingest", nil, config.Rights{Access: config.AccessReadWrite, IsRoot: true}},
		{"backup", nil, config.Rights{Access: config.AccessReadOnly, IsRoot: true}},
		{"admin1", nil, config.Rights{Access: config.AccessReadOnly, IsRoot: true}},
		{"admin2", nil, config.Rights{Access: config.AccessNone}},
	} {
		require.Equal(t, testCase.expected, clusterMap.FindRights("v", config.Client{Name: testCase.name, Groups: testCase.groups}), testCase.name)
	}
}
