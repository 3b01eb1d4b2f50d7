package fusedev

import "github.com/hanwen/go-fuse/v2/fuse"

// RequestObserver is an optional interface of a file system. It is told of every
// request, before its handler and before its reply.
type RequestObserver interface {
	BeginRequest(header fuse.InHeader)
	EndRequest(header fuse.InHeader)
}
