package format

import (
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

var newMarkFixture = flag.String("write-mark-fixture", "", "as -write-fixture, for testdata/marks")

var replayEnd = protocol.Request{Op: protocol.OpReplay, Flags: protocol.FlagComplete}

// writeMarkFixture leaves a file with a mark in the checkpoint, in an outcome and in an unfinished
// intent, and with a deferred write that the log lacks. The file "replay" has a request on its handle.
func writeMarkFixture(t *testing.T, path string) {
	m := startSmallVolume(t)
	client := m.NewClient("client")
	file := client.Open("file", 0)
	appendData := func(data string, flags protocol.Flags) {
		request := file.NewAppend([]byte(data))
		request.Flags |= flags
		client.MustCall(request)
	}
	appendData("a", protocol.FlagDeferrable)
	client.MustCall(client.Open("replay", 0).NewAppend(codec.Append(nil, file.NewRequest(protocol.OpReplay))))
	m.CutPower()
	require.NoError(t, m.Start())
	client.Resume()
	client.MustCall(new(replayEnd))
	appendData("b", protocol.FlagDeferrable)
	appendData("c", 0) // removes the mark, so that the next is flushed
	appendData("d", protocol.FlagDeferrable)
	appendData("e", protocol.FlagDeferrable)
	require.NoError(t, m.Sync())
	saveCrashedImage(t, m, path)
}

func TestMarkedFilesRollBackAndReplay(t *testing.T) {
	if *newMarkFixture != "" {
		writeMarkFixture(t, filepath.Join("testdata/marks", *newMarkFixture+".img.gz"))
	}
	paths, _ := filepath.Glob("testdata/marks/*.img.gz")
	require.NotEmpty(t, paths)
	for _, path := range paths {
		m := loadImage(t, path)
		requireContent := func(expected string) {
			actual, err := os.ReadFile(m.GetPath("file"))
			require.NoError(t, err)
			require.Equal(t, expected, string(actual), path)
		}
		requireContent("abcde")
		require.NoError(t, m.Start())
		requireContent("abcd")

		encoded, err := os.ReadFile(m.GetPath("replay"))
		require.NoError(t, err)
		var replay protocol.Request
		require.NoError(t, codec.Decode(encoded, &replay))
		client := m.NewClient("client")
		for index, data := range []string{"D", "E"} { // the file has the first
			replay.Offset, replay.Data = uint64(3+index), []byte(data)
			replay.IsNumbered, replay.Replayed = true, &protocol.ReplayedChange{Op: protocol.OpWrite, Number: uint64(1 + index)}
			client.MustCall(&replay)
		}
		client.MustCall(new(replayEnd))
		requireContent("abcdE")
	}
}
