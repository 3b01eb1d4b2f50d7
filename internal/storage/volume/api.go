package volume

import (
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/mirroring"
)

// The types in the signatures of Volume and Standby, so that their callers import only this package.
type (
	Call       = fscall.Call
	Connection = fscall.Connection
	Detacher   = fscall.Detacher
	User       = fscall.User

	ChangeTracker = mirroring.ChangeTracker
	Mirror        = mirroring.Mirror
	Payload       = mirroring.Payload
)

// NewCall returns a Call with an empty Request.
func NewCall() *Call { return fscall.NewCall() }
