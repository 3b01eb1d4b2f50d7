package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryReproductionHasAHeader(t *testing.T) {
	scripts, err := readScripts("../reproductions")
	require.NoError(t, err)
	require.NotEmpty(t, scripts)
	for _, s := range scripts {
		require.FileExists(t, "../../journal/bugs/"+s.bugID+".md", "the header of %s", s.path)
	}
}

func TestScriptsAreJudgedByTheirHeaders(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.MkdirAll(scriptDirectory, 0o755))
	writeScript := func(name, header, body string) {
		require.NoError(t, os.WriteFile(filepath.Join(scriptDirectory, name), []byte("#!/bin/bash\n# reproduction: "+header+"\n"+body), 0o644))
	}
	const fixedBug, openBug = "bug=a-1 set=quick expected=pass", "bug=a-2 set=quick expected=lost count=[1-9]"
	writeScript("fixed.sh", fixedBug, `[ "$1" = /given/nelfs ] && [ "$(nproc)" -le 4 ]`)
	writeScript("regressed.sh", fixedBug, "echo pass; exit 1")
	writeScript("shown.sh", openBug, "echo lost count=3; exit 1")
	writeScript("not-shown.sh", openBug, "echo lost count=0")
	writeScript("other-symptom.sh", openBug, "echo lost count=3; echo EIO; exit 1")
	writeScript("other-status.sh", openBug, "echo lost count=3; exit 2")
	writeScript("traceback.sh", openBug, "echo 'Traceback (most recent call last):'; echo lost count=3; exit 1")
	writeScript("long.sh", "bug=a-3 set=long expected=pass", "exit 1")
	writeScript("guest.sh", "bug=a-4 set=6.12 expected=pass", "exit 1")

	output, err := runRunner(t.Context(), t, "-binary", "/given/nelfs", "-scripts", "quick")
	require.Error(t, err)
	require.Equal(t, []string{"fixed.sh"}, findNames(output, `ok +\S+ (\S+)`))
	require.Equal(t, []string{"shown.sh"}, findNames(output, `xfail \S+ (\S+)`))
	require.Equal(t, []string{"not-shown.sh"}, findNames(output, `xpass \S+ (\S+)`))
	require.Equal(t, []string{"other-status.sh", "other-symptom.sh", "regressed.sh", "traceback.sh"}, findNames(output, `--- FAIL: (\S+)`))

	scripts, err := readScripts(scriptDirectory)
	require.NoError(t, err)
	selected, err := selectScripts(scripts, []string{"long", "a-1", "shown.sh"})
	require.NoError(t, err)
	require.Len(t, selected, 5)
	require.Subset(t, selected[1].getArguments("nelfs"), []string{"scripts/with-kernel", "6.12"})
	_, err = selectScripts(scripts, []string{"a-5"})
	require.ErrorContains(t, err, `no set, bug or script named "a-5"`)

	writeScript("malformed.sh", "bug=a-1 set=fast expected=pass", "")
	_, err = readScripts(scriptDirectory)
	require.ErrorContains(t, err, "malformed.sh lacks the line")
}
