package conformance

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/dirpair"
)

func TestXattrs(t *testing.T) {
	dirpair.Run(t, checkXattrLifecycle, checkXattrSizes, checkXattrPermissions, checkWriteRemovesFileCapabilities)
}

func getXattr(t *testing.T, path, name string) string {
	t.Helper()
	buffer := make([]byte, 64<<10)
	size, err := unix.Getxattr(path, name, buffer)
	require.NoError(t, err)
	return string(buffer[:size])
}

func listXattrs(t *testing.T, path string) []string {
	t.Helper()
	size, err := unix.Listxattr(path, nil)
	require.NoError(t, err)
	buffer := make([]byte, size)
	require.NoError(t, getError(unix.Listxattr(path, buffer)))
	return strings.FieldsFunc(string(buffer), func(character rune) bool { return character == 0 })
}

func checkXattrLifecycle(t *testing.T, p pair) {
	writeFile(t, p.A+"/file", "", 0o644)
	for _, name := range []string{"file", "."} {
		a, b := p.Join(name)
		require.Equal(t, unix.ENODATA, getError(unix.Getxattr(b, "user.name", nil)))
		require.Equal(t, unix.ENODATA, unix.Setxattr(a, "user.name", nil, unix.XATTR_REPLACE))
		require.NoError(t, unix.Setxattr(a, "user.name", nil, unix.XATTR_CREATE))
		require.Empty(t, getXattr(t, b, "user.name"))
		require.Equal(t, unix.EEXIST, unix.Setxattr(b, "user.name", nil, unix.XATTR_CREATE))
		require.NoError(t, unix.Setxattr(a, "user.name", []byte("\x00\xff"), unix.XATTR_REPLACE))
		require.Equal(t, "\x00\xff", getXattr(t, b, "user.name"))
		require.Equal(t, []string{"user.name"}, listXattrs(t, b))
		require.NoError(t, unix.Removexattr(a, "user.name"))
		require.Equal(t, unix.ENODATA, unix.Removexattr(b, "user.name"))
		require.Empty(t, listXattrs(t, b))
		// An unsupported namespace must not make the kernel stop sending these calls.
		require.Equal(t, unix.EOPNOTSUPP, unix.Setxattr(b, "unknown.name", nil, 0))
		require.Equal(t, unix.EOPNOTSUPP, getError(unix.Getxattr(b, "unknown.name", nil)))
	}
}

func checkXattrSizes(t *testing.T, p pair) {
	name, value := "user."+strings.Repeat("n", 250), makeRandomData(3000)
	require.NoError(t, unix.Setxattr(p.A, name, []byte(value), 0))
	require.Equal(t, value, getXattr(t, p.B, name))
	size, err := unix.Getxattr(p.B, name, nil)
	require.NoError(t, err)
	require.Equal(t, len(value), size)
	require.Equal(t, unix.ERANGE, getError(unix.Getxattr(p.B, name, make([]byte, size-1))))
	require.Equal(t, unix.ERANGE, getError(unix.Listxattr(p.B, make([]byte, len(name)))))
	require.Equal(t, unix.ERANGE, unix.Setxattr(p.A, name+"n", nil, 0))
}

func checkXattrPermissions(t *testing.T, p pair) {
	a, b := p.Join("file")
	writeFile(t, a, "", 0o644)
	require.NoError(t, errors.Join(unix.Setxattr(a, "user.name", nil, 0), unix.Setxattr(a, "trusted.name", nil, 0),
		unix.Symlink("file", p.A+"/link"), unix.Lsetxattr(p.A+"/link", "trusted.link", nil, 0), unix.Chmod(p.A, 0o1777)))
	require.ElementsMatch(t, []string{"user.name", "trusted.name"}, listXattrs(t, b))
	require.NoError(t, getError(unix.Lgetxattr(p.B+"/link", "trusted.link", nil)))
	require.Equal(t, unix.EPERM, unix.Lsetxattr(p.B+"/link", "user.name", nil, 0))
	runAs(t, alice, func() {
		require.Equal(t, []string{"user.name"}, listXattrs(t, b))
		require.Equal(t, unix.ENODATA, getError(unix.Getxattr(b, "trusted.name", nil)))
		require.Equal(t, unix.EACCES, unix.Setxattr(b, "user.name", nil, 0))
		require.Equal(t, unix.EACCES, unix.Removexattr(b, "user.name"))
		require.Equal(t, unix.EPERM, unix.Setxattr(p.B, "user.name", nil, 0))
	})
}

func checkWriteRemovesFileCapabilities(t *testing.T, p pair) {
	a, b := openBoth(t, p, "")
	netRaw := []byte{1, 0, 0, 2, 0, 0x20, 19: 0} // Revision 2, effective, CAP_NET_RAW.
	require.NoError(t, unix.Fsetxattr(a, "security.capability", netRaw, 0))
	require.Equal(t, string(netRaw), getXattr(t, p.B+"/file", "security.capability"))
	write(t, b, "data")
	require.Empty(t, listXattrs(t, p.A+"/file"))
}
