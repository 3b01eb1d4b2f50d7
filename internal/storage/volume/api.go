package volume

import "nelmark.example/nelfs/internal/storage/fscall"

// The types in the signatures of Volume and Standby, so that their callers import only this package.
type (
	Call       = fscall.Call
	Connection = fscall.Connection
	Detacher   = fscall.Detacher
	User       = fscall.User
)

// NewCall returns a Call with an empty Request.
func NewCall() *Call { return fscall.NewCall() }
