package control

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"nelmark.example/nelfs/internal/config"
	"nelmark.example/nelfs/internal/pki"
)

// RouteChangeMap takes a config.ClusterMap with the Version that it was derived
// from, and returns the text of the next signed map. Only the authority serves it.
const RouteChangeMap = "POST /v1/map"

// maxChangeAttempts lets that many administrators change the map at the same time.
const maxChangeAttempts = 100

// LoadAdmin returns the follower of the administrator file at path.
func LoadAdmin(path string, logger *slog.Logger) (*Follower, error) {
	settings, err := config.LoadAdmin(path)
	if err != nil {
		return nil, err
	}
	credentials, err := pki.LoadCredentials(settings.Source, settings.TLS, pki.RoleAdmin)
	if err != nil {
		return nil, err
	}
	return NewFollower(settings.ClusterMapFile, credentials, logger)
}

// PreviewChange returns the result of edit on a copy of the current map.
func (f *Follower) PreviewChange(edit func(*config.ClusterMap) error) (config.ClusterMap, error) {
	clusterMap := f.GetMap().Clone()
	if err := edit(&clusterMap); err != nil {
		return clusterMap, err
	}
	return clusterMap, CheckMap(clusterMap)
}

// ChangeMap has the authority sign the result of edit, and publishes it. edit
// runs again if somebody else changes the map first.
func (f *Follower) ChangeMap(ctx context.Context, edit func(*config.ClusterMap) error) error {
	for attempt := 1; ; attempt++ {
		clusterMap, err := f.PreviewChange(edit)
		if err != nil {
			return err
		}
		if err := f.RequestChange(ctx, RouteChangeMap, clusterMap); !errors.Is(err, ErrConflict) {
			return err
		}
		f.CatchUp(ctx) // This also updates an authority that is behind.
		if attempt == maxChangeAttempts {
			return fmt.Errorf("%w, %d times; repeat the command", ErrConflict, attempt)
		}
	}
}

// RequestChange calls a route of the authority that returns a signed map, and publishes that.
func (f *Follower) RequestChange(ctx context.Context, route string, input any) error {
	var text []byte
	if err := f.NewClient().CallAuthority(ctx, route, input, &text); err != nil {
		return err
	}
	if err := f.Install(text); err != nil {
		return err
	}
	return f.Publish(ctx)
}
