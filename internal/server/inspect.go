package server

import (
	"maps"
	"slices"

	"nelmark.example/nelfs/internal/volume"
)

// VolumeState is what administrators see of one of the server's volumes.
type VolumeState struct {
	Name   string
	Volume *volume.Volume // nil unless this server answers its calls
	Err    error          // why it is not served
}

// ListVolumes returns the volumes in the order of their names.
func (s *Server) ListVolumes() (states []VolumeState) {
	for _, name := range slices.Sorted(maps.Keys(s.volumes)) {
		served := s.volumes[name]
		state := VolumeState{Name: name, Err: served.openErr}
		if state.Err == nil {
			state.Err = served.Err()
		}
		if state.Err == nil {
			state.Volume = served.Volume
		}
		states = append(states, state)
	}
	return states
}
