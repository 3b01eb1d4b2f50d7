package deploy

import (
	"strings"
	"testing"

	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/cluster/pki"
)

// Hard links stand for a snapshot of the disk, whose restore leaves no trace in the files.
func TestRestoredAuthorityRefusesDeletedTokens(t *testing.T) {
	t.Parallel()
	store1 := startAuthority(t)
	store2 := store1.enroll(pki.RoleServer, "store2")
	tokens := map[string]string{}
	for _, name := range []string{"deleted", "revoked", "kept"} {
		tokens[name] = store1.run("token", "create", "--name", name)
	}
	backup := t.TempDir()
	runCommand(t, "cp", "-al", store1.directory+"/.", backup)
	for line := range strings.Lines(store1.run("token", "list")) {
		if strings.Contains(line, "deleted") {
			store1.run("token", "delete", strings.Fields(line)[0])
		}
	}
	store1.run("host", "revoke", "--unlisted", "--role", "client", "revoked")
	store1.createTree("projects")
	store1.addVolume("projects", store1) // an administrator's change keeps the deletions
	waitForEqualMaps := func() {
		waitUntil(t, func() error {
			if store1.readFile("server/map.toml") != store2.readFile("server/map.toml") {
				return control.ErrConflict
			}
			return nil
		})
	}
	waitForEqualMaps()

	store1.killServer()
	runCommand(t, "bash", "-c", `rm -r "$2"/* && cp -al "$1"/. "$2"`, "bash", backup, store1.directory)
	store1.startServer()
	waitForEqualMaps()
	for name, token := range tokens {
		h := newHost(t, name)
		if arguments := h.buildArguments(pki.RoleClient, "join", token); name == "kept" {
			h.run(arguments...)
		} else {
			h.requireFailure("was deleted", arguments...)
		}
	}
}

func TestAuthorityRefusesTheTokensOfAnArchive(t *testing.T) {
	t.Parallel()
	store1 := startAuthority(t)
	token, archive := store1.run("token", "create"), t.TempDir()+"/authority.tar"
	runCommand(t, "tar", "-cf", archive, "-C", store1.directory, "authority")
	store1.killServer()
	runCommand(t, "rm", "-r", store1.getPath("authority"))
	runCommand(t, "tar", "-xpf", archive, "-C", store1.directory)
	store1.startServer()
	h := newHost(t, "ws1")
	h.requireFailure("predates a restore", h.buildArguments(pki.RoleClient, "join", token)...)
	store1.enroll(pki.RoleClient, "ws1")
}
