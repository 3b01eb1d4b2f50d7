package trace

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/mount/profile"
	"nelmark.example/nelfs/internal/sys/localsocket"
	"nelmark.example/nelfs/internal/sys/mounttable"
	"nelmark.example/nelfs/internal/wire/metrics"
)

// sourcePrefix is fusefs.SourcePrefix. That package's tests import this one.
const sourcePrefix = "nelfs:"

// serveProfile records the peer's descendants from the response's header until the peer ends its half of the connection.
func serveProfile(response http.ResponseWriter, request *http.Request, monitor *client.Monitor) {
	viewer := getPeer(request)
	if err := viewer.checkViewer(); err != nil {
		http.Error(response, err.Error(), http.StatusForbidden)
		return
	}
	job := profile.Start(uint32(viewer.Peer.Pid), func(uid uint32) bool { return viewer.isAdministrator || uid == viewer.Peer.Uid })
	stopWatch := monitor.Watch(func(source *client.Client, call metrics.Call) {
		if job.IsRecording(call.Request.GetWaitingThread()) {
			job.AddCall(describeOp(&call.Request), source.FindPath(&call.Request.Target), call)
		}
	})
	if http.NewResponseController(response).Flush() == nil {
		<-request.Context().Done()
	}
	stopWatch()
	_ = json.NewEncoder(response).Encode(job.Stop()) // the peer has gone
}

// StartProfile has each mount in this mount namespace record the descendants of this process. stop returns
// the sum of their reports. Both return what could be recorded, with an error that names the mounts that are missing.
func StartProfile() (stop func() (profile.Report, error), _ error) {
	mountpoints, errs := listMountpoints()
	var finishers []func() (profile.Report, error)
	for _, mountpoint := range mountpoints {
		connections, err := localsocket.ConnectToRoot(localsocket.GetPrefix(socketService, mountpoint))
		errs = errors.Join(errs, err)
		for _, connection := range connections { // a bind mount has none
			finish, err := startMountProfile(mountpoint, connection)
			if errs = errors.Join(errs, err); finish != nil {
				finishers = append(finishers, finish)
			} else {
				_ = connection.Close()
			}
		}
	}
	if len(finishers) == 0 && errs == nil {
		errs = fmt.Errorf("%w is in this process's namespaces; run the profile on the host, outside any container", ErrNoMount)
	}
	return func() (_ profile.Report, errs error) {
		var reports []profile.Report
		for _, finish := range finishers {
			report, err := finish()
			reports, errs = append(reports, report), errors.Join(errs, err)
		}
		return profile.Merge(reports), errs
	}, errs
}

// listMountpoints returns the paths of the mounts of nelfs, without the volumes in a mount of several.
func listMountpoints() (paths []string, _ error) {
	table, err := mounttable.Read()
	for _, mount := range table {
		isInTmpfs := func(parent mounttable.Mount) bool {
			return parent.ID == mount.ParentID && parent.Type == "tmpfs" && strings.HasPrefix(parent.Source, sourcePrefix) && strings.HasPrefix(mount.Source, parent.Source)
		}
		if strings.HasPrefix(mount.Source, sourcePrefix) && !slices.ContainsFunc(table, isInTmpfs) && !slices.Contains(paths, mount.Path) {
			paths = append(paths, mount.Path)
		}
	}
	return paths, err
}

// startMountProfile returns nil and no error for a process with that mountpoint in another namespace.
func startMountProfile(mountpoint string, connection localsocket.Connection) (finish func() (profile.Report, error), _ error) {
	_ = connection.SetDeadline(time.Now().Add(requestTimeout)) // the connection is open
	_, err := fmt.Fprint(connection, "GET /profile HTTP/1.1\r\nHost: mount\r\n\r\n")
	var response *http.Response
	if err == nil {
		response, err = http.ReadResponse(bufio.NewReader(connection), nil) //nolint:bodyclose // Closing the connection does.
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("the mount process of %q does not answer: %w; it is stopped, or this user has %d connections to it already", mountpoint, err, maxConnectionsPerUser)
	case response.StatusCode == http.StatusForbidden:
		return nil, nil
	case response.StatusCode != http.StatusOK:
		return nil, fmt.Errorf("the mount process of %q cannot profile; run `nelfs upgrade`", mountpoint)
	}
	return func() (report profile.Report, _ error) {
		defer connection.Close()
		err := errors.Join(connection.SetDeadline(time.Now().Add(requestTimeout)), connection.Conn.(*net.UnixConn).CloseWrite())
		if err == nil {
			err = json.NewDecoder(response.Body).Decode(&report)
		}
		if err != nil {
			return profile.Report{}, fmt.Errorf("the mount process of %q has ended or was upgraded: %w", mountpoint, err)
		}
		return report, nil
	}, nil
}
