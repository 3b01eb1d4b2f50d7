package workstation_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestUnmountEndsEverythingOrNothing(t *testing.T) {
	f := newFixture(t)
	f.mount("nelfs:/")
	f.writeFile(f.mountpoint+"/vol0/file", "content")
	require.Equal(t, "content", f.readFile(f.other+"/file"))
	require.ErrorIs(t, os.Mkdir(f.mountpoint+"/new", 0o755), unix.EROFS)
	session, err := unix.Getsid(f.getProcess())
	require.NoError(t, err)
	require.Equal(t, f.getProcess(), session)

	for _, volume := range []string{"vol0", "vol1"} {
		busy := f.open(f.mountpoint+"/"+volume, unix.O_RDONLY)
		f.requireFailure(32, volume+" is busy", "umount", f.mountpoint)
		require.Equal(t, []string{"mnt", "mnt/vol0", "mnt/vol1"}, f.listMounts())
		require.NoError(t, busy.Close())
	}
	f.upgrade()
	listClients := func() string { return f.run(f.binary, "clients", "--config", f.cluster.GetAdminPath()) }
	require.Contains(t, listClients(), f.mountpoint)
	require.Empty(t, f.run("umount", f.mountpoint))
	require.Empty(t, f.listMounts())
	f.waitForExit()
	require.NotContains(t, listClients(), f.mountpoint)
	require.NotContains(t, f.readFile("/run/mount/utab"), f.mountpoint)
}

// The old process is still ending when the next one mounts.
func TestMountRightAfterUnmount(t *testing.T) {
	f := newFixture(t)
	f.writeFile(f.other+"/file", "content")
	for range 2 {
		for source, file := range map[string]string{"nelfs:/": "/vol0/file", "nelfs:/vol0": "/file"} {
			f.mount(source)
			f.run("umount", "--recursive", f.mountpoint)
			f.mount(source)
			f.getProcess()
			require.Equal(t, "content", f.readFile(f.mountpoint+file))
			f.run("umount", f.mountpoint)
		}
	}
	f.waitForExit()
}

func TestNewMountKeepsTheRootThatAnEndingProcessLeft(t *testing.T) {
	f := newFixture(t)
	f.mount("nelfs:/")
	old := f.getProcess()
	f.run("umount", f.mountpoint+"/vol0", f.mountpoint+"/vol1")
	f.mount("nelfs:/")
	_ = unix.Kill(old, unix.SIGTERM) // only shortens its wait
	require.NotEqual(t, old, f.getProcess())
	require.Equal(t, []string{"mnt", "mnt/vol0", "mnt/vol1"}, f.listMounts())
}

func TestFstab(t *testing.T) {
	f := newFixture(t)
	f.writeFile(f.other+"/shows/a b/script", "#!/bin/sh\n")
	f.writeFile(f.other+"/sibling", "")
	readOnly, part, fstab := f.directory+"/read-only", f.directory+"/part", f.directory+"/fstab"
	f.run("mkdir", readOnly, part)
	f.writeFile(fstab, fmt.Sprintf(`nelfs:/ %s nelfs defaults,_netdev,nofail,x-systemd.mount-timeout=30,%[4]s 0 0
nelfs:/vol0 %[2]s nelfs ro,noexec,noatime,%[4]s 0 0
nelfs:/vol0/shows/a\040b/ %[3]s nelfs %[4]s 0 0
`, f.mountpoint, readOnly, part, f.options))
	for range 2 {
		require.Empty(t, f.run("mount", "--all", "--fstab", fstab))
		require.Equal(t, []string{"mnt", "mnt/vol0", "mnt/vol1", "part", "read-only"}, f.listMounts())
	}
	require.Equal(t, 3, strings.Count(f.run(f.binary, "upgrade", f.mountpoint, readOnly, part), "took over"))

	for _, path := range []string{f.mountpoint, f.mountpoint + "/vol1"} { // as systemd reads them
		require.Contains(t, f.run("findmnt", "--mtab", "--output", "OPTIONS", path), "_netdev")
	}

	require.FileExists(t, readOnly+"/sibling")
	require.ErrorIs(t, os.WriteFile(readOnly+"/sibling", nil, 0o644), unix.EROFS)
	require.ErrorIs(t, unix.Access(readOnly+"/shows/a b/script", unix.X_OK), unix.EACCES)

	f.run(part + "/script")
	require.NoFileExists(t, part+"/../sibling")
	f.writeFile(part+"/directory/new", "content")
	require.NoError(t, os.Rename(part+"/directory/new", part+"/renamed"))
	require.NoError(t, os.Link(part+"/renamed", part+"/linked"))
	require.Equal(t, "directory\nlinked\nrenamed\nscript\n", f.run("ls", f.other+"/shows/a b"))
	require.NoError(t, os.Rename(f.other+"/shows", f.other+"/moved"))
	f.run(f.binary, "upgrade", part)
	require.Equal(t, "directory\nlinked\nrenamed\nscript\n", f.run("ls", part))

	f.run("mount", "--fstab", fstab, "-o", "remount,ro", f.mountpoint)
	require.ErrorIs(t, os.Mkdir(f.mountpoint+"/vol1/new", 0o755), unix.EROFS)
	f.run("mount", "--fstab", fstab, "-o", "remount,rw", readOnly)
	f.writeFile(readOnly+"/sibling", "")

	f.run("umount", f.mountpoint, readOnly, part)
	f.waitForExit()
}

func TestRefusalsNameCauseAndRemedy(t *testing.T) {
	f := newFixture(t)
	f.writeFile(f.other+"/file", "")
	for _, c := range []struct{ source, option, expected string }{
		{"server:/vol0", "rw", `expected "nelfs:/"`},
		{"nelfs:/vol", "rw", `no volume is at "/vol"; correct the source to one within ["/vol0" "/vol1"]`},
		{"nelfs:/.snapshots/vol0/absent", "rw", `no snapshot is at "/.snapshots/vol0/absent"`},
		{"nelfs:/", "timeo=600", `unknown option "timeo=600"; use hard, soft, ro`},
		{"nelfs:/", "config=/absent.toml", "nelfs join"},
		{"nelfs:/", "log=/absent/log", "-o log=FILE"},
	} {
		f.requireFailure(32, c.expected, "mount", "-t", "nelfs", "-o", f.options+","+c.option, c.source, f.mountpoint)
		require.Empty(t, f.listMounts())
	}
	f.requireFailure(32, "must be an existing directory", "mount", "-t", "nelfs", "-o", f.options, "nelfs:/", f.directory+"/absent")

	// The automounter passes these flags, and often the options of NFS.
	f.run("mount", "-s", "-n", "-t", "nelfs", "-o", f.options+",hard,intr", "nelfs:/", f.mountpoint)
	f.requireFailure(32, "already mounted by a running process", "mount", "-t", "nelfs", "-o", f.options, "nelfs:/", f.mountpoint)
	require.FileExists(t, f.mountpoint+"/vol0/file")
}

// A mount waits only briefly for the server's answer, so either refusal is right.
func TestUnusableSubdirectoryIsRefused(t *testing.T) {
	f := newFixture(t)
	f.writeFile(f.other+"/file", "")
	require.NoError(t, os.Symlink(".", f.other+"/link"))
	for name, expected := range map[string]unix.Errno{"absent": unix.ENOENT, "file": unix.ENOTDIR, "link": unix.ENOTDIR} {
		output, err := tryRun("mount", "-t", "nelfs", "-o", f.options, "nelfs:/vol0/"+name, f.mountpoint)
		message := fmt.Sprintf("%v; it must be a directory", expected)
		if err != nil {
			require.Contains(t, output, message)
			continue
		}
		require.ErrorIs(t, unix.Stat(f.mountpoint+"/file", new(unix.Stat_t)), expected)
		f.waitUntil("the refusal is logged", func() bool { return strings.Contains(f.readLog(), message) })
		f.run("umount", f.mountpoint)
	}
}

func TestSubdirectoryAppearsAndGoesAfterItsMount(t *testing.T) {
	f := newFixture(t)
	f.cluster.StopNode("server0")
	f.mount("nelfs:/vol0/late")
	f.cluster.StartNode("server0")
	var status unix.Stat_t
	require.NoError(t, unix.Stat(f.mountpoint, &status))
	_, err := os.ReadDir(f.mountpoint)
	require.ErrorIs(t, err, unix.ENOTDIR)
	require.NoError(t, os.Mkdir(f.other+"/late", 0o755))
	require.NoError(t, unix.Access(f.mountpoint, unix.X_OK))
	require.NoError(t, os.Remove(f.other+"/late"))
	require.NoError(t, unix.Stat(f.mountpoint, &status))
	require.Zero(t, status.Nlink)
	require.ErrorIs(t, os.Mkdir(f.mountpoint+"/new", 0o755), unix.ENOENT)
}

func TestMountBeforeServers(t *testing.T) {
	f := newFixture(t)
	f.writeFile(f.other+"/directory/file", "content")
	f.cluster.StopNode("server0")
	f.cluster.StopNode("server1")
	part := f.directory + "/part"
	f.run("mkdir", part)
	f.mount("nelfs:/")
	f.run("mount", "-t", "nelfs", "-o", f.options, "nelfs:/vol0/directory", part)
	f.run(f.binary, "upgrade", f.mountpoint, part)
	f.cluster.StartNode("server0")
	require.Equal(t, "content", f.readFile(f.mountpoint+"/vol0/directory/file"))
	require.Equal(t, "content", f.readFile(part+"/file"))
	f.run("umount", f.mountpoint, part) // server1 is still down
	f.waitForExit()
}

func TestLazilyUnmountedFilesWorkBesideANewMount(t *testing.T) {
	f := newFixture(t)
	f.mount("nelfs:/")
	old := f.lockFile(f.mountpoint+"/vol0", "old")
	f.run("umount", "--lazy", f.mountpoint)
	f.mount("nelfs:/")
	f.lockFile(f.mountpoint+"/vol0", "new")
	require.Equal(t, 2, strings.Count(f.run(f.binary, "upgrade", f.mountpoint), "took over"))
	_, err := old.WriteString("content")
	require.NoError(t, err)
	require.True(t, f.isLocked("old"))
	require.NoError(t, old.Close())
	f.getProcess()
	require.True(t, f.isLocked("new"))
	require.Equal(t, "content", f.readFile(f.mountpoint+"/vol0/old"))
}

func TestMountReplacesAKilledOneAndEndsItsSession(t *testing.T) {
	f := newFixture(t)
	for source, volume := range map[string]string{"nelfs:/": f.mountpoint + "/vol0", "nelfs:/vol0": f.mountpoint} {
		f.mount(source)
		f.upgrade()
		file, pid := f.lockFile(volume, "file"), f.getProcess()
		pidfd, err := unix.PidfdOpen(pid, 0)
		require.NoError(t, err)
		require.NoError(t, unix.Kill(pid, unix.SIGKILL))
		f.waitUntil("the process is dead", func() bool {
			count, _ := unix.Poll([]unix.PollFd{{Fd: int32(pidfd), Events: unix.POLLIN}}, 0)
			return count == 1
		})
		unix.Close(pidfd)
		// A call that precedes the watchdog's abort waits for it.
		require.Contains(t, []error{unix.ENOTCONN, unix.ECONNABORTED}, unix.Statfs(volume, new(unix.Statfs_t)))
		require.ErrorIs(t, file.Close(), unix.ENOTCONN)
		require.True(t, f.isLocked("file"))
		f.mount(source)
		require.FileExists(t, volume+"/file")
		require.False(t, f.isLocked("file"))
		f.run("umount", f.mountpoint)
		f.waitForExit()
		require.Empty(t, f.listMounts())
	}
}

func TestFailedRemountChangesNoVolume(t *testing.T) {
	f := newFixture(t)
	f.mount("nelfs:/")
	for _, busy := range []string{"vol0", "vol1"} {
		writer := f.open(f.mountpoint+"/"+busy+"/open", unix.O_WRONLY|unix.O_CREAT)
		output, err := tryRun("mount", "-t", "nelfs", "-o", "remount,ro", "nelfs:/", f.mountpoint)
		require.Error(t, err)
		require.Contains(t, output, "busy")
		require.NoError(t, writer.Close())
		f.run("touch", f.mountpoint+"/vol0/new", f.mountpoint+"/vol1/new")
	}
}
