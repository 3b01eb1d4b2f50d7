package deploy

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/dev/loopimage"
)

// workstation is a host with a running mount. Only child processes use that mount:
// a file that this process kept open there would delay the exec of each child.
type workstation struct {
	*host
	mount *exec.Cmd
}

// startWorkstation enrolls a root host in the cluster that h administers, and mounts source there.
func (h *host) startWorkstation(name, source string) *workstation {
	enrolled := h.enroll(pki.RoleClient, name)
	h.run("host", "grant-root", name)
	return enrolled.startMount(source)
}

// startMount mounts source on h, an enrolled client.
func (h *host) startMount(source string) *workstation {
	w := &workstation{host: h}
	log, err := os.Create(w.getPath("log"))
	require.NoError(h.t, err)
	defer log.Close()
	w.mount = w.newCommand("mount", "--source", source)
	w.mount.Stderr = log
	require.NoError(h.t, w.mount.Start())
	h.t.Cleanup(func() {
		_, _ = w.mount.Process.Signal(os.Interrupt), w.mount.Wait()
		require.NoError(h.t, loopimage.DetachMounts(w.getPath("mnt")))
		require.NotContains(h.t, w.readFile("log"), "DATA RACE")
	})
	w.waitForLog("msg=ready")
	return w
}

func (h *host) waitForLog(expected string) {
	h.t.Helper()
	waitUntil(h.t, func() error {
		if log := h.readFile("log"); !strings.Contains(log, expected) {
			return fmt.Errorf("the log of %s lacks %q:\n%s", h.Name, expected, log)
		}
		return nil
	})
}

// newScript returns a shell script that has the host's directory in $HOST, and its mountpoint in $MOUNT.
func (w *workstation) newScript(ctx context.Context, script string) *exec.Cmd {
	command := exec.CommandContext(ctx, "bash", "-ec", script)
	command.Env = append(os.Environ(), "LC_ALL=C", "HOST="+w.directory, "MOUNT="+w.getPath("mnt"))
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

func (w *workstation) tryScript(script string) (string, error) {
	output, err := w.newScript(w.t.Context(), script).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s# %s: %w\n%s", w.Name, script, err, output)
	}
	return strings.TrimSpace(string(output)), err
}

// waitForScript repeats script until it succeeds, and returns its output.
func (w *workstation) waitForScript(script string) (output string) {
	w.t.Helper()
	waitUntil(w.t, func() (err error) {
		output, err = w.tryScript(script)
		return err
	})
	return output
}

// startScript runs first. The result runs second in the same shell, and returns all output.
func (w *workstation) startScript(first, second string) (finish func() string) {
	command := w.newScript(w.t.Context(), "exec 2>&1; "+first+`; touch $HOST/started; read -r; `+second)
	var output strings.Builder
	command.Stdout = &output
	input, err := command.StdinPipe()
	require.NoError(w.t, err)
	require.NoError(w.t, command.Start())
	w.waitForScript("rm $HOST/started")
	return func() string {
		_, err := input.Write([]byte("\n"))
		require.NoError(w.t, err)
		require.NoError(w.t, command.Wait(), &output)
		return strings.TrimSpace(output.String())
	}
}
