package failover

import (
	"net/http"

	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/mirror/coordinator"
	"nelmark.example/nelfs/internal/mirror/replica"
	"nelmark.example/nelfs/internal/storage/record"
)

// Routes of the control API. Those that concern one volume take its name as input.
const (
	StatusRoute            = "GET /v1/mirrors"
	SwitchRoute            = "POST /v1/mirrors/switch"
	RetireRoute            = "POST /v1/mirrors/retire-standby"
	ForceRoute             = "POST /v1/mirrors/force"
	CompareRoute           = "POST /v1/mirrors/compare"
	RescanRoute            = "POST /v1/mirrors/rescan"
	SwapRoute              = "POST /v1/mirrors/swap"
	CancelReplacementRoute = "POST /v1/mirrors/cancel-replacement"
	ConfirmCloseRoute      = "POST /v1/mirrors/confirm-close"
	RecoverRoute           = "POST /v1/coordinator/recover"
)

// ServerStatus is the reply to StatusRoute.
type ServerStatus struct {
	Volumes     map[string]Status         `json:"volumes"`
	Coordinator *coordinator.MemberStatus `json:"coordinator,omitempty"` // nil unless the server is one
	// FormatVersion is that of the log which the server writes.
	FormatVersion int `json:"format_version,omitempty"`
	// CanReplaceReplicas is false in release 06d6d31, which ignores config.Route.Replacement.
	CanReplaceReplicas bool `json:"can_replace_replicas,omitempty"`
}

// Register adds the routes, and returns the function behind StatusRoute, which does no I/O.
func Register(routes *control.Server, m *Manager, c *coordinator.Coordinator) func() ServerStatus {
	getStatus := func() ServerStatus { return ServerStatus{m.GetStatus(), c.GetStatus(), record.FormatVersion, true} }
	for route, handler := range map[string]http.Handler{
		StatusRoute:            control.JSON(func(*http.Request, any) (ServerStatus, error) { return getStatus(), nil }),
		SwitchRoute:            control.JSON(func(r *http.Request, name string) (any, error) { return nil, m.Switch(r.Context(), name) }),
		RetireRoute:            control.JSON(func(r *http.Request, name string) (any, error) { return nil, m.RetireStandby(r.Context(), name) }),
		ForceRoute:             control.JSON(func(r *http.Request, name string) (any, error) { return nil, m.Force(r.Context(), name) }),
		CompareRoute:           control.JSON(func(r *http.Request, name string) (replica.Report, error) { return m.Compare(r.Context(), name) }),
		RescanRoute:            control.JSON(func(_ *http.Request, name string) (any, error) { return nil, m.Rescan(name) }),
		SwapRoute:              control.JSON(func(r *http.Request, name string) (any, error) { return nil, m.SwapStandby(r.Context(), name) }),
		CancelReplacementRoute: control.JSON(func(r *http.Request, name string) (any, error) { return nil, m.CancelReplacement(r.Context(), name) }),
		ConfirmCloseRoute:      control.JSON(func(_ *http.Request, name string) (any, error) { return nil, m.ConfirmClose(name) }),
		RecoverRoute:           control.JSON(func(*http.Request, any) (any, error) { return nil, c.ForceMembership() }),
	} {
		routes.Handle(route, handler, pki.RoleAdmin)
	}
	return getStatus
}
