package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/test/testcluster"
)

func TestDemoSucceeds(t *testing.T) {
	demo := &demo{binary: testcluster.GetBinaryPath(t), start: time.Now()}
	require.NoError(t, demo.run())
	require.NoDirExists(t, demo.directory)
}

func TestCheckLinesDetectsEachFault(t *testing.T) {
	lineCounts := []int{2, 1}
	totalCount, err := checkLines("0 0\n1 0\n0 1\n", lineCounts)
	require.NoError(t, err)
	require.Equal(t, 3, totalCount)
	for fault, text := range map[string]string{
		"duplicated": "0 0\n1 0\n1 0\n0 1\n",
		"lost":       "0 0\n0 1\n",
		"reordered":  "0 1\n1 0\n0 0\n",
		"torn":       "0 0\n1 0\n0 1",
		"zero fill":  "0 0\n\x00\x001 0\n0 1\n",
	} {
		_, err := checkLines(text, lineCounts)
		require.Error(t, err, fault)
	}
}
