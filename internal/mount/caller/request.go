package caller

import "nelmark.example/nelfs/internal/mount/annotation"

// currentRequest is the FUSE request in which a thread is blocked.
type currentRequest struct {
	annotation.Request
	isActive            bool
	isRead, isAnnotated bool
	hasCurrentCache     bool                   // Thread.cache has been checked since BeginRequest
	annotation          *annotation.Annotation // reused by later requests
}

// BeginRequest makes the thread's methods use the annotation of request until EndRequest.
// It returns false if request was also the previous one.
func (t *Thread) BeginRequest(request annotation.Request) (isNew bool) {
	current := &t.request
	isNew = current.Request != request || request.ID == 0
	current.Request, current.isActive, current.isRead = request, true, current.isRead && !isNew
	current.hasCurrentCache = false
	return isNew
}

// EndRequest precedes the reply.
func (t *Thread) EndRequest() { t.request.isActive = false }

// GetAnnotation returns that of the thread's request, or nil. It makes one system call for each request.
func (t *Thread) GetAnnotation() *annotation.Annotation {
	current := &t.request
	if !current.isActive {
		return nil
	}
	if !current.isRead {
		if current.annotation == nil {
			current.annotation = new(annotation.Annotation)
		}
		current.isRead, current.isAnnotated = true, current.annotation.Read(current.Request)
	}
	if !current.isAnnotated {
		return nil
	}
	return current.annotation
}
