package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommentedKeysOfAStoredMapAreRead(t *testing.T) {
	for _, prefix := range []string{"", "#+ "} {
		text := "version = 1\n" + prefix + "revoked_users = ['7', '8:9']\n" + prefix + "deleted_tokens = ['token']\n[servers.a]\naddress = 'a.invalid:7440'\n"
		clusterMap, err := ParseClusterMap("map", []byte(text))
		require.NoError(t, err)
		require.Equal(t, []Revocation{{UID: 7}, {UID: 8, GID: 9, IsMembership: true}}, clusterMap.RevokedUsers)
		require.Equal(t, []string{"token"}, clusterMap.DeletedTokens)
	}
}
