package server

// CountConnections returns how many connections the named volume has.
func (s *Server) CountConnections(name string) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if served := s.volumes[name]; served != nil {
		return len(served.connections)
	}
	return 0
}
