package pathwalk

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestFollowedRouteEqualsSubstitutedPath(t *testing.T) {
	for _, target := range []string{"a", "a/", "a/.", "a/./", "a/b/.", "../a/."} {
		for _, rest := range []string{"", "/", "/.", "/c", "/c/", "/c/."} {
			assert.Equal(t, ParseRoute(target+rest), ParseRoute("link"+rest).follow(target), "link%s with the target %s", rest, target)
		}
	}
}
