package server

import "nelmark.example/nelfs/internal/storage/volume"

// ListVolumes returns the volumes whose calls the server answers now.
func (s *Server) ListVolumes() map[string]*volume.Volume {
	s.mu.Lock()
	defer s.mu.Unlock()
	volumes := map[string]*volume.Volume{}
	for name, served := range s.volumes {
		if served.Volume != nil && served.Err() == nil {
			volumes[name] = served.Volume
		}
	}
	return volumes
}
